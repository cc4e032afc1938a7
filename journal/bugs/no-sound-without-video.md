# A browser player had no sound while the host's video had paused

**Found by** a model that tested the browser clients.

**Symptom.** After a join or a drain, audio arrived and the element played nothing. In a show with only audio, each drain cost a second of sound.

**Cause.** An element that loads a video track waits for its first frame. The frames that were decoded before the track was attached never reach it. The fallback to audio ended at the first video packet.

**Fix.** The fallback depends on the element: if it has no frame while audio arrives, it loads the audio track alone, and gets the video track added while it plays. That takes 1 s in the first session, and 100 ms in later ones.

A joiner whose only frames were decoded before the track was attached had no picture either. A detached element now plays each new video track from its creation,
and its frame becomes the poster if the app's element gets none.

**Cost.** After a change of relay, the sound may return before the picture. A second element exists until each session's first frame.

**Tests.** `TestPlayerKeepsPictureAndSoundThroughDrains` and `TestJoinerShowsTheLastFrameOfPausedVideo`.
