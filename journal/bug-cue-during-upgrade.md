# A cue was lost during the upgrade from 0.2.0

**Found by** a model that tested the operator's procedures.

**Symptom.** With new stores and relays, a gateway of 0.2.0 answered 204 to a cue that no viewer got.

**Cause.** That gateway stores a cue by sending it to the directory's relays. A new relay confirmed the call, and passed the cue only to its current hosts.

**Fix.** A list of cues says whether the show log has them. If not, the relay writes them to the stores before it answers. An origin of 0.2.0 sends its cues to
the directory periodically, so by the same path a live show's earlier cues reach the log once one of its directory relays is new.

**Second fix.** 0.2.0 keeps the cues of a show without a host only in three relays' memory. When a post, a query or the relay of a waiting viewer names the show to a new directory relay, that now copies them from the old ones.

**Third fix.** A model that tested the second fix found that each query repeated the copy. With 30 queries a second, the nodes used 23.8 CPU seconds in 10 s instead of 3.2, and a post got 503.
A relay now repeats a copy only after a minute, or 5 s after a failure. The same run took 5.5 CPU seconds, and every post got 204.

**Cost.** During an upgrade from a440b97, an origin checks an old node's cues with the stores again. While a show has a directory relay of 0.2.0, its cues are written again once a minute.

**Tests.** `TestRelayStoresTheCuesThatAGatewayOfVersion020SendsIt`. `TestQueryDuringTheUpgradeFromVersion020KeepsAShowsCues` failed without the second fix.
So did `TestWaitingViewerKeepsAShowsCuesInTheUpgradeFromVersion020` and `TestViewerThatWaitsAtAnOldRelayStartsACueImport`. `TestLookupsRepeatOnlyAFailedCueImport` failed without the third.

## Why no fix is possible
`TestCueOfAShowWithoutAHostSurvivesAChangeFromOrToVersion020` shows two remaining losses as expected failures.

- **A show that nobody names during the upgrade.** A relay of 0.2.0 writes its cues to no disk, sends them only to a caller that names the show, and has no call that lists such shows.
  New nodes thus receive the same with and without the cue, until the last process that has it stops.
- **A rollback.** No node of 0.2.0 reads the show log. If the last new node is the show's only directory relay, no new process is left to pass the cue to its successor.

That argument omits two cases, whose fixes we have not tried. A show may be named only while all its directory relays are old; a new node could remember the name.
And in most rollbacks, new nodes still run beside the first old relay; they could send it the log's unexpired cues.
