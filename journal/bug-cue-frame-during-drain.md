# During a drain, browser cues fired up to 19 frames from their own

**Found by** a model that tested the browser clients.

**Symptom.** A cue that was posted while two sessions overlapped fired at the wrong frame.

**Cause.** Each session has a random RTP timestamp base. The player kept the timestamp of the session that delivered a cue first, and compared it with the frames of the other.

**Fix.** A pending cue has one timestamp for each session, and only that of the session on screen counts.

**Cost.** None.

**Test.** `TestPlayerFiresCuesByTheSessionOnScreen`.
