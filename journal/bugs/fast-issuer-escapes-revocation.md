# The limit on misdated tokens let a fast issuer's revoked token play

**Found by** a model that tested the fixes of cues and revocations.

**Symptom.** With an issuer 45 s ahead, a revoked subject's unused token played 33 s after the revocation; a440b97 refused it. With that issuer and one `iat` in
milliseconds, an end still blocked all later tokens.

**Cause.** The [first fix](misdated-token.md) let one token raise `RevokedAt` by only 30 s, and a subject usually has one token in use. It took every token that was
dated over 30 s ahead for an outlier, so the bound of the millisecond token covered all tokens of the fast issuer.

**Fix.** One limit replaces the two, and the agreement of two tokens. Up to 15 hours ahead, which exceeds any error of a time zone, the rule of a440b97 applies again. Tokens
beyond that have their own estimate, which covers only tokens beyond that. A refused token gets no entry of its own if the bound covers it until its expiry.

**Cost.** One misdated token can delay its subject's or show's later tokens by up to 15 hours.

**Tests.** `TestUnusedTokenOfAFastIssuerStaysRevokedAfterItsDate`, `TestMillisecondTokenBlocksNoLaterTokenOfAFastIssuer`, and `TestCorrectionReachesARelayThatNeverSawTheToken` as in a440b97.

**Failed attempt.** A limit of 48 hours refused the unused token of an issuer that is a day ahead. But one token that was dated 16 or 24 hours ahead then blocked its subject's and its show's
later tokens: 6 of the 8 cases of `TestMisdatedTokensBlockNoLaterToken` failed.

## Why no fix is possible
A subject plays with a token that is dated 10 minutes ahead, and is revoked at time R. At R + 60 s a token with `iat` R + 60 s arrives. It is either the
fast issuer's token from 9 minutes before the revocation, which must be refused, or a right issuer's new one, which must work. The nodes see the same in both cases. Up to
15 hours we refuse it, because a revocation that does not hold is worse than a wait. Beyond that we accept it, because the wait could last the entry's 30 days.
`TestTokenDatedMinutesAheadDelaysNoLaterToken` and `TestUnusedTokenOfAnIssuerThatIsADayAhead` show the two sides as expected failures.
The machines of a backend share a signing key, so the key does not tell them apart. The argument holds for any offset, so any limit leaves one of the two errors on each side of it.
