# A viewer's join ended a restarted show

**Found by** a model that tested the fixes of revocations.

**Symptom.** The issuer's clock was 2.8 s ahead. After an end, a host with a new token played. Then a viewer's new token was refused, and the host got 410, in 3 of 4 shows.

**Cause.** The time of the end was rounded down to a second, so between 2 and 4 s ahead only some new tokens seemed to be from before it. Each raised the end to its own `iat`, which covered those already admitted.

**Fix.** The comparison uses the end's milliseconds. No token that is dated up to 3 s ahead is refused.

**Second fix.** The same still happened with a clock 3 to 4 s ahead, and with a backend of which only one machine is fast. A refusal still raises `RevokedAt`, but a bit mask in the entry exempts the seconds
that a relay would admit at that moment. A merge is the union of the covered seconds, so nothing is ever uncovered. A refused token counts as an estimate of the issuer's clock only for the next revocation.

**Failed attempt.** Derived entries first replaced the raise. A model that tested this found three regressions: a440b97 ignored them and admitted the refused token, a repeated revocation moved the lower end of their range,
and a second revocation had no estimate from the tokens that the first had refused.

**Cost.** An unused token from before the end passes if it is dated up to 3 s ahead, at its first use and at every refusal of a later one. Such an entry has the member `exempt_seconds`.
Older nodes drop it, so the bug remains until all nodes are upgraded.

**Open.** The estimate of the issuer's clock is low if the playing token was old at its first use. An earlier token then passes in every release. In a440b97, the refusal of a later token also covered it, and now it does not.
A model that tested the second fix showed that on real processes. Of 2,483 seeded requests, this fix alone admitted 30 revoked tokens, and the code before it alone refused 35 valid ones. Neither erred with a clock up to 2 s ahead.
We kept the fix, because those refusals end live shows. `TestEarlierTokenOfAFastIssuerWhoseClockIsUnderestimated` is expected to fail.

**Second failed attempt.** Each node published a derived entry for every `iat` that it admitted in the 33 s after a revocation, and an exempt second needed one. That refused 25 more requests with revoked tokens, and 24 more with valid ones.
A model that tested it ended a show on one side of a partition, restarted it on the other, and presented one postdated token. After the partition the playing host got 410, in 2 of 2 runs: its side had lacked the end, and so had published no admission.
Publishing it later would still race with the nodes that check the host's token in the show's record. We undid the attempt.

**Third failed attempt.** A prototype in the revocation list required an admission only of a token that starts a session, and never of an open session or a record. It refused the token of the expected failure, and closed no session.
We ran 500 seeded revocations for each backend in virtual time, with 2,500 revoked and 2,500 valid tokens that arrive within 40 s:

| Issuer's clock | Revoked tokens admitted, before and after | Valid tokens refused, before and after |
|---|---|---|
| Up to 2 s ahead | 10, 10 | 0, 0 |
| 3 to 40 s ahead | 754, 177 | 1,510, 1,523 |
| The same on one of two machines | 472, 207 | 1,267, 1,522 |

So it helps if all of the backend is fast, and only trades one wrong answer for another if a part is. But a stock player or encoder reconnects with its token alone, which looks like a first use.
A token that had been admitted on a partition's side without the revocation was refused at such a reconnection, once the revocation had arrived. That would stop a playing viewer or a restarted show, so we did not keep it.
An admission that open sessions publish late would shorten that interval, but the reconnection can always precede it.

**Tests.** `TestIssuerUpToThreeSecondsAheadKeepsItsAdmittedTokens`, `TestIssuerJustOverThreeSecondsAheadKeepsItsAdmittedTokens` and `TestRefusalOfAPostdatedTokenChangesNoEarlierAnswer` failed without their fixes.
`TestRepeatedRevocationUncoversNoToken`, `TestRefusedTokenGivesTheIssuersClockForTheNextRevocation` and `TestOlderReleaseCoversARefusedPostdatedToken` failed with the attempt. `TestMergeCoversExactlyTheTokensOfBothEntriesInAnyOrder` checks the merge.
`TestRefusalBeyondAPartitionCoversNoAdmittedToken` failed with the second attempt.

## Why no fix is possible
A rollback drops the exemptions, and ends the restarted show: `TestRollbackKeepsTheTokenOfARestartedShow` is expected to fail. A node of a440b97 reads one number for a show, and refuses every `iat` up to it.
The unused tokens just below the postdated one must stay refused there, and the host's lower `iat` must work. No number does both, and no node knows the IDs of unused tokens.
