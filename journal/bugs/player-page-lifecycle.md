# Back did not restore a player, and a frozen tab stayed paused

**Found by** a model that tested the browser clients. [The fix for the black picture](black-picture-after-close.md) had caused both.

**Symptom.** Back loaded the shop's page anew. A background tab that woke up reconnected, but its picture and sound stood.

**Cause.** The still picture is a live canvas track, which keeps a page out of the back/forward cache. And Chromium pauses a video when it freezes a page, which the player took for the viewer's pause.

**Fix.** At `pagehide` the element keeps only the poster. At `resume` it plays if it played at `freeze`.

**Cost.** None.

**Tests.** `TestBackRestoresAPageWithAPlayer` and `TestPlayerContinuesAfterTheBrowserHasFrozenItsPage`. Both fail without the fix.
