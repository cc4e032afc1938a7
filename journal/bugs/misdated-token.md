# One misdated token made a revocation block all later tokens

**Found by** a model that tested storage and replication.

**Symptom.** After one viewer had played with an `iat` in milliseconds, an end blocked the show's name for 30 days, and a revocation its subject.

**Cause.** Relays raise an entry's `RevokedAt` to the issuer's clock, and took any one token as proof of that clock. A raise also covers the later tokens of a right clock.

**Fix.** One token raises it by at most 30 s, and two with different `iat` claims by at most an hour. Tokens further ahead are covered by derived entries: a bound that applies
only while a token is dated in the future, and an entry for the exact `iat` of each token that was refused or gave the bound. So a misdated token stays revoked, and blocks
only the tokens of that very second.

**Rejected.** Refusing tokens from the future would stop issuers that work today, and a relay with a slow clock would refuse everybody. Agreement of two tokens without a limit
does not help, because a faulty issuer signs many.

**What cannot be known.** A token dated after the revocation, and first seen after that date, is either a fast issuer's earlier token or a right issuer's later one. Within
the limits above we assume the first, and beyond them the second. Without any token from before the revocation, a token that is still dated ahead after 30 s is either an earlier one
or the later one of a less fast issuer, and is accepted: `TestFastIssuersEarlierTokenOfAnUnknownSubject` shows that as an expected failure. Refusing it would lock that user out for 30 days.

**Cost.** Two or more small entries for each revocation that meets such a token. The format is unchanged. A relay of a440b97 still raises without a limit, and an entry that it has raised stays.

**Test.** `TestMisdatedTokensBlockNoLaterToken`.

These limits let revoked tokens play, and [one of 15 hours replaced them](fast-issuer-escapes-revocation.md).

## Entries that a440b97 has raised to milliseconds
A merge never lowers `RevokedAt`, so such an entry blocked all later tokens after the upgrade too. Nodes now apply its value only to tokens that are dated over 15 hours ahead. Others are covered up to the latest
time at which the revocation can have happened. For a show that is 30 days before the entry's expiry. A subject's `ttl_seconds` is not stored, so the first upgraded relay or gateway publishes the time of its start.
At first the next login did that, and was refused; `TestStartDatesAnEntryInMilliseconds` failed then. That login still dates an entry that an older relay raises later, unless a node starts before it.
A later revocation raises `estimated_at` instead.
`TestEntryThatAnOlderReleaseHasRaisedToMilliseconds` and `TestRevocationAfterARaiseToMillisecondsCoversTheTokensSince` failed without this fix.

A model that tested this found that the first login after each later revocation was refused too, so a revocation now publishes its own time. It also found that a refused token's derived entry ended before a longer
second revocation, so each refusal now extends it. `TestFirstLoginWorksAfterARevocationOfAnEntryInMilliseconds` and `TestLongerSecondRevocationKeepsARefusedTokenCovered` failed without that.

## Failed attempt: the clock of other subjects
For a subject or show without an estimate, we used the highest estimate of all admitted tokens. In 2,483 seeded requests on real processes, with issuers of many offsets, that refused 30 more revoked tokens,
and 706 more valid ones. Of the new refusals, 151 hit subjects and shows whose own issuer had a right clock.

## Why no fix is possible
This concerns the unused token of a subject that no node has seen. It is revoked at time R, and at R + 60 s a token with `iat` R + 300 s arrives. Either an issuer that is 300 s ahead signed it at R, or one
that is 240 s ahead has just signed it. The first must be refused and the second admitted, and every message that any node has received is the same in both. A token bounds its issuer's clock only from below, so
other subjects' tokens cannot exclude the first history. A longer window than 30 s only exchanges this error for [the opposite one](fast-issuer-waits-after-revocation.md).

**A low estimate.** A subject plays with a token that was dated 2 s ahead at its first use. At R + 10 s a token with `iat` R + 12 s arrives. Either an issuer 2 s ahead has just signed it, or one 20 s ahead signed
each token 18 s before its use. The nodes again receive the same. `TestEarlierTokenOfAnIssuerThatNoTokenShowsToBeFast` shows that as an expected failure.

**An entry in milliseconds.** A subject's entry keeps only its expiry, the sum of the revocation's time and `ttl_seconds`. A revocation an hour before the upgrade, and one just before it with an hour less, leave the same bytes.
A token from between them must work only after the first. `TestFirstLoginWorksAfterTheUpgradeOfAnEntryInMilliseconds` shows such a refusal as an expected failure.
