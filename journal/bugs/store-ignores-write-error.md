# A store with a full disk stayed ready and stored nothing

- **Found by** a model that tested the operator's tools.
- **Symptom.** The store held 41 of 100 revocations, and reported them as saved. Stopping another store then gave 503.
- **Cause.** A failed append was only returned to its caller. Only the ticket log's errors stopped the process.
- **Fix.** The first failed append or compaction of either log refuses all later writes, and the store exits.
- **Cost.** A store also exits if its disk has no room for the hourly rewrite of a log.
- **Tests.** `TestStoreExitsAfterAWriteErrorInEitherLog` in `e2e`, and `TestStoreReportsAWriteErrorAndStoresNothingAfterIt` in `internal/cluster/replicated`.
