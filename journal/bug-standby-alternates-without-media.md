# A host and its standby alternated while only media failed between their regions

**Found by** a model that tested the fixes of hosts. With only UDP dropped, a show gave about 100 events in 45 s. a440b97 gives 59.

**Cause.** The standby takes over after 1.5 s without frames. The host's origin learns of that by RPC and raises its generation, which starts the standby's wait again.

**Fix.** A standby that has yielded, and has had no frame since, relies on the origin's announcements. It takes over when they say that the host has gone or is silent, or when one is missing. Its region's viewers move to the host's region, as without a standby. The same run now gives 5 events.

**Cost.** During that fault, a failover takes up to 7 s instead of 1.5 s. The first takeover remains, because silence alone does not tell this fault from a dead origin.

**Tests.** `TestStandbyDoesNotAlternateWithAHostWhoseMediaCannotReachIt`, which fails without the fix, and `TestStandbyWithoutTheHostsMediaStillTakesOver`.
