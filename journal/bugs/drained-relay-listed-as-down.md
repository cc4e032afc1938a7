# A relay that had drained was listed as down

**Found by** a model that tested the operator's tools.

**Symptom.** After a scale-in, some nodes listed drained relays as down for an hour.

**Cause.** An idle relay leaves 100 ms after its drain begins. The news of its leaving ends the gossip of the `Draining` flag, and memberlist's callback does not tell leaving from failing.

**Fix.** A drained relay sends each member a notice before it leaves, which works in either order.

**Cost.** One datagram for each member, of a new kind that older nodes ignore.

**Tests.** `TestDrainedMemberIsNoDepartureWithoutGossipOfItsDrain`.
