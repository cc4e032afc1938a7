# A relay that had missed a revocation admitted its token

- **Found by** a model that checked a record of clients' requests under faults: 228 of 362 probes during or just after a pause or partition.
- **Cause.** A relay counted as synchronized from its start on. A revocation returned after 1 s without a relay's answer, and the relay noticed a silent store after 5 to 8 s.
- **Fix.** A relay admits only under a lease of 3 s, counted from when it last *asked* for entries, so no delayed answer extends it. The stores hold its polls for 1 s. After 1.5 s without a quorum it asks up to 16 other nodes.
  A revocation waits for each silent member until any lease from before the write has ended.
  A relay that nobody answers, or that few answer after an isolation, waits up to 6 s more for a current copy, because its own TCP connections may still be stalled.
- **Failed attempt.** With 4 random sources, the first round could miss the only node that answers, and the relay refused joins for a second.
- **Other regions.** They admitted the token until their polls had delivered the entry. A revocation now also calls one peer of each region, which passes the entry to its members, and waits up to 1 s for that.
  A wait of 3 s was rejected, because every revocation would take that long during a region's outage.
- **Cost.** A revocation takes a round trip to the farthest region longer, or 1 s while a node there is silent, and makes one call to each member of every region. A peer of a440b97 refuses the new call, and its region relies on its polls.
  A revocation or end takes 3 s instead of at most 1 s while gossip lists a dead or silent member. Each member polls each store once a second instead of once in 5 s. A relay that was paused for over 2 s answers with a retry-after until its next poll returns.
- **Tests.** `TestOtherRegionRefusesARevokedTokenAtOnce`, `TestMemberThatMissedAnEntryCatchesUpBeforeItAdmits` and `TestLossOfTheStoresInterruptsNoAdmission` in `internal/cluster/replicated`; `TestCutOffRelayRefusesJoinsUntilItHasCaughtUp` in `e2e`.

## Why no fix is possible
Take a relay that reaches no node with a store quorum. In one history the stores are down, and [P2](../../docs/guarantees.md) requires it to admit. In another they are behind a partition, and have confirmed a revocation.
The relay gets the same messages in both, so it admits in both. The other way out is that a revocation waits for every relay, and then one dead relay would block all revocations.
The same holds for a region that is cut off from the confirming one. `TestSideWithoutACurrentCopyRefusesARevokedToken` shows the case, as an expected failure.

Most of the recorded probes are this case, so the fix hardly changes their count. One run of 30 faults each, on real processes, gave these joins with a revoked token, before revocations called other regions:

| The relay | a440b97 | Now |
|---|---|---|
| Is in a region that is cut off from the confirming one | 115 | 116 |
| Is in half of a split region, without a quorum | 3 | 4 |
| Returns from a pause, in the confirming region | 1 | 0 |
| Is in another region with a path, and is probed at once | 2 | 1 |

The end of a partition is the same case: until a message has crossed, the relay sees what it would see if the partition continued. `TestOtherRegionRefusesARevokedTokenAsSoonAsAPartitionEnds` shows that as an expected failure.
So is a relay that the revocation does not reach in time, because gossip has dropped it or its region answers after 1 s. To the confirming node it looks dead, and any finite wait leaves a slower one.
