# Full screen showed messages only while frames played

**Found by** a model that tested the pages in Chromium.

**Symptom.** After a pause in full screen, the show's end left a black screen without text. A cue of 25 lines had no caption. In a low viewport, cues were below the fold.
After a relay's loss with an expired token, the page said both "Reconnecting" and "expired".

**Cause.** The messages were captions, which Chromium lays out only with a frame, and hides if they are taller than the video. The page showed a refusal that was not yet final.

**Fix.** The messages are an element over the video, which becomes a popover in full screen. Captions remain for an iPhone, and for browsers without popovers.
An announced cue has no line breaks. The page shows a refusal only once the player has stopped.

**Tests.** `TestFullScreenShowsMessagesWithoutFrames` and `TestExpiredLinkIsShownOnlyOnceThePlayerStops`.
