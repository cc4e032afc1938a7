# A standby on an origin-only relay added a third copy into its region

**Found by** a model that tested network faults, in 2 of 3 shows of a region with the recommended origin-only relays.

**Cause.** Such a relay is in no other relay's ranking, but computed its own rank from its score. At rank 0 or 1 it became a root beside the two real ones.

**Fix.** It ranks after all serving relays. Its node token says so, and a parent then admits it whatever the scores are. That closes no loop, because an origin-only
relay now refuses children unless it is the show's origin. After 0.7 s of silence it still pulls from the origin.

**Cost.** The standby sees the host's frames through one or two more hops. A parent of the previous release refuses it if its score is higher, and it then
pulls from another candidate or the origin.

**Tests.** `TestStandbyOnAnOriginOnlyRelayAddsNoCopy`, `TestOriginOnlyRelayFeedsOnlyItsOwnShows`.
