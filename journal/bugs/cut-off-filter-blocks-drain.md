# One cut-off show delayed the drain of another show's viewers

**Found by** a model that tested network faults. No viewer of a healthy show moved for 7.5 s, although the other relay could serve it.

**Cause.** A relay gossips its cut-off shows as a Bloom filter of 32 bits. With 20 shows it matches half of all names, and a match excluded the relay as a target.

**Fix.** If the filters leave a drain no target, the relay names those targets anyway, and only to viewers who keep their session until a target has accepted them.
A WHEP session gets the mark to move, but is not closed. A wider filter was rejected: it changes the gossip format, and a cut backbone fills any size.

The SDK of 0.2.0 and stock WHEP players cannot ask a target. So the relay also asks those targets whether they are cut off from the show, and ignores the filter of one that denies it for 2 s.

**Cost.** If the match is true, the targets refuse those viewers for the length of the drain. Two new gossip messages, to at most four relays per show in 2 s. A relay of 0.3.0 ignores them.

**Tests.** `TestDrainAsksARelayWhoseFilterHoldsOnlyOtherShows`, `TestDrainMovesOldSDKsToARelayWhoseFilterHoldsOnlyOtherShows`, and `TestDrainKeepsItsViewersIfTheTargetLacksTheirShow` for a true match.
