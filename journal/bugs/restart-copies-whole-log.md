# Stores that restarted with their disks first copied the other regions' whole logs

- **Found by** a model that tested the fixes of the replicated logs. With 20,000 cues and one expired entry, cues got 503 for 25 s behind a `/readyz` of 200. With 50,000 revocations, the stores were ready after 53 s.
- **Cause.** A copy ended early only at equal digests of the whole sets. Regions compact at different times, so the digests usually differ by the oldest entries. Stores had just begun to wait for that copy. Their readiness ignored it for the show log.
- **Fix.** While a copy or push has a backlog, the receiver supplies 128 digests of its unexpired entries, by hash. The sender skips equal buckets and expired entries. It judges expiry by the earlier of both clocks. Readiness skips the show log only beside a store whose release lacks it.
- **Rejected.** A limit on the wait would admit tokens that were revoked while the region was down. One digest of the unexpired entries would differ whenever an entry is in transit.
- **Cost.** A new poll field of 2.6 kB and a new call, `summary`. Each page of a backlog scans the log in memory on both nodes. A receiver that has hundreds of entries which the sender lacks still gets the whole backlog, as does one that copies a node of a440b97.
- **Tests.** `TestRestartAfterAnotherRegionsCompactionCopiesNoBacklog` and, as a guard, `TestFastClockWithholdsNoBacklog` in `internal/cluster/replicated`. The first failed without the fix.
