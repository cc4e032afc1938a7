# Viewers of a running show got `not_started` after all relays restarted

**Found by** a model that tested the show's state. It lasted 25 s, while `/audience` said `host_reconnecting`.

**Cause.** Relays [restored a record from the show log](new-relays-forget-shows.md) only after 16 s of absence, because an expired record implies that much, and the show would have ended early.

**Fix.** They restore it at once. The record states by how much its absence is shorter.
A model that tested this still saw `not_started` for 3 to 9 s, because relays reported the empty directory until a lookup succeeded, and repeated one only after 5 s. In its first 30 s, a relay now asks the stores every 100 ms, and reports no state for such a show until one has answered.

**Cost.** If no store answers for 30 s, the state is `not_started` as before. An SDK that has had no frame also takes a missing state for that.

**Tests.** `TestViewersWaitForTheHostAfterAllRelaysRestart` and `TestViewersWaitForTheHostWhileTheStoresStartLast`. Each fails without its fix.
