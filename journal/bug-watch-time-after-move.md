# Session records lost watch time at each move

**Found by** a model that tested the backend API. 21 s of playback over three connections added up to 7 s.

**Cause.** The SDK reports on a new connection what no earlier relay has acknowledged, and the relay limited each total to the age of its
own connection.

**Fix.** The limit includes the time before the connection: for a resume the session's age up to a ticket's lifetime, and a minute more; for
a join that continues playback, a minute. Released SDKs benefit too.

**Rejected.** Final totals in the unacknowledged Leave would be lost with a crashed relay, or counted twice.

**Cost.** A modified client can add that much to the metrics with each connection. If a report arrives and its acknowledgement is lost just
before a move, its time counts twice.

**Test.** `TestRecordsKeepTheWatchTimeFromBeforeAResume`.
`TestWatchTimeCountsOnceAfterALostAcknowledgement` shows the time that counts twice as an expected failure.

**Failed attempt.** Leaving out every report that was sent, acknowledged or not, passed that test. But it lost 7.3 s of watch time where the report itself was lost,
as at a dead relay (`TestWatchTimeOfALostReportGoesToTheNextRelay`).

## Why no fix is possible

This covers an old relay that neither the viewer nor the new relay reaches. Both get the same messages whether the report or its acknowledgement was lost. The new relay must count that time in the first case, and must not in the second.
A further acknowledgement only moves the doubt to the last message. Relays that reach each other could compare their totals, which is not built.
