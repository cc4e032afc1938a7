# Session records lost watch time at each move

**Found by** a model that tested the backend API. 21 s of playback over three connections added up to 7 s.

**Cause.** The SDK reports on a new connection what no earlier relay has acknowledged, and the relay limited each total to the age of its
own connection.

**Fix.** The limit includes the time before the connection: for a resume the session's age up to a ticket's lifetime, and a minute more; for
a join that continues playback, a minute. Released SDKs benefit too.

**Rejected.** Final totals in the unacknowledged Leave would be lost with a crashed relay, or counted twice.

**Cost.** A modified client can add that much to the metrics with each connection.

**Test.** `TestRecordsKeepTheWatchTimeFromBeforeAResume`.

## Time that counted twice

If a report arrived and its acknowledgement was lost just before a move, both relays counted its time.

**Fix.** After an unanswered report, the SDK's checks and its Leave name the old connection's acknowledged totals, for the latest four such connections. The new relay forwards them, and the old one lowers its record.
A counter cannot decrease, so its next increases leave out the excess. On real processes, 13.5 s had added up to 22.5 s, and 11.9 s now add up to 11.9 s.

**Cost.** 40 bytes and a bundled message between relays for each correction in each check. It needs the new SDK and new relays. A log line is written 3 s after its connection's end, so a correction after an outage of over 30 s changes only the admin API's record and the metrics.

**Tests.** `TestWatchTimeCountsOnceAfterALostAcknowledgement` and `TestCorrectionRemovesWhatTheNextConnectionReportsAgain`.

**Failed attempt.** Leaving out every report that was sent, acknowledged or not, passed that test. But it lost 7.3 s of watch time where the report itself was lost,
as at a dead relay (`TestWatchTimeOfALostReportGoesToTheNextRelay`).

## Why no fix is possible

This covers an old relay that neither the viewer nor the new relay reaches. Both get the same messages whether the report or its acknowledgement was lost. The new relay must count that time in the first case, and must not in the second.
A further acknowledgement only moves the doubt to the last message. `TestWatchTimeCountsOnceBesideARelayThatIsCutOff` is an expected failure.
