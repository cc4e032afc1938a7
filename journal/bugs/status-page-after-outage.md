# The status page did not recover from a full outage, and its alerts moved the Kill buttons

**Found by** a model that tested the pages in Chromium.

**Symptom.** A page that was loaded during the outage kept its error after the nodes were back. A second click could kill another node.

**Cause.** The page asked for the regions only once. Alerts and errors were above the buttons.

**Fix.** It repeats its first requests every second, unless the token is wrong. On the page of `liverelay dev`, messages appear below the video and the buttons.

**Cost.** None.

**Test.** `TestDevStatusPageRecoversFromAFullOutageWithoutMovingItsButtons`.
