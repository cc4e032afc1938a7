# A viewer's join ended a restarted show

**Found by** a model that tested the fixes of revocations.

**Symptom.** The issuer's clock was 2.8 s ahead. After an end, a host with a new token played. Then a viewer's new token was refused, and the host got 410, in 3 of 4 shows.

**Cause.** The time of the end was rounded down to a second, so between 2 and 4 s ahead only some new tokens seemed to be from before it. Each raised the end to its own `iat`, which covered those already admitted.

**Fix.** The comparison uses the end's milliseconds. No token that is dated up to 3 s ahead is refused.

**Second fix.** The same still happened with a clock 3 to 4 s ahead, and with a backend of which only one machine is fast. A refusal still raises `RevokedAt`, but a bit mask in the entry exempts the seconds
that a relay would admit at that moment. A merge is the union of the covered seconds, so nothing is ever uncovered. A refused token counts as an estimate of the issuer's clock only for the next revocation.

**Failed attempt.** Derived entries first replaced the raise. A model that tested this found three regressions: a440b97 ignored them and admitted the refused token, a repeated revocation moved the lower end of their range,
and a second revocation had no estimate from the tokens that the first had refused.

**Third fix.** A model that tested the second fix found a regression. With an issuer 10 to 40 s ahead, the exempt seconds let an unused, revoked token play that a440b97 refused.
A node now publishes a derived entry for each `iat` that it admits in the 33 s after a revocation, and an exempt second needs one. Exempt seconds that an earlier build has stored need none.
Of 2,483 seeded requests on real processes, 25 more with revoked tokens are refused, and 24 more with valid ones. Five still pass that a440b97 stopped: each token had been admitted before the refusal, like a restarted show's.

**Cost.** As in a440b97, a postdated token also blocks the valid tokens that are dated before it and still unused. Each revocation can add 34 entries for a day.
A node that has the refusal before the admission, as just after a partition, refuses the admitted token until then. Nodes of a440b97 drop `exempt_seconds`, so the bug remains until all nodes are upgraded.

**Tests.** `TestIssuerUpToThreeSecondsAheadKeepsItsAdmittedTokens`, `TestIssuerJustOverThreeSecondsAheadKeepsItsAdmittedTokens` and `TestRefusalOfAPostdatedTokenChangesNoEarlierAnswer` failed without their fixes.
`TestRepeatedRevocationUncoversNoToken`, `TestRefusedTokenGivesTheIssuersClockForTheNextRevocation` and `TestOlderReleaseCoversARefusedPostdatedToken` failed with the attempt. `TestMergeCoversExactlyTheTokensOfBothEntriesInAnyOrder` checks the merge.
`TestEarlierTokenOfAFastIssuerWhoseClockIsUnderestimated` and `TestRefusalInAnotherRegionExemptsOnlyAdmittedTokens` failed without the third fix.

## Why no fix is possible
A rollback drops the exemptions, and ends the restarted show: `TestRollbackKeepsTheTokenOfARestartedShow` is expected to fail. A node of a440b97 reads one number for a show, and refuses every `iat` up to it.
The unused tokens just below the postdated one must stay refused there, and the host's lower `iat` must work. No number does both, and no node knows the IDs of unused tokens.
