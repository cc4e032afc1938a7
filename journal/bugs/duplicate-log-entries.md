# An entry that arrived twice at once was stored and counted twice

- **Found by** a model that reran the case of the slow link: `liverelay_revocations` was 10,336 for 10,002 revocations.
- **Cause.** Concurrent copies share one write, and each was compared only with the set before that write. The surplus counted towards the limit of entries until the hourly compaction.
- **Fix.** A write takes each version once.
- **Cost.** One more digest for each new entry.
- **Test.** `TestCopiesOfAnEntryInOneBatchCountOnce` in `internal/cluster/replicated`.
