# Joiners fired an expired cue after the video had paused for 2 minutes

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** 135 s after a cue of 10 s, the SDK and Chromium fired it with an age of 4 s. The host had sent only audio meanwhile.

**Cause.** The players took a frame older than 2 minutes for a sign of a wrong clock, but a live show's cache has no age limit.

**Fix.** The limit is gone.

**Second fix.** Without the limit, a relay whose clock was ahead added that error to each age, and its viewers missed the cues that seemed expired. As an origin, it dropped them for everyone.
A player cannot tell that from a paused video, so the relays correct it. They now write cues, answer checks and date sender reports by the median of the stores' clocks, which already dated the posts.

**Cost.** A relay computes that median for each check and each frame of a host. A browser session keeps the clock of its start. After 10 minutes without two stores, a relay uses its own clock.

**Tests.** `TestAgeIncludesALongPauseOfTheVideo`, and `TestAgeAtARelayWithAWrongClock` in `e2e`, with the SDK and Chromium. The second replaces a unit test that required the player to ignore a delay of an hour,
which the first forbids.
