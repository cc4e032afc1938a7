# The player page kept an error over a playing video

**Found by** a model that tested the browser clients.

**Cause.** An attempt can fail while the state is `connected`. The client then suppressed the next `connected` as a repetition, so the app never learned that the error was over.

**Fix.** The end of the attempts reports the state again if the latest report had an error.

**Cost.** One more call of `onStateChange`.

**Test.** `TestPlayerReportsTheEndOfAnErrorWhileItIsConnected`, which fails without the fix.
