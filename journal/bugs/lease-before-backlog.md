# A relay that had missed thousands of revocations admitted before it had copied them

- **Found by** a model that tested the fixes of the replicated logs. After a pause, a revoked token joined for 0.6 to 2.2 s.
- **Cause.** A copy counted as done after 250 ms, even with a backlog and after the lease had ended.
- **Fix.** Only a relay that still has its lease defers a backlog. A copy that fails after its first page renews no lease.
- **Cost.** Such a relay refuses until it has one whole copy from a node with a quorum or, without any, from all nodes of that round.
- **Test.** `TestLostLeaseReturnsOnlyWithTheWholeBacklog` in `internal/cluster/replicated`. It failed without the fix.
