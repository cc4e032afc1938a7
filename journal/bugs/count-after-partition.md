# A count was complete without a relay when a partition ended

**Found by** a model that checked a record of requests.

**Symptom.** A relay with a viewer was cut off together with a store. For up to 0.9 s after the partition, `/audience` gave 0 viewers as complete, and `DELETE` of the open session got 404.

**Cause.** A lost relay [was listed](cut-off-audience.md) only while a store or gateway was missing, and those can return before gossip finds the relay. Also, a request read the members before the departures, so a relay that rejoined in between was in neither.

**Fix.** A request also probes the last address of each lost relay, and lists the lost relays if one answers. A node that has seen a partition assumes it for 5 s more, because connections recover at different times. A relay that joins during a request is listed too.

**Cost.** One call for each lost relay and request, for up to an hour. If its machine is silent, that adds 250 ms. If the relay is dead, counts stay incomplete for 5 s after the return of the store or gateway. A request that overlaps the join of a new relay is incomplete.

**Limit.** Only requests observe a partition. By reading, a node that has had none for 5 s still takes the relay for dead if all stores answer, and the relay does not within 250 ms or was lost before the node's start.

**Tests.** `TestLostRelayThatAnswersIsNotDead`, `TestLostRelayStaysUnreachableRightAfterAGatewaysReturn` and `TestRelayThatRejoinsDuringARequestIsUnreachable`. All fail without the fix.
