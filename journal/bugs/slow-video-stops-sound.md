# Ingest stopped the sound when the video became slow

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** At one frame in 4 s, viewers heard gaps of up to 7.3 s and lost 8 s of speech. A standby took the show twice.

**Cause.** [The fix for slow video](ingest-sync.md) delayed the audio by up to 10 s, and set the delay anew at each video frame. Each increase was a gap, and each decrease a burst that viewers skipped.

A limit on that delay stopped the gaps, and left slides two to four frames behind the sound.

**Fix.** The audio is no longer delayed. Each stage that held a frame until the next one is flushed instead:

| Stage | Flush |
|---|---|
| Our demuxer, for a PES packet without a length | It ends once 125 ms of audio have followed it. A timer would cut a frame in a network stall. |
| ffmpeg's demuxer and parser | At the same moment they get a slice that the decoder rejects, MPEG-2's end code, or an MPEG-4 start code that only the parser sees. |
| x264, which needs a frame's duration, and ffmpeg's muxer | A filter repeats each frame that is 0.4 s or more after its predecessor twice. The copies are discarded, so a keyframe follows them. |

With slides at 1 fps after a second of 30 fps, a slide left 0.18 to 0.25 s after its time, against 1.1 to 3.1 s before (one run each, 640×360).

**Failed attempts.** With `-fflags +noparse+nofillin`, ffmpeg 5.1 and 9 wrote nothing until their input ended. Copies 0.1 ms after their frame gave it a QP of 51,
because x264 limits a frame's size by its duration. Black frames in place of copies cost 7 to 17 dB.

**Cost.** x264 takes a slide for a frame of 16 ms. Its PSNR fell from 54.8 to 48.9 dB under a limit of 700 kbit/s, and from 40.2 to 37.9 dB under 200.
The filter copies every frame three times. Video that returns from a pause starts with two keyframes.

**Still open.** The last frame of fast video, or two in the lower renditions, gets no copies, because nothing says that it is the last. It is late or dropped.
A slide in a show without audio still waits for the next one.

We tried ending ffmpeg's input after 0.3 s of a pause, and starting a successor from the cached GOP. The expected failure then passed. But each pause decodes the GOP again.
On 1080p video that alternates 4 frames and 0.6 s of pause, like a shared screen, ffmpeg's CPU time rose from 1.7 to 7.3 s per 10 s, and the median frame's delay from 0.24 s to 0.42 and 0.61 s (two runs each).
It also does nothing beyond the 128 cached frames of a GOP, so it was not kept.

**Tests.** `TestVideoThatBecomesSlowStaysInSync` and `TestSlowVideoDoesNotInterruptTheSound` now run ffmpeg, not a model of it.
On a minute of media, they stop the input every 0.2 s until the due output has left: the sound within 45 ms, and a slide within 1.5 s, or 0.5 s if the show is slow from its start. `TestEveryFrameLeavesBeforeAPause` is the expected failure.
