# A pause used up a relay's wait for a current copy

**Found by** `TestMemberThatMissedAnEntryCatchesUpBeforeItAdmits`, whose pause failed in 2 of 150 runs.

**Symptom.** A relay that was cut off for a moment after a long pause admitted a revoked token 1 s after it woke.

**Cause.** A relay whose calls all time out admits after 6 s, in which its connections can recover. The pause counted towards them.

**Fix.** The 6 s start again after a round of over 3 s without an answer.

**Cost.** A relay that is paused while it is cut off refuses joins for 6 s again.

**Test.** That test's new case "pause within a longer partition" failed without the fix.
