# A confirmed cue was dropped if the end followed at once

**Found by** a model that tested storage and replication: 10 of 10 viewers missed a last cue.

**Cause.** A cue waits for the host's next frame and then in each playout buffer. The end closed the host and the viewers at once.

**Fix.** `/end` asks the stores for the show's latest cue, and waits until 2.5 s after its post: 850 ms for the post, 850 ms for the next frame and its delivery,
and the default playout delay. That also serves the players of earlier releases. An SDK viewer with a longer delay fires the cues in its buffer when the end arrives.

**Cost.** An end within 2.5 s of a cue takes up to that long. Other ends take one more call to the stores.

**Tests.** `TestCueFiresAlthoughTheEndFollowsAtOnce` and `TestViewerWithTheLongestDelayFiresACueBeforeTheEnd`.
