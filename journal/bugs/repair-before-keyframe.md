# The origin dropped the end of a GOP at 5% loss

**Found by** repeated runs of `TestPublishRetriesItsFirstHandshakeAndRepairsLoss` on a busy machine: 1 of 8, and later 1 of 40.

**Symptom.** 5 or 10 frames were dropped. The log's "no packet from the server" was a wrong lead: the test blocks the first handshake, so every run has that line.

**Cause.** Once a later keyframe had arrived, a missing packet got three round trips, about 210 ms, instead of the documented wait. Three lost repairs or one scheduling delay used that up.

**Fix.** An origin waits until video has stalled for 1 s. Receivers that stand for a viewer keep the short wait. In 100 simulated minutes at 500 kbit/s and 5% loss, the minutes with a dropped frame fell from 2 to 0 at
a round trip of 50 ms, and from 4 to 1 at 150 ms.

**Cost.** A packet that is never repaired delays the next keyframe by up to 1 s.

**Test.** `TestOriginWaitsForARepairBeforeAKeyframe`.
