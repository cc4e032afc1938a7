# A region that was added during a rotation blocked every later phase

**Found by** a model that tested the operator's tools.

**Symptom.** After `keys generate` between two phases, all 12 combinations of phase and scope failed.

**Cause.** The new region's secret had no staged or previous key, which the next phase required.

**Fix.** The remaining phases leave such a secret unchanged, because it is new already. Giving the new file a second secret would not have repaired the directories that are blocked today.

**Cost.** None.

**Tests.** `TestRegionIsAddedDuringARotation`.
