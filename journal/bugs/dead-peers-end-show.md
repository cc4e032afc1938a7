# A region without its peers reported a playing show as ended

**Found by** a model that tested the relay network.

**Symptom.** After the relays in `peers` had died, `/audience` said `ended`, and other relays admitted viewers without frames.

**Cause.** Records entered a region only through those relays.

**Fix.** The directory asks the origin's region, as for [an added region](added-region-ends-shows.md). A relay that gets frames also refreshes a directory whose copy is over 10 s older than its own.

**Cost.** None.

**Tests.** `TestRegionWithDeadPeersKeepsPlaying`.
