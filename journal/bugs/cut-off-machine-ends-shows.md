# A machine that was cut off ended the shows of the others

**Found by** a model that tested the backend API.

**Symptom.** Its gateway sent `show.ended` for shows that played on the other two machines.

**Cause.** The tracker took an origin that gossip had removed for dead, and the relay on its own machine confirmed that.

**Fix.** A gateway infers an absence only while `isolation.ContactMonitor` has had contact for 3 s: it reaches two stores and one of the relays that are registered there, or, without the stores, most of the members and seeds that it knows. The monitor pings, because gossip removes members one by one, and the origin can go first. Relays on that side tell viewers of no end by absence.

**Cost.** One call a second to each store from each gateway. If two of three machines die in a deployment of one region, the third cannot tell that from its own isolation, and reports the end only when one returns.

**Tests.** `TestMachineThatIsCutOffReportsNoAbsence`, `TestGatewayThatReachesOnlyTheStoresReportsNoAbsence`, and the seeded `TestAllViewsAgreeAfterRandomFaults`. The last fails on a440b97 in 3 of its first 12 seeds. `TestLastMachineOfARegionEndsAShow` shows the cost as an expected failure.

## Why no fix is possible

Take one region of three machines, and a show whose origin is on the first. In one history the first two die. In the other, the third is cut off from them at that moment.
The third machine receives the same messages in both, for any length of time. Viewers and hosts that reach it prove nothing, because they may not reach the others either.
If it sends `show.ended`, a machine that is cut off ends playing shows, which is this bug. If it does not, the last machine reports no end. We chose the missing end. A second region removes the choice, because it reports the end itself.
