# A host that was paused for 0.5 s dropped frames for all viewers

**Found by** repeated runs of the three fault tests in `e2e/cascade_test.go` on a busy machine: 15 of 85 failed, mostly with missing frames.

**Symptom.** In a run with logging at each hop, all viewers missed the same frames, up to a keyframe. The origin never had them. The earlier guess, the player's
skip to the live position, was wrong: that delivers every frame for decoding.

**Cause.** `liverelay publish` and `ingest` use a viewer's sender, which jumps to a newer keyframe when it is 0.5 s behind, and drops audio that is as late.
The source meant to catch up after a pause of up to 2 s, but the sender discarded that backlog.

**Fix.** A host sends all of a backlog of up to 2 s. With the test process stopped for 0.6 s in every 2.3 s, 3 of 6 runs had missing frames before, and 0 of 6 after.
One of those 6 had a resume without a missing frame, which has [its own entry](own-pause-taken-for-silence.md).

**Cost.** After such a pause the backlog leaves at 20 Mbit/s, and viewers catch up instead of skipping.

**Test.** `TestHostSendsEveryFrameAfterAShortPause`.
