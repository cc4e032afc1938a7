# A relay that had just started reported 0 viewers as complete

**Found by** a model that tested the backend API.

**Symptom.** For up to 0.2 s after 6 of 8 restarts, `/audience` had a complete count of 0, sometimes with `host_reconnecting` for a live show.

**Cause.** The node reached the stores before gossip had found a member, so it did not count as [cut off](cut-off-audience.md).

**Fix.** A node that has found no member names its seeds in `unreachable`, until it has had contact for 3 s. Meanwhile a state other than `live` is `unknown`.
That alone left 2 wrong answers in 4 restarts, because gossip joined during the count. The missing nodes are now listed before it.

**Cost.** A node whose seeds are all dead gives incomplete answers for its first 3 s.

**Tests.** `TestNodeThatReachesTheStoresBeforeItsSeedsNamesThemAsMissing` and `TestCountIsIncompleteIfGossipJoinsDuringIt` failed without the fix.

A model that tested clients then found the same on a relay that is one of only one or two seeds, because it counted itself as a seed that had answered. Every node without another member now waits for those 3 s, and calls the stores once a second while it is alone. `TestSeedThatHasJustStartedExpectsOtherMembers` fails without that.
