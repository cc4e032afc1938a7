# A paused browser player dropped a cue that the show's end followed

**Found by** a model that tested the browser clients.

**Symptom.** The player had received the cue, and never fired it.

**Cause.** A paused or hidden element presents no frames, so its cues wait 3 s. [The end waits](cue-before-end.md) only 2.5 s, and a stopped player fired nothing.

**Fix.** At an operator's end, the player fires its remaining cues before it reports the end, as the SDK does.

**Cost.** None.

**Test.** `TestPausedPlayerFiresACueBeforeTheEnd`. It fails without the fix.
