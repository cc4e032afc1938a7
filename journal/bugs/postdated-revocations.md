# A late message moved a revocation forward in time

- **Found by** three models, which tested the core, the backend API and the gateway. A fourth showed it with only the delay between regions.
- **Symptom.** A node that was paused during `/end` ended the next show of that name, for everybody. A new login stayed blocked.
- **Cause.** A revocation's instant travelled as an age, so time in transit counted as a later instant. Each member then raised `revoked_at` to the issuer's clock at that instant.
- **Fix.** The instant also travels as the region's wall time, and the receiver takes the earlier of the two. A delay can only make the first too late, and only wrong clocks the second.
  For an entry from an older node, the end of the second `revoked_at` is that bound.
- **Failed attempt.** Rounding the wall time down put a revocation before a token that was checked in the same millisecond. It is rounded up.
- **Cost.** Entries have `create_time_ms` in transit. Nodes of a440b97 keep the bug until they are replaced.
- **Tests.** `TestDelayInTransitDoesNotChangeWhichTokensAreCovered` in `internal/cluster/revocation`, and `TestSimulation` in `internal/cluster/replicated`.
