# A stalled host took the show back from its standby without a keyframe

**Found by** a model that tested the fixes of hosts. The picture stopped again for up to 6 s, and without audio the two alternated.

**Cause.** [A displaced host](standby-keeps-show.md) counted as ready with any frame, also with audio or with video that its cache drops.

**Fix.** If it has sent video before, it waits for its keyframe while the substitute delivers.

**Cost.** The standby plays for up to one GOP longer, and for 15 s if the host's video does not return.

**Test.** `TestDisplacedHostReturnsAtItsKeyframe`, which fails without the fix.
