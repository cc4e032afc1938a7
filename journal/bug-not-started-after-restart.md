# Viewers of a running show got `not_started` after all relays restarted

**Found by** a model that tested the show's state. It lasted 25 s, while `/audience` said `host_reconnecting`.

**Cause.** Relays [restored a record from the show log](bug-new-relays-forget-shows.md) only after 16 s of absence, because an expired record implies that much, and the show would have ended early.

**Fix.** They restore it at once. The record states by how much its absence is shorter.

**Cost.** None.

**Open.** A model that tested this fix still saw `not_started` for 3 to 9 s, in 13 of 18 cases on real processes. By reading, a lookup that fails, or at a relay that does not rank highest yet, is repeated only after 5 s. No fix has been tried, and the simulation does not show it.

**Test.** `TestViewersWaitForTheHostAfterAllRelaysRestart`, which fails without the fix.
