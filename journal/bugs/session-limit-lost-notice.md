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
of at most 200,000.

**A second fix.** A relay that had missed the datagram or started later still answered `spent`. So the SDK states its age after each further join, [as the browser player does](browser-session-age.md),
and is evicted again if the newer device still plays. That also covers joins without a quorum or with expired tickets. `Pause` and `Resume` start a new age.
Repeating evictions to all relays was rejected: a late one would stop a device after the other has left.

**A third fix.** The SDK of 0.3.0 states no age. So the evicting relay also issues a marker record in the store, under a hash of the session's ID, and a relay that gets `spent` redeems the same epoch of that record.
Success means `session_limit`. Stores of 0.3.0 need no change. Asking the subject's counters would not outlast their restart. On real processes, with that SDK and a restart of all relays, the newer device stopped before, and now the older one does.
Under a session limit, a spent ticket costs a second call and record. Without a quorum or valid tickets, that SDK still [counts as new](browser-session-age.md).

**Tests.** `TestRestartAfterALostNoticeGetsItsStatus`, `TestEvictionReachesEveryRelayInTimeAfterACounterFails`, `TestEvictedSessionLearnsItsStatusAtEveryRelay`,
`TestEvictedSessionLearnsItsStatusAtARelayThatStartedLater` and `TestEvictionOutlastsARestartOfAllRelays`. The viewer of `TestEvictedDeviceThatJoinsAgainStaysTheOlderOne` now discards its tickets, so that it still has to join.

## Why no fix is possible

This section covers only a session that is evicted on the minority side of a partition, and resumes on the other (`TestSessionEvictedBeyondAPartitionDoesNotResume`).
The majority gets the same messages whether the session's relay has evicted it or has crashed, and after a crash it must accept the resume. If the minority awaited a quorum before it evicted,
the limit would not hold while two stores are down. The resumed session keeps its age, so it is evicted again once one counter hears of both devices.
