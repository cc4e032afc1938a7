# A drain made the browser player repeat a second of video

**Found by** the model that fixed [late cues in a drain](cue-frame-during-drain.md), by comparing two players' frames.

**Symptom.** In five of five drains, the picture stepped back by 4 to 34 frames, and then played at double speed.

**Cause.** The player changed sessions after 10 frames of the new one. That session begins at a cached keyframe after a POST, and also with a pass if its relay has yet to pull the show.

**Fix.** The player also waits until the new session no longer decodes frames faster than the playing one.

**Cost.** Both sessions play for at least 200 ms longer, and for up to 3.5 s.

**Test.** `TestHandoverRepeatsNoCachedFrames`.
