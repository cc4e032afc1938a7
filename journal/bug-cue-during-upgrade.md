# A cue was lost during the upgrade from 0.2.0

**Found by** a model that tested the operator's procedures.

**Symptom.** With new stores and relays, a gateway of 0.2.0 answered 204 to a cue that no viewer got.

**Cause.** That gateway stores a cue by sending it to the directory's relays. A new relay confirmed the call, and passed the cue only to its current hosts.

**Fix.** A list of cues says whether the show log has them. If not, the relay writes them to the stores before it answers. An origin of 0.2.0 sends its cues to
the directory periodically, so by the same path a live show's earlier cues reach the log once one of its directory relays is new.

**Second fix.** 0.2.0 keeps the cues of a show without a host only in three relays' memory. When a post or a query names the show to a new directory relay, that now copies them from the old ones.

**Cost.** During an upgrade from a440b97, an origin checks an old node's cues with the stores again. While a show has a directory relay of 0.2.0, each lookup repeats the copy.

**Tests.** `TestRelayStoresTheCuesThatAGatewayOfVersion020SendsIt`. `TestQueryDuringTheUpgradeFromVersion020KeepsAShowsCues` failed without the second fix.

## Why no fix is possible
`TestCueOfAShowWithoutAHostSurvivesAChangeFromOrToVersion020` shows two remaining losses as expected failures.

- **A show that nobody names during the upgrade.** A relay of 0.2.0 writes its cues to no disk, sends them only to a caller that names the show, and has no call that lists such shows.
  New nodes thus receive the same with and without the cue, until the last process that has it stops.
- **A rollback.** No node of 0.2.0 reads the show log. If the last new node is the show's only directory relay, no new process is left to pass the cue to its successor.

That does not cover a show that only a waiting viewer names, or that no new directory relay hears of, or a rollback in which a new node outlasts the relays. We have not tried those.
