# A cue was lost during the upgrade from 0.2.0

**Found by** a model that tested the operator's procedures.

**Symptom.** With new stores and relays, a gateway of 0.2.0 answered 204 to a cue that no viewer got.

**Cause.** That gateway stores a cue by sending it to the directory's relays. A new relay confirmed the call, and passed the cue only to its current hosts.

**Fix.** A list of cues says whether the show log has them. If not, the relay writes them to the stores before it answers. An origin of 0.2.0 sends its cues to
the directory periodically, so by the same path a live show's earlier cues reach the log once one of its directory relays is new.

**Second fix.** 0.2.0 keeps the cues of a show without a host only in three relays' memory. When a post, a query or the relay of a waiting viewer names the show to a new directory relay, that now copies them from the old ones.

**Third fix.** A model that tested the second fix found that each query repeated the copy. With 30 queries a second, the nodes used 23.8 CPU seconds in 10 s instead of 3.2, and a post got 503.
A relay now repeats a copy only after a minute, or 5 s after a failure. The same run took 5.5 CPU seconds, and every post got 204.

**Fourth fix.** A rollback lost every cue of a show without a host, because 0.2.0 does not read the show log. While a region has a relay of 0.2.0, two new relays and two new gateways now send it the log's unexpired cues, every 5 s and before they exit.
A new node also records each show that it looks up only at old relays, and asks a new relay to import its cues as soon as one exists. A first version asked every 5 s, and missed an upgrade of five relays that took less.
With five relays as separate processes, the cue survived 4 of 4 rollbacks and 4 of 4 such upgrades. Before, it was lost in both.
A model that tested this got 409 from an old gateway for 12 of 18 new IDs, because its list also had shortened copies of logged cues. Only a list's last cue now causes a conflict (`TestOnlyTheLastCueOfAListCausesAConflict`).

**Cost.** A relay of 0.2.0 ends each cue no later than the next one. It now also does so to a cue that has not been imported yet, when it gets a later one from the log.
Stores have one more call, which lists the shows with cues. A node's exit can take 5 s longer beside a relay of 0.2.0.
During an upgrade from a440b97, an origin checks an old node's cues with the stores again. While a show has a directory relay of 0.2.0, its cues are written again once a minute.

**Tests.** `TestRelayStoresTheCuesThatAGatewayOfVersion020SendsIt`. `TestQueryDuringTheUpgradeFromVersion020KeepsAShowsCues` failed without the second fix.
So did `TestWaitingViewerKeepsAShowsCuesInTheUpgradeFromVersion020` and `TestViewerThatWaitsAtAnOldRelayStartsACueImport`. `TestLookupsRepeatOnlyAFailedCueImport` failed without the third.
The rollback case of `TestCueOfAShowWithoutAHostSurvivesAChangeFromOrToVersion020` failed without the fourth. `TestTwoGatewaysSendTheLoggedCuesToRelaysOfVersion020` and `TestLookupAtOnlyOldRelaysCausesOneLaterImportRequest` check its calls.

**Open.** By the code, a rollback still loses the cues if a region's only relay follows all its gateways, because stores do not see the members. Return that relay first. A relay of 0.2.0 also keeps at most 8 cues of a show.

## Why no fix is possible
- **A show that nobody names to a new node during the upgrade.** A relay of 0.2.0 writes its cues to no disk, sends them only to a caller that names the show, and has no call that lists such shows.
  New nodes thus receive the same with and without the cue, until the last process that has it stops. The upgrade case of that test is expected to fail.
