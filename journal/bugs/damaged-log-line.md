# One flipped bit changed a confirmed entry in all regions

- **Found by** two models, which tested the backend API and the operator's tools.
- **Symptom.** A price of 79 became 39 on every store, and a `revoked_at` rose by 63 years.
- **Cause.** Lines had no checksum, so damage that left valid JSON became a version, and could win the merge.
- **Fix.** Each line ends with a `crc32c` member. A line that fails it is dropped, and recovered from other nodes. Older releases ignore the member, so the header stays at version 1 and a rollback reads the file.
  Lines without one get it when the log is opened. They count only after the last line that has one, which is where an older release appends.
- **Second attempt.** The simulation flipped the header's version, and the store refused to start. The checksum covers the version, so a valid line now shows that only the header is damaged. An empty log is recovered too.
- **Cost.** 20 bytes a line, and one rewrite of each log at the upgrade. Damage from before that rewrite cannot be detected.
- **Tests.** `TestNoFlippedBitChangesAnEntryOrLosesOneUnnoticed`, `TestLinesOfAnOlderReleaseOpenWholeAndGetChecksums` and `TestSimulation` in `internal/cluster/replicated`; `TestLogsSurviveUpgradeRollbackAndUpgrade` in `e2e`.
