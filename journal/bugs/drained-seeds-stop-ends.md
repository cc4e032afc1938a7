# A region whose seeds had drained took itself for cut off

**Found by** a model that tested the show's state. With two of three seeds drained and two stores down, no `show.ended` came, and `/audience` was incomplete.

**Cause.** [A node that misses most seeds](cut-off-machine-ends-shows.md) infers no absence without the stores. That also counted seeds that it had seen drain.

**Fix.** A seed's address is not missing if its latest member has drained.

**Cost.** None. A node that starts after the drain cannot tell those seeds from unreachable ones, so remove them from `gossip.seeds`.

**Test.** `TestDrainedSeedIsNotMissing`, which fails without the fix.
