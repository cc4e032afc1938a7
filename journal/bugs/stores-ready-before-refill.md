# Erased stores were ready before the members had refilled them

- **Found by** a model that tested the fixes of the replicated logs. The stores were ready with 0 to 3,100 of 20,001 revocations. After one more restart they never got the rest, and new relays admitted a revoked token.
- **Cause.** Three empty stores counted as complete at once, and members pushed only to a store that had started incomplete.
- **Fix.** A member pushes what a store lacks once to each of its processes. A store without a complete log waits 0.6 s for the members' polls. If one shows other entries, it waits until no backlog has been pushed for 3 s.
- **Cost.** A new region's stores are ready up to 0.6 s later, and refilled ones 3 s after the last page. Stores know no list of members, so one that first reaches them after 0.6 s refills them only after they are ready.
- **Tests.** `TestErasedStoresAreRefilledBeforeTheyAreReady` and `TestMemberRefillsStoresWhoseLogsCountAsComplete` in `internal/cluster/replicated`. Both failed without the fix.
  `TestErasedStoresWaitForAMemberThatIsLate` shows the late member as an expected failure.

## Why no fix is possible
Three stores and some relays start with empty disks, and no node with an entry reaches them for a time T. In one history this is a new deployment, which must become ready. In the other they have lost their disks, and the only
relay with a copy is behind a partition. Their disks, configuration and messages are the same in both, so for any T after which the first admits, the second admits a revoked token.
Only an operator could tell them apart, but the documented steps for a new region and for lost disks are both just to start the stores.
