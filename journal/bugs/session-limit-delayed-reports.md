# Delayed reports evicted a session that was within the limit

**Found by** a search for messages whose time of decoding is taken as their time. With the counting relay paused, the queued report of a
session that had played for 3 s made it count 20 s later, and the subject's only remaining session was evicted.

**Cause.** A report meant that its session plays now.

**Fix.** A report has its sender's clock reading. The counter converts that by the least delay that it has seen from that sender, and books
the report at that time. A delay that stays constant for 10 s is taken as a step of the clock.

**Rejected.** Comparing wall clocks would disable the limit between relays whose clocks differ by 3 s.

**Cost.** 32 bytes in each report. Reports of earlier relays count on receipt, as before.

**Test.** `TestDelayedReportsEvictNoSession` and `TestSenderClockFollowsSteps`.
