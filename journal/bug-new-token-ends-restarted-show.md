# A viewer's join ended a restarted show

**Found by** a model that tested the fixes of revocations.

**Symptom.** The issuer's clock was 2.8 s ahead. After an end, a host with a new token played. Then a viewer's new token was refused, and the host got 410, in 3 of 4 shows.

**Cause.** The time of the end was rounded down to a second, so between 2 and 4 s ahead only some new tokens seemed to be from before it. Each raised the end to its own `iat`, which covered those already admitted.

**Fix.** The comparison uses the end's milliseconds. No token that is dated up to 3 s ahead is refused.

**Not fixed.** `iat` has whole seconds too, so the same happens for 30 s after an end if the clock is 3 to 4 s ahead, or if its estimate is 2 to 4 s low.
Without the raise, a refused token [would pass later](bug-fast-issuer-escapes-revocation.md). An entry for that token alone is untried.

**Cost.** An unused token from before the end passes if it is dated up to 3 s ahead at its first use. That limit varied between 2 and 3 s.

**Tests.** `TestIssuerUpToThreeSecondsAheadKeepsItsAdmittedTokens` failed without the fix. `TestIssuerJustOverThreeSecondsAheadKeepsItsAdmittedTokens` shows the rest as an expected failure.
