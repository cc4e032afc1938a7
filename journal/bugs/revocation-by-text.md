# A revocation by text refused stream keys, and lapsed before its token

**Found by** a model that tested storage and replication.

**Symptom.** A leaked stream key got 400 from `/v1/revocations`, and its host continued. A JWT of 365 days got an entry of 30 days.

**Cause.** The handler read only JWTs, and only their identity.

**Fix.** It also reads a stream key or its token, which names its JWT's ID. Without `ttl_seconds`, the entry lasts until the token's expiry if that is later.
A token ID, a subject, a show and a session do not tell the expiry, and keep their 30 days.

**Cost.** None. **Test.** `TestRevocationByTextNamesTheTokenUntilItsExpiry`.

The others [are extended](revocation-ends-before-token.md) when a node refuses a longer-lived token.
