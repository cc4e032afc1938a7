# The session limit stopped the newer device, and an evicted session could resume

**Found by** models that tested the viewer SDK and the core's promises. A device that was offline when its relay closed it got
`unknown_connection` and `spent`, joined again, and displaced the newer device. If the evicting relay could not reach two stores, the
session's ticket still worked at another relay.

**Cause.** Only one unacknowledged notice had the reason, and only the evicting relay knew of the eviction.

**Fix.** The counting relay sends an eviction to every relay of the region. Each keeps it for an hour in `shard.Group`'s record of close
reasons, which WHIP and WHEP share, and answers resumes with `session_limit`. The session's own relay also keeps the connection's keys for a
ticket's lifetime, and repeats any final status to checks and restarts, which covers a viewer without tickets. Released SDKs understand both
answers.

**Rejected.** A verdict in the ticket store would need a quorum, which the second case lacks.

**Cost.** One datagram to each relay for each batch of evictions, and about 200 bytes for each remembered session or connection, in tables
of at most 200,000. A relay that missed the datagram or started later still answers `spent`; the viewer then learns the reason only if its
own relay answers its restart.

**Test.** `TestRestartAfterALostNoticeGetsItsStatus`, `TestEvictionReachesEveryRelayInTimeAfterACounterFails` and
`TestEvictedSessionLearnsItsStatusAtEveryRelay`.
`TestEvictedSessionLearnsItsStatusAtARelayThatStartedLater` shows the answer `spent` as an expected failure.
