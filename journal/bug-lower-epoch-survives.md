# A lower epoch played on if the higher one ended during a partition

**Found by** a model that checked the core's promises. A modified client resumed at another relay during a partition of under 1 s, left that
connection, and still got media in epoch 0 after 40 s.

**Cause.** Reports of an epoch are not acknowledged, and only an open connection repeated them.

**Fix.** A relay keeps repeating the report of a finished resume every 6 s for a ticket's lifetime after its connection has closed.

**Cost.** One bundled report every 6 s for 10 minutes, for each resumed session that has left the relay. The lower epoch survives a longer
partition, or a crash of the higher epoch's relay during one; it is then the session's only connection.

**Test.** `TestEpochIsReportedAfterItsConnectionHasClosed`.
`TestLowerEpochEndsAfterALongPartition` shows the longer partition as an expected failure.

**Failed attempt.** Repeating the report for `relay.session_lifetime` passed that test, but does not cover the crash, and keeps 72 times as many reports. 100,000 ended epochs, or 2.3 a second for 12 hours,
blocked a shard for 33 ms and made 2.9 MB of reports every 6 s, without any partition. Untried: repeat old reports only to a relay that has just returned to the membership.
