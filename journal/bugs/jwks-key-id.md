# A key that shared its `kid` was not used

**Found by** a model that compared the verifier with RFC 7517, section 4.5.

**Symptom.** After an issuer had replaced a key under the same `kid`, valid tokens got 401 for up to 5 minutes. Of two keys with one `kid`, only the last verified.

**Cause.** The cache held one key for each `kid`, and only an unknown `kid` caused a fetch.

**Fix.** A `kid` selects all its keys. A token that none of them verifies causes a fetch, and gets a retry-after like one with an unknown `kid`. Those retries are counted for each token,
so that forged tokens cannot use up a valid one's.

**Cost.** With a JWKS, a token with a wrong signature is refused only after 30 s of retries. The limit of one fetch in 5 s stays.

**Test.** `TestJWKSKeysMayShareAKeyID`.

**Failed attempt.** For a known `kid`, we refused after the first later fetch without `max-age`. A forged token still got one retry-after. Behind a cache of 25 s that states no lifetime,
a valid token got its final refusal after 1 s. `TestCachedJWKSRefusesNoTokenOfAReusedKeyID` failed with that.

**Second fix.** That test also found a race. If the key arrived between a failed verification and the decision, the refusal was final, because the check for that looked up the token as if it were a `kid`.
Any fetch in between now causes a retry. `TestFetchDuringAVerificationCausesARetry` failed with the earlier check.

## Why no fix is possible
A forged token and a valid one whose key was just replaced both fail under every known key. Only a set that is newer than the token tells them
apart, and a cache may serve the old one for its `max-age`, or without stating one. No set is newer than a token that has just arrived, so the first answer cannot be final. A refusal is final for a player, so an early one would stop valid viewers, while a late one admits nobody. A forger always had the
same retries by naming an unknown `kid`. `TestWrongSignatureIsRefusedAtOnceWithAJWKS` shows the delay as an expected failure.
