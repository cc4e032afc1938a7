# The first rotation after adding a region did not notice that its file was missing

**Found by** a model that reviewed [the fix for mismatched key files](mismatched-key-files.md).

**Symptom.** If the new region's file had been moved to its nodes, `keys rotate` succeeded without it. After two phases, that region could not reach the others.

**Cause.** `root.key` lists the regions, but `generate` replaces no file, so the list lacked a new region until a rotation had seen its file.

**Fix.** `generate` also creates the empty file `added-region-NAME`, which counts as an entry of the list. The next write of `root.key` moves it there.
Writing `root.key` in `generate` was rejected, because operators are promised that it replaces nothing.

**Cost.** One more file for a time, which earlier releases ignore. A key directory that is assembled without it has no record of the region, as before.

**Test.** `TestFirstRotationNeedsTheFileOfAnAddedRegion` fails without the fix. `TestRegionIsAddedDuringARotation` now allows that one new file.
