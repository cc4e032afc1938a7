# A viewer's join ended a restarted show

**Found by** a model that tested the fixes of revocations.

**Symptom.** The issuer's clock was 2.8 s ahead. After an end, a host with a new token played. Then a viewer's new token was refused, and the host got 410, in 3 of 4 shows.

**Cause.** The time of the end was rounded down to a second, so between 2 and 4 s ahead only some new tokens seemed to be from before it. Each raised the end to its own `iat`, which covered those already admitted.

**Fix.** The comparison uses the end's milliseconds. No token that is dated up to 3 s ahead is refused.

**Second fix.** The same still happened with a clock 3 to 4 s ahead, and with a backend of which only one machine is fast. So a refusal no longer raises the revocation. It publishes derived entries for the
`iat` values up to the token's that a relay would refuse at that moment: one for each second up to 33 s after the revocation, and one bound for those beyond. No relay has admitted any of them, and the
refused token [does not pass later](bug-fast-issuer-escapes-revocation.md). Nor does it count as an estimate of the issuer's clock.

**Rejected.** An entry for the refused token alone would admit the unused tokens just before it after 30 s, which a440b97 refused.

**Cost.** An unused token from before the end passes if it is dated up to 3 s ahead, at its first use and at every refusal of a later one. With a fast issuer, a revocation has up to 31 more entries, and one for each further `iat` that is refused.
A relay of a440b97 ignores them, and so refuses such a token only if it sees one itself within the 30 s.

**Tests.** `TestIssuerUpToThreeSecondsAheadKeepsItsAdmittedTokens`, `TestIssuerJustOverThreeSecondsAheadKeepsItsAdmittedTokens` and `TestRefusalOfAPostdatedTokenChangesNoEarlierAnswer` failed without their fixes.
`TestRefusalOfAPostdatedTokenCoversTheUnusedTokensBeforeIt` is a guard.
