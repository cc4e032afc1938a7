# A revocation ended before the token that it had stopped

**Found by** a model that reviewed the documented limits.

**Symptom.** A viewer played with a token of 60 days. The revocation of its session, its subject or its show was stored for 30 days, after which the token worked again.

**Cause.** Only [a token's text](revocation-by-text.md) told the admin API an expiry. A session kept none.

**Fix.** A session keeps its token's `exp`. A relay or gateway that closes or refuses a token extends the covering entry until that time. The entry's format is unchanged.

These extend nothing:

- A token that may be later than the revocation, as without `iat` for a subject or show. A series of such tokens would keep the entry for ever.
- Any token, if `ttl_seconds` was below 29 days, or if the list is half full.
- A resumed session, and a browser's session with a pass, until that token is presented again. Tickets and passes have no room for `exp`, and a440b97 would refuse a larger one.

**Cost.** With tokens of over 30 days, the list grows further, to at most 500,000 entries by this cause. A session has 8 more bytes.

**Tests.** `TestEntryLastsUntilARefusedTokenExpires`, `TestLongLivedTokensOfAnAudienceCauseFewVersions` and, in `e2e`, `TestStoresKeepRevocationsUntilThePlayingTokensExpire`. All three failed without the fix.

## Second fix
A model that reviewed the journal noted that resumed sessions, pass sessions and unused tokens still outlasted their revocations. A compaction now replaces an expired entry with a retained one,
which stays until the list has over 100,000 keys. The oldest then go first. So no node needs to know an expiry, and the extension matters only in a longer list.
A retained entry covers no token that may be later than the revocation, and a `ttl_seconds` below 29 days leaves none.

**Cost.** Every list grows to 100,000 keys in time, and a burst of revocations has that much less room until the next compaction. A revoked token no longer works again after 30 days.
A retained entry has its own key and the usual format. Nodes of a440b97 pass it on, and neither enforce nor remove it.

**Tests.** `TestRevocationLastsAsLongAsATokenOf60Days`, `TestExpiredEntryCoversOnlyEarlierTokensAfterARestart` and `TestNewRegionCopiesExpiredRevocations` failed without it.

## Why no fix is possible
This concerns a full list. A token with an `iat` from before its subject's revocation arrives, which no node has seen. It must be refused, and the same token of a subject that was never revoked must be admitted.
To tell them apart, a node needs the entry. Tokens have no longest lifetime, and nothing that a node has received shows which subjects hold such a token, so it needs every entry for ever.
Each end of a show is an entry too, so any list of bounded size fills, and must then forget entries, refuse all revocations and ends, or refuse all old tokens. A higher limit only moves that day.
Only the issuer knows the lifetime, and states it with `ttl_seconds`. `TestFullListKeepsTheOldestRevocation` shows the case as an expected failure.
