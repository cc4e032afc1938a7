# A new origin ended its own show

**Found by** a model that tested the relay network.

**Symptom.** After a failover to a small region, the backend got `show.ended` and the other relays stopped pulling, while the host was sending.

**Cause.** The new origin also held a transit feed of the show. That feed has no host, so it took the relay's new record for one from before a restart, and announced its end.

**Fix.** A transit feed ignores the records of its own relay.

**Cost.** None.

**Tests.** `TestTransitFeedDoesNotEndItsRelaysShow`.
