# An expired token waited for its removed key

**Found by** a model that tested the browser clients.

**Symptom.** After the documented replacement of a key in the JWKS, a `Publisher` whose token had expired needed 35 s to replace a crashed origin.

**Cause.** It sends its admission only after a 401. The gateway answered the unknown key ID with 503, although no key could make that token valid.

**Fix.** A token that has expired gets 401 while its key is pending. There is no known cost.

**Test.** `TestExpiredTokenDoesNotWaitForItsKey`.
