# Ingest stopped the sound when the video became slow

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** At one frame in 4 s, viewers heard gaps of up to 7.3 s and lost 8 s of speech. A standby took the show twice.

**Cause.** [The fix for slow video](bug-ingest-sync.md) delayed the audio by up to 10 s, and set the delay anew at each video frame. Each increase was a gap, and each decrease a burst that viewers skipped.

**Fix.** Only video that has been slow from its start gets the delay. It never falls until the video becomes fast, and is at most 2.75 s, which is below a standby's timeout.

**Failed attempts.** A delay that only the first three frames set left 1 fps slides 1.5 s late on real processes. The frames that ffmpeg holds are the real cause: we measured two, and three for all but the first rendition. With `-fflags +noparse+nofillin`, ffmpeg 5.1 and 9 wrote nothing until their input ended.
One process per slow frame was rejected by reasoning: it decodes the whole GOP each time, and cannot handle B-frames or more than 128 cached frames.

**Cost, still open.** Video that becomes slow during a show, or starts below about 0.7 fps, lags the sound by those frames, as it did before the earlier fix. We prefer a late slide to lost speech.

**Tests.** `TestSlowVideoDoesNotInterruptTheSound`, and `TestVideoThatBecomesSlowStaysInSync` as an expected failure.
