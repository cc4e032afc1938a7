# A transit parent's drain lasted for its whole timeout

**Found by** a model that tested the system at capacity. A relay without viewers, which forwarded a show between two other regions, took 30 s to exit.

**Cause.** Gossip does not cross regions, and a child asked for transit parents only while it had no frames. A second root's transit feed had the same fault
for another reason: its successor was a candidate only after 2 s of silence.

**Fix.** A child asks its transit parent's region every 5 s which relay to use. When its parent is no longer a candidate, it tries the other transit candidates at
once, and keeps the old subscription until one delivers. Asking all third regions again was rejected: their answers come in any order, and would move the feed each time.

**Cost.** One call to each of that region's peers every 5 s, for each root and show in transit. Such a drain takes up to about 6 s.

**Test.** `TestChildLeavesADrainingTransitParent`.
