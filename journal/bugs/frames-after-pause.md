# Delta frames followed `Pause` and `Resume` in a callback

**Found by** a model that tested the viewer SDK. An app that reset its decoder during a join's burst got 25 to 27 delta frames before the
keyframe.

**Cause.** The running poll delivered all due frames before the loop saw the request.

**Fix.** Frames are dropped from the call of `Pause` or `Prepare` until the loop has replaced the engine. `Prepare` on a playing viewer now
always replaces it, even if `Play` follows at once, because frames may have been dropped.

**Cost.** `Prepare` directly followed by `Play` costs a join.

**Test.** `TestKeyframeFollowsAnInterruptionInACallback`.
