# Browsers reported the time before and after a show as bad playback

**Found by** a model that tested the pages in Chromium.

**Symptom.** A viewer who came 15 s early raised the first-frame p99 to 10 s. Viewers who stayed after the end counted as stalled.

**Cause.** The reporter did not know the show's state.

**Fix.** The player always follows that state. It reports no first-frame time if the gateway has said that the show has no host, and stops the watch and stall times once the show has ended. `onFirstFrame` is unchanged.

**Cost.** A player without `onShowStateChange` now also asks the gateway while it has no media.

**Test.** `TestPlayerReportsNoTimeBeforeOrAfterTheShow`.
