# A browser host notices a failure of only its uplink late

**Found by** a model that tested the clients.

**Symptom.** With only the packets from Chromium to its origin dropped, the show had no video for 14.5 to 16 s in 3 of 3 runs, as with 0.3.0.
With both directions blocked, it took 2.5 s.

**Cause.** `measureSilence` counts all input, so the origin's keepalives hide the failure until they end, after 12 s.

**Failed attempt.** `measureSilence` ignored input while `iceConnectionState` was `disconnected`. On real processes, the gap was 8.0 and 8.4 s,
because the detection still took over 7 s. No host lost a session over UDP in 10 s at 24 or 40 kbit/s or with 40 or 50% loss each way, nor did four hosts in 70 s with 30% loss.

It was not kept. It only halves the gap, and unanswered ICE checks can also mean a stalled TCP connection, where
[a similar rule](host-stays-at-unreachable-origin.md) made `liverelay publish` abandon working sessions.
That risk was not measured, nor were muted tracks, a waiting standby, a background tab or other browsers.

**Fix.** A keepalive has at most 28 bytes, and all feedback is larger, so the candidate pair's counts of bytes and packets tell them apart. As in `liverelay publish`, feedback is missing
only after five separate sends, and TCP gets 3 s more. A host that sends nothing expects nothing. With audio, the detection takes at least 2.3 s. A host with only video stops sending when its congestion window is full, so the five sends take longer:
it recovered after 3.6 to 3.8 s in three runs with a round trip of 50 ms. At 30% loss each way, one such host kept its session for 30 s.

**Test.** `TestBrowserPublisherDetectsAnUplinkFailure`.
