# Joiners fired an expired cue after the video had paused for 2 minutes

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** 135 s after a cue of 10 s, the SDK and Chromium fired it with an age of 4 s. The host had sent only audio meanwhile.

**Cause.** The players took a frame older than 2 minutes for a sign of a wrong clock, but a live show's cache has no age limit.

**Fix.** The limit is gone.

**Cost.** A relay whose clock is ahead of the origin's adds that error to each age, and its viewers miss the cues that seem expired. Before, that held up to 2 minutes. One frame cannot
tell the two cases apart, and a paused video needs no fault. `TestAgeAtARelayWithAWrongClock` shows it as an expected failure.

**Test.** `TestAgeIncludesALongPauseOfTheVideo`.
