# A lower epoch played on if the higher one ended during a partition

**Found by** a model that checked the core's promises. A modified client resumed at another relay during a partition of under 1 s, left that
connection, and still got media in epoch 0 after 40 s.

**Cause.** Reports of an epoch are not acknowledged, and only an open connection repeated them.

**Fix.** A relay keeps repeating the report of a finished resume every 6 s for a ticket's lifetime after its connection has closed.

**Cost.** One bundled report every 6 s for 10 minutes, for each resumed session that has left the relay.

**Test.** `TestEpochIsReportedAfterItsConnectionHasClosed`.

**Failed attempt.** Repeating the report for `relay.session_lifetime` covers longer partitions too, but does not cover the crash, and keeps 72 times as many reports. 100,000 ended epochs, or 2.3 a second for 12 hours,
blocked a shard for 33 ms and made 2.9 MB of reports every 6 s, without any partition.

**A second fix.** An expired report is kept while a relay that left the membership during its session is absent, and is sent for 30 s after that relay's return. At most 20,000 wait.
`TestLowerEpochEndsAfterALongPartition` fails without that. It was not run on real processes.

## Why no fix is possible

This covers a crash of the higher epoch's relay during the partition (`TestLowerEpochEndsAfterACrashDuringAPartition`). A redemption does not end the lower epoch, because the viewer may never get its answer.
Only the client's Finished does. If the relay crashes just after that, all other nodes have the same state as if it had crashed just before, when the lower epoch must continue.
A second write to the store for each resume, and reads by all open sessions, would only narrow that window. The lower epoch is then the session's only connection, which the client could also get with a resume.

## Open

A session that began 24 s into a partition kept its lower epoch after the heal, in one run with a ticket lifetime of 15 s. Its report is deleted, because the other relay was already absent at its start.
`TestLowerEpochOfASessionThatStartsInALongPartitionEnds` is expected to fail.
