# A host and its standby alternate while only media fails between their regions (open)

**Found by** a model that tested the fixes of hosts. With only UDP dropped, a show gave about 100 events in 45 s. a440b97 gives 59.

**Cause.** The standby takes over after 1.5 s without frames. The host's origin learns of that by RPC and raises its generation, which starts the standby's wait again.

**Not built.** The standby could double its timeout each time that a host outranks it without delivering a frame. That would leave its region without video for those times, and delay a real failover, so it needs its own fault tests.

**Test.** `TestStandbyDoesNotAlternateWithAHostWhoseMediaCannotReachIt`, as an expected failure.
