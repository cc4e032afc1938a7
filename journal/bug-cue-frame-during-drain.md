# During a drain, browser cues fired up to 19 frames from their own

**Found by** a model that tested the browser clients.

**Symptom.** A cue that was posted while two sessions overlapped fired at the wrong frame.

**Cause.** Each session has a random RTP timestamp base. The player kept the timestamp of the session that delivered a cue first, and compared it with the frames of the other.

**Fix.** A pending cue has one timestamp for each session, and only that of the session on screen counts.

**Remaining.** The element skips frames when its source changes, and a cue on such a frame fires with the next picture, as after any dropped frame.
With a load average of 45 on 8 cores, that put 0, 1 and 1 of about 265 cues more than 3 frames late, in three runs of five drains. The script's check discarded three more in one run, of up to 18 frames, whose delay in time differed from that in frames.

**Cost.** None.

**Test.** `TestPlayerFiresCuesByTheSessionOnScreen`.
