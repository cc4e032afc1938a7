# A change of region took 11 s or more while only media failed

**Found by** a model that tested the fixes of hosts. It looked like a regression, because two runs on earlier commits had shown 5 to 6 s.

**Symptom.** With UDP dropped between two regions, viewers lost about 5 s, 11 s or 19 s of video. Larger samples showed it on every commit: over 8 s for 6 of 25 viewers on a440b97, 5 of 25 on 834d84c, and 19 of 50 on 1109347.

**Cause.** A stalled SDK probed one entry of the other region in each round, and its rounds are 6 to 8 s apart. A round was lost if that entry did not carry the show. It was also lost if the viewer's relay, which lacked the show, had just asked for a move within the region.

**Fix.** If the show is live and the entry does not carry it, the SDK also probes the entry's alternates. It repeats a round as soon as a requested move has ended. The longest of 50 gaps was then 8.1 s, and 40 were under 5.5 s.

**Cost.** Up to four more probes in a round. In a region of over five relays, they can still all miss a small show, which then costs another round. Apps need the new SDK.

**Tests.** `TestViewerFindsTheOnlyRelayOfAnotherRegionThatCarriesTheShow` and `TestMoveRequestDuringAStallDelaysAChangeOfRegionOnlyWhileItApplies`. Both fail without the fix.
