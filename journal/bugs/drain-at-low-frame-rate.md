# The browser player missed a drain's deadline at 1 frame a second

**Found by** a model that tested the browser clients.

**Symptom.** The old relay closed the session although the new one was connected.

**Cause.** The handover waited for 10 decoded frames, without a time limit.

**Fix.** It also happens 500 ms after the first decoded frame.

**Cost.** None.

**Test.** `TestPlayerKeepsPictureAndSoundThroughDrains`. A first version of it failed now and then, because ffmpeg's muxer held the audio back for 10 s after the video's end. With a limit of 1 s, the player at 1 frame a second also missed the deadline once, on a machine so loaded that ffmpeg lagged by 1.7 s.
