# A store was ready before it had the show log

- **Found by** two models, which tested the core and the operator's tools.
- **Symptom.** Replacing the three disks in turn, each after `/readyz`, lost half of 20,000 cues.
- **Cause.** Readiness checked the tickets and the revocations only.
- **Fix.** It also needs a copy of each other store's show log. A store of 0.2.0, which answers that poll with 404, has nothing to copy.
- **Cost.** A store is ready later by the time of that copy.
- **Tests.** `TestStoreIsNotReadyWithoutTheShowLog` in `e2e`, and `TestReadinessWaitsForEveryStoreThatHasTheLog` in `internal/cluster/replicated`.
