# A fast token issuer postdated an operator's end

**Found by** a model that checked a record of requests under faults.

**Symptom.** The issuer's clock was 10 to 120 s ahead. During a partition, the other side's `show.ended` exceeded the next show's `show.live`.

**Cause.** The event's time and sequence came from the revocation's `RevokedAt`, which rises to the issuer's clock. Generations are on the relays' clocks.

**Fix.** They come from the time of the request. Older releases drop that field, so it is derived from the entry's expiry unless a long-lived token has extended that.

**Cost.** An entry that is extended and has also passed through an older release keeps the issuer's time.

**Test.** `TestShowEndTimeIgnoresTheIssuersClock`.

## The previous show's time

A model that tested this fix ended a show at a new node, and the next one at a node of a440b97. With tokens of 90 days, the second event had the first end's time in 2 of 4 shows, because the merged entry kept the first request's time.
An extended entry that an older release has dated now gives its `RevokedAt`. A node that reads such an entry from its disk cannot tell, and still takes the earlier time. `TestExtendedEntryHasTheTimeOfAnOlderReleasesLaterEnd` fails without the fix.
