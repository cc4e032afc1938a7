# A join took 6 s to leave a region whose relays all refuse

**Found by** a model that tested the operator's tools. With all relays of the home region drained, the first frame took 5.5 to 6.3 s, five
times as long as with a dead region.

**Cause.** Other regions were tried from the sixth attempt, and each refused attempt waits for a retry-after of about 1 s.

**Fix.** A refused join tries another region 750 ms after its start. The home region has 400 ms more after that one answers.

**Cost.** Viewers of a full region spill into other regions sooner.

**Test.** `TestJoinLeavesARegionThatRefuses`.
