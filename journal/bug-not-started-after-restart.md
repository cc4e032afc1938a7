# Viewers of a running show got `not_started` after all relays restarted

**Found by** a model that tested the show's state. It lasted 25 s, while `/audience` said `host_reconnecting`.

**Cause.** Relays [restored a record from the show log](bug-new-relays-forget-shows.md) only after 16 s of absence, because an expired record implies that much, and the show would have ended early.

**Fix.** They restore it at once. The record states by how much its absence is shorter.

**Cost.** None. A viewer can still get `not_started` for the moment until that lookup has its answer.

**Test.** `TestViewersWaitForTheHostAfterAllRelaysRestart`, which fails without the fix.
