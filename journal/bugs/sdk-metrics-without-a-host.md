# The SDK reported a wait for the host as first-frame time, and the time after a show as a freeze

**Found by** a model that used the player page in Chromium. A viewer who opened a show 15 s early put the first-frame p99 of a healthy
cluster at 10 s, and viewers who stayed after the end counted as stalled.

**Cause.** Both measurements ignored the show's state.

**Fix.** The SDK reports no first-frame time if its relay said before that frame that the show had no host. Watch and freeze time stop when
the state becomes `ended`.

**Cost.** The minute in which an absent host may return still counts as a freeze, as documented. Released SDKs report as before.

**Test.** `TestWaitForTheHostIsNotReportedAsFirstFrameTime` and `TestTimeAfterTheEndOfAShowIsNeitherWatchedNorFrozen`.
