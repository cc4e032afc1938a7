# During a drain, browser cues fired up to 19 frames from their own

**Found by** a model that tested the browser clients.

**Symptom.** A cue that was posted while two sessions overlapped fired at the wrong frame.

**Cause.** Each session has a random RTP timestamp base. The player kept the timestamp of the session that delivered a cue first, and compared it with the frames of the other.

**Fix.** A pending cue has one timestamp for each session, and only that of the session on screen counts.

**Second cause.** The element skips 2 to 6 frames when its source changes, and a cue on such a frame fired with the next picture. The player now changes the source only while no cue is pending.
That was not enough on a busy machine, where saving the poster and closing the old connection added 50 to 340 ms to the gap. The first now precedes the change, and the second follows 300 ms later.

**Failed attempt.** Exchanging the tracks within the element's `MediaStream` did not shorten the gap, and froze the picture for 7 to 10 s in four of ten drains.

**Cost.** Under frequent cues, a move can take 3.5 s. A cue on a frame that a starved browser drops still fires with the next picture, as it does without a drain.

**Tests.** `TestPlayerFiresCuesByTheSessionOnScreen`, `TestHandoverWaitsForAPendingCue` and `TestHandoverDoesNotBlockThePageWhileTheSourceChanges`.

## On a busy machine

The script still showed cues 6 to 12 frames late. A trace on two shared cores showed the worker's messages arriving after their frames had been presented, and just after the change of the source.
A cue was compared only with the next presented frame, which was then the new session's first.

**Fix.** A new cue is also compared with the frame on screen, by the session of that frame. `TestCueFiresOnItsFrameIfItsMessageIsLate` fails without that.
On the same two cores, 2 of 253 cues were over 3 frames late before (one run), and 0 of 513 after (two runs).

**Open.** The element presents nothing while it loads its new source, usually for 80 to 140 ms on those cores, and once for over 500 ms. A cue whose frame arrives in that time fires with the next picture.
`TestCueFiresOnItsFrameWhileTheSourceLoadsSlowly` is the expected failure.

**Failed attempt.** We gave the new session a `jitterBufferTarget` of 250 ms, and lowered it after the change. No cue was then over 2 frames late in ten drains, against 3 without it.
But a faster load makes the player [repeat media](drain-repeats-video.md), by up to about 4 frames in those traces, and a slower one still skips frames.
