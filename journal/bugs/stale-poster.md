# The next show on a video element displayed a frame of the previous one

**Found by** a model that tested the browser clients.

**Symptom.** After a player had changed its relay and stopped, the next player's element showed that frame until its own first one, and so throughout an audio-only show.

**Cause.** The player keeps the last frame as the poster, and never removed it. Before [the fix for the black picture](black-picture-after-close.md), the next player overwrote it.

**Fix.** `stop` restores the app's poster.

**Cost.** None.

**Test.** `TestStoppedPlayerRestoresThePoster`. It fails without the fix.
