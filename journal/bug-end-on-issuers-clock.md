# A fast token issuer postdated an operator's end

**Found by** a model that checked a record of requests under faults.

**Symptom.** The issuer's clock was 10 to 120 s ahead. During a partition, the other side's `show.ended` exceeded the next show's `show.live`.

**Cause.** The event's time and sequence came from the revocation's `RevokedAt`, which rises to the issuer's clock. Generations are on the relays' clocks.

**Fix.** They come from the time of the request. Older releases drop that field, so it is derived from the entry's expiry unless a long-lived token has extended that.

**Cost.** An entry that is extended and has also passed through an older release keeps the issuer's time.

**Test.** `TestShowEndTimeIgnoresTheIssuersClock`.
