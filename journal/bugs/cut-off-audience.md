# A gateway that was cut off reported 0 viewers as complete

**Found by** a model that tested the backend API.

**Symptom.** It also answered 404 for an open session, and `ended` for a live show.

**Cause.** Completeness was judged by the present member list.

**Fix.** A node that has lost most members or seeds, and has [no contact](cut-off-machine-ends-shows.md), lists the lost relays in `unreachable`. That makes counts incomplete, and turns 404 into 503. A state that is not live needs a majority of the show's replicas and such contact, and is otherwise `unknown`.

**Cost.** The last machine of three gives the same answers if the others are dead.

**Tests.** `TestNodeThatIsCutOffNamesTheRelaysThatGossipHasRemoved` and `TestMachineThatIsCutOffReportsNoAbsence`.

## The majority's side

**Found by** a model that checked a record of requests. The other machines reported a complete count, and 404 for a session, while the machine that was cut off kept serving.

**Fix.** They list a relay in `unreachable` if gossip has lost both it and a gateway.

**Cost.** After a machine's crash, counts are incomplete and unknown sessions get 503 until it returns, for at most an hour. A relay that is lost alone counts as dead.

**Test.** `TestRelayThatIsLostTogetherWithAGatewayMayHaveSessions`, which fails without the fix.

## A gateway that was stopped counted as lost

**Found by** a model that tested that fix. After SIGTERM for one gateway, any relay's crash made counts incomplete for up to an hour.

**Cause.** Only relays announced a drain, so a gateway's stop looked like a failure.

**Fix.** A gateway tells each member of its exit, and the rule above ignores that departure. Majorities and webhooks still count it.

**Cost.** One datagram for each member. If it is lost, or the gateway is of an earlier release, the count is incomplete as before.

**Tests.** `TestRelayThatIsLostAfterAGatewaysStopCountsAsDead`, which fails without the fix, and `TestDepartureTellsAStopFromACrash`.

## Beside a store, and after a restart

**Symptom.** A count was still complete without a relay that served beside only a store. A model that tested the operator's tools also got one from a gateway that had restarted during a partition.

**Cause.** Stores are not in gossip, and a node knew only the departures since its own start.

**Fix.** While a relay is lost, each such request probes the stores, and lists the relay if one is silent. In its first hour, a node also asks the other members for earlier departures.

**Cost.** In that hour, one more call to each member for each request. A silent store or gateway adds up to 250 ms. Counts are incomplete while a store is down within an hour of a relay's crash.

**Tests.** `TestCompleteCountIncludesARelayThatIsCutOffBesideAStore` and `TestCountNamesARelayThatWasLostBeforeTheNodesStart`. Both fail without the fix.

## After all members of one side restart (partly open)

**Symptom.** One machine of three is cut off with a playing viewer, and the other relays and gateways restart together. They then report 0 viewers as complete.

**Cause.** Departures existed only in the members' memory.

**Fix.** Each member saves its departures, except drains and stops, and after a restart adds them to its answers to the members. Those that kept running outvote a stale file. Majorities do not use the file, and webhooks only for [an operator's end](end-below-dead-standby.md).
The stores' registry cannot replace it: it has only the reference relays, and forgets one after 5 s.

**Cost.** One small write on each member after a crash or return. A restart of all members no longer ends the hour of incomplete counts after a machine's crash.

**Tests.** `TestCompleteCountIncludesACutOffRelayAfterTheMajorityRestarts`, which fails without the fix, and `TestReturnOfAMemberRemovesItsSavedDeparture`.

**Open.** No file has the departure if all members stop before gossip reports it, or lose their state directories. `TestCompleteCountIncludesARelayThatIsCutOffDuringARestart` is an expected failure.

**A stale file (open).** A model that tested the saved departures got incomplete counts in a healthy region, in 4 of 4 runs. Only members that started before a departure vote against it, so after a rolling restart one file wins.
We kept the fix, because the count stays right, and the old error was a wrong count. Not tried: saving when each member was running. `TestRestartedMembersOutvoteOneStaleDepartureFile` is an expected failure.
