# A relay that had missed a revocation admitted its token

- **Found by** a model that checked a record of clients' requests under faults: 228 of 362 probes during or just after a pause or partition.
- **Cause.** A relay counted as synchronized from its start on. A revocation returned after 1 s without a relay's answer, and the relay noticed a silent store after 5 to 8 s.
- **Fix.** A relay admits only under a lease of 3 s, counted from when it last *asked* for entries, so no delayed answer extends it. The stores hold its polls for 1 s. After 1.5 s without a quorum it asks up to 16 other nodes.
  A revocation waits for each silent member until any lease from before the write has ended.
  A relay that nobody answers, or that few answer after an isolation, waits up to 6 s more for a current copy, because its own TCP connections may still be stalled.
- **Failed attempt.** With 4 random sources, the first round could miss the only node that answers, and the relay refused joins for a second.
- **Cost.** A revocation or end takes 3 s instead of at most 1 s while gossip lists a dead or silent member. Each member polls each store once a second instead of once in 5 s. A relay that was paused for over 2 s answers with a retry-after until its next poll returns.
- **Tests.** `TestMemberThatMissedAnEntryCatchesUpBeforeItAdmits` and `TestLossOfTheStoresInterruptsNoAdmission` in `internal/cluster/replicated`; `TestCutOffRelayRefusesJoinsUntilItHasCaughtUp` in `e2e`.

## Where joins and revocations conflict
Take a relay that reaches no node with a store quorum. In one history the stores are down, and [P2](../docs/guarantees.md) requires it to admit. In another they are behind a partition, and have confirmed a revocation.
The relay gets the same messages in both, so it admits in both. The other way out is that a revocation waits for every relay, and then one dead relay would block all revocations.
The same holds for a region that is cut off from the confirming one. `TestSideWithoutACurrentCopyRefusesARevokedToken` shows the case, as an expected failure.

Most of the recorded probes are this case, so the fix hardly changes their count. One run of 30 faults each, on real processes, gave these joins with a revoked token:

| The relay | a440b97 | Now |
|---|---|---|
| Is in a region that is cut off from the confirming one | 115 | 116 |
| Is in half of a split region, without a quorum | 3 | 4 |
| Returns from a pause, in the confirming region | 1 | 0 |
| Is in another region with a path, and is probed at once | 2 | 1 |

Three short windows remain. A relay notices a repaired path only at its next answered call. It does not ask other regions before each join. And a revocation does not wait for a relay that its node's gossip has dropped,
which gets the entry by its own next poll. Closing them would put a call on the path of every join.
`TestOtherRegionRefusesARevokedTokenAtOnce` shows the second as an expected failure.
