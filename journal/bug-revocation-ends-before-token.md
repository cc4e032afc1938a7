# A revocation ended before the token that it had stopped

**Found by** a model that reviewed the documented limits.

**Symptom.** A viewer played with a token of 60 days. The revocation of its session, its subject or its show was stored for 30 days, after which the token worked again.

**Cause.** Only [a token's text](bug-revocation-by-text.md) told the admin API an expiry. A session kept none.

**Fix.** A session keeps its token's `exp`. A relay or gateway that closes or refuses a token extends the covering entry until that time. The entry's format is unchanged.

These extend nothing:

- A token that may be later than the revocation, as without `iat` for a subject or show. A series of such tokens would keep the entry for ever.
- Any token, if `ttl_seconds` was below 29 days, or if the list is half full.
- A resumed session, and a browser's session with a pass, until that token is presented again. Tickets and passes have no room for `exp`, and a440b97 would refuse a larger one.

**Why an unused token cannot be covered.** No node knows that it exists, and tokens have no longest lifetime. So either every entry stays for ever, and the list reaches its limit and refuses all
revocations and ends, or tokens older than 30 days are refused, which stops valid ones. `ttl_seconds` lets the issuer, who knows the lifetime, state it.
`TestRevocationLastsAsLongAsATokenOf60Days` shows this case as an expected failure.

**Cost.** With tokens of over 30 days, the list grows further, to at most 500,000 entries by this cause. A session has 8 more bytes.

**Tests.** `TestEntryLastsUntilARefusedTokenExpires`, `TestLongLivedTokensOfAnAudienceCauseFewVersions` and, in `e2e`, `TestStoresKeepRevocationsUntilThePlayingTokensExpire`. All three failed without the fix.
