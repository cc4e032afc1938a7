# A stalled disk on the called node blocked revocations

- **Found by** a model that tested the operator's tools, with delayed syncs.
- **Symptom.** A gateway whose state directory stalled answered no revocation or end, and stayed ready.
- **Cause.** Only the calls to other members had a timeout, not the node's own write.
- **Fix.** A member enforces an entry at once, and waits at most 1 s for its disk.
- **Cost.** None.
- **Test.** `TestStalledDiskOfAMemberDoesNotBlockAWrite` in `internal/cluster/replicated`.
