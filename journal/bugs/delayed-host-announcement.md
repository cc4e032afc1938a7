# A delayed announcement reversed the order of two hosts

**Found by** a model that searched host succession for ages that are taken as current when they are decoded.

**Symptom.** In simulation, an earlier host raised its generation, and its announcement waited 5 s. The later host was closed as replaced.

**Cause.** An age that has waited makes its host look younger. Ages were the only order of hosts.

**Fix.** An age now proves only that a record started earlier, which no delay can fake. Otherwise the ranks in `HostOrder` decide. An origin that wins by age raises its rank too, so a wrong clock cannot make two origins outbid each other.

**Cost.** None beyond that of [the order itself](replaced-host-returns.md).

**Test.** `TestDelayedAnnouncementDoesNotReorderHosts`.
