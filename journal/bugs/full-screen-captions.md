# Full screen showed a stale message and missed a cue, and a paused video restarted

**Found by** a model that tested the pages in Chromium.

**Symptom.** "Reconnecting…" stayed over the playing video, although the track had no active cue. Of two quick cues, only the second appeared. A change of relay ended a pause.

**Cause.** Chromium does not erase a caption that is removed while the element has no frame. Each cue replaced the previous one at once. Each new source was played.

**Fix.** Each update hides the track first, and a new source's first frame causes an update. A cue stays for at least 4 s, with later ones below it, up to four. A paused element stays paused, and keeps its picture as the poster.

**Cost.** None. While a new session has had no frame, Chromium shows no caption.

**Test.** `TestFullScreenShowsOnlyCurrentCaptions`, which counts the lines of text in screenshots, and `TestPlayerKeepsPictureAndSoundThroughDrains`.
