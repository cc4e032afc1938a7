# Two regions confirmed different contents for one cue ID

**Found by** a model that checked a record of requests under faults: 57 of 68 contested IDs got 2xx twice.

**Cause.** A post reserved its ID only in its own region. The other regions wrote it without a check, and their merge discarded one content.

**Fix.** A post reserves in every region that answers within 283 ms, before it writes anywhere. A region also reserves before it confirms its copy. So a 204
proves that a majority of every region's stores has agreed to this content, and no region can accept another.

**What cannot be fixed.** A region must accept cues while it is cut off (202), and neither side of a partition can know of the other's post. Both may
answer 202, never 204. The earlier post counts afterwards.

**Cost.** A cue reaches its origin one round trip to the farthest region later, and 283 ms later while a region is silent. A region of a440b97 confirms without the check.

**Test.** `TestOnlyOneOfTwoRegionsConfirmsAContestedID`.

That proof [had a gap](cue-confirmed-beside-another-content.md).
