# Two concurrent posts of a cue both got 409

**Found by** a model that tested the core.

**Symptom.** With one store down, 75 of 300 contested IDs got 409 for both contents and for their repetitions. Nothing was stored.

**Cause.** Each post had reserved one store. A store answered 409 for a mere reservation, and nothing ever released one.

**Fix.** Only a stored cue gives 409. A reservation names its attempt, and an attempt that will not write releases it. Of two contents, the earlier post
keeps its reservations and the later one releases and retries, so they cannot block each other. A contention that outlasts the request gives 503.

**Rejected.** A timeout for reservations: a store that is down may hold the cue, and would displace a later 204. Paxos: it needs a third round trip between regions.

**Cost.** If a node dies between reserving and writing, another content for that ID gets 503 for up to 12 hours. The same content succeeds.

**Test.** `TestOneOfTwoConcurrentContentsIsStoredWhileAStoreIsDown`.

**A wrong first version** dated reservations by the store's clock instead of their posts, so that of a removed cue could still block its ID. `TestReservationOfARemovedCueDoesNotBlockItsID` shows that.

The 503 after a node's death [is now a 409](abandoned-cue-post.md).
