# A machine that was cut off ended the shows of the others

**Found by** a model that tested the backend API.

**Symptom.** Its gateway sent `show.ended` for shows that played on the other two machines.

**Cause.** The tracker took an origin that gossip had removed for dead, and the relay on its own machine confirmed that.

**Fix.** A gateway infers an absence only while `isolation.ContactMonitor` has had contact for 3 s: it reaches two stores and one of the relays that are registered there, or, without the stores, most of the members and seeds that it knows. The monitor pings, because gossip removes members one by one, and the origin can go first. Relays on that side tell viewers of no end by absence.

**Cost.** One call a second to each store from a gateway with webhooks. If two of three machines die in a deployment of one region, the third cannot tell that from its own isolation, and reports the end only when one returns.

**Tests.** `TestMachineThatIsCutOffReportsNoAbsence`, `TestGatewayThatReachesOnlyTheStoresReportsNoAbsence`, and the seeded `TestAllViewsAgreeAfterRandomFaults`. The last fails on a440b97 in 3 of its first 12 seeds. `TestLastMachineOfARegionEndsAShow` shows the cost as an expected failure. No fix is possible: that machine gets the same messages as one that is cut off.
