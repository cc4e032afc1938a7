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

These limits let revoked tokens play, and [one of 15 hours replaced them](bug-fast-issuer-escapes-revocation.md).
`TestEntryThatAnOlderReleaseHasRaisedToMilliseconds` shows an entry of a440b97 as an expected failure.
Such an entry has lost its time. Its expiry does not tell it, because a subject's `ttl_seconds` is not stored, and too early a guess admits revoked tokens. A show's lifetime is known, but a repaired
entry could never again be raised for a fast issuer, and each end would keep it for 30 more days. So the entry stays as it is, until it expires.
