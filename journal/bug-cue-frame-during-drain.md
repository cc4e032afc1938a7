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

**Open.** With five other scripts on the same 8 cores, the script still showed the bug once, on ff4a87c: 2 of 263 cues were late, by 7 and 12 frames. That run was not traced.
