# Several long cues hid the caption in full screen

**Found by** a model that tested the clients. It was a regression of [full-screen-captions](full-screen-captions.md).

**Symptom.** After two cues of 500 characters within 4 s, a viewer in full screen saw neither.

**Cause.** The page joined up to four cues of any length, and Chromium hides a caption that is taller than the video.

**Fix.** Beyond 400 characters, the oldest cues are left out. The newest always shows.

**Cost.** A long cue is announced only until the next one.

**Test.** `TestFullScreenShowsOnlyCurrentCaptions`.
