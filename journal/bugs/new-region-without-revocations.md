# A new region was ready without the other regions' revocations

- **Found by** a model that read the code. Another showed it: a revoked token joined for 4 s in a region that started beside 10,000 revocations.
- **Cause.** Three empty stores that had copied each other counted as synchronized, and so did their relays.
- **Fix.** Three stores that start together count only after each has copied every peer, or has failed to reach it.
- **Cost.** Such a start takes 3 s longer while a peer is silent. Relays with their own copies do not wait for that.
- **Test.** `TestNewRegionHasTheOtherRegionsEntriesBeforeItIsReady` in `internal/cluster/replicated`.
