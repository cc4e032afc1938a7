# Joiners fired expired cues, with a wrong age

**Found by** a model that tested the core, and one that tested the SDK.

**Symptom.** While the host was silent, viewers who joined up to 28 s after a cue of 5 s fired it with an age of 1.9 s. With a live host, the age was wrong by up to a GOP.

**Cause.** Only the origin evaluated age and expiry, when it wrote the frame. Relays serve cached frames at any age.

**Fix.** A frame's cues carry their lifetimes and the origin's time. The player compares that with its relay's time: the SDK reads it from the answer to a check, and the browser from
RTCP sender reports. If the frame arrives over 1 s late, the player adds that delay to each age, and drops what has expired. A delay of over 2 minutes means a wrong clock, and is ignored.

**Rejected.** The device's clock may be wrong. Waiting until frames arrive at their real rate cannot tell a backlog on a slow link from live video. Relays cannot rewrite a cached frame,
because a viewer may get its parts from two of them.

**Cost.** About 12 bytes for each cue and 24 for each frame with cues, and 16 for each answer to a check. A joiner's first cues wait for the relay's time. Older players, and new ones
behind an older origin or (for the SDK) relay, behave as before.

**Tests.** `TestJoinersGetTrueAgesAndNoExpiredCueFromASilentHostsFrames` (SDK and Chromium) and `TestAgeIncludesTheTimeInCaches`.

The limit of 2 minutes was [wrong, and is gone](expired-cue-after-video-pause.md).
