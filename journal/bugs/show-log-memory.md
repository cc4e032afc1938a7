# A nearly full show log takes up to 1.9 GiB on each node that keeps it (open)

**Found by** a model that appended 950,000 small cues to the logs of stopped nodes. The limit is 1,000,000.

**Symptom.** Each gateway, store and peer relay peaked at 840 to 946 MiB after its start. After a compaction and the refill of one gateway's disk, the peaks were 1,468 to 1,891 MiB.
A gateway with a small log has 27 MiB. These are single runs without a memory limit, so no node was killed.

That breaks the sizing rule of 0.3.0 for a peer relay, which counted caches and viewers but no logs. `deploy/kubernetes` requests 256 MiB for a gateway and 512 MiB for a store.
A gateway of 0.3.0 with webhooks had 713 MiB at 800,000 cues, against 1,010 MiB on 1109347. Without webhooks, it kept no show log.

**Cause.** `replicated.Log` and the indexes of package `showlog` hold every entry in memory.

**Not tried.** A smaller representation, or an index into the file. The [limits](../../docs/limits.md#counts) only give the figures.

**Test.** `TestFullLogFitsTheMemoryRequestOfAGateway` extrapolates from 10,000 cues, and is an expected failure.
