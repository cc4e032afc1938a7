# The drain of a root that pulled through a third region lasted for its whole timeout

**Found by** a model that tested upgrades. Two regions could not reach each other. The draining root's viewers left at once, but the next root stayed its child.

**Cause.** The next root's only candidate was the unreachable origin. It asked for transit parents only after a silence, and the draining relay still delivered.
That is the mistake of [a transit parent's drain](transit-parent-drain.md), one hop further down.

**Fix.** A root whose feed has come from no candidate for 2 s asks for transit parents and tries them. It keeps the old subscription until one delivers.

**Cost.** If the origin needs over 2 s to deliver to a new root, a third region takes a copy until it does.

**Test.** `TestNextRootLeavesADrainingRootThatPullsThroughAThirdRegion` fails without the fix.
