# The session limit stopped a user's only device after many rejoins

**Found by** reading the limiter's journal. A device that joined one show twice a second, as by `Pause` and `Resume`, got `session_limit` in
72 of 100 joins.

**Cause.** A start for which the subject had no media time left got the same final status as an excess session. With no grace period, a
device's ended sessions also counted beside its new one, and could evict another device.

**Fix.** Such a start is closed with `retry_after`, and is not charged, so the subject has media time again within about 3 s. The grace
period never falls below the 3 s for which an ended session still counts.

**Failed attempt.** Closing the start was not enough. On real processes the SDK reconnected up to 100 times a second, and each attempt cost a
redemption and got a backlog. So every relay of the region now hears of a postponement, and refuses that subject's SDK joins and resumes of
the show for 1.5 s, before any media.

**Cost.** A new form of the eviction message. An earlier relay reads it as an eviction, as before.

**Test.** `TestFrequentRejoinsEvictNoDeviceWithinTheLimit`.
