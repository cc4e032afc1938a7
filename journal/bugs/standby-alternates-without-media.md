# A host and its standby alternate while only media fails between their regions (open)

**Found by** a model that tested the fixes of hosts. With only UDP dropped, a show gave about 100 events in 45 s. a440b97 gives 59.

**Cause.** The standby takes over after 1.5 s without frames. The host's origin learns of that by RPC and raises its generation, which starts the standby's wait again.

**Failed attempt.** A standby that had yielded, and had had no frame since, waited while the origin announced that its host was sending. That gave 5 events instead of 97 in 40 s, but its region's viewers had to move to the host's region. A model that tested this measured gaps of 5 to 12 s in their video, against at most 2 s while the hosts alternate. A real failover also took up to 7 s instead of 1.5 s. The attempt was undone.

**Second failed attempt.** Such a standby took over again, and its record stayed in its region for 10 s. On real processes, a show gave 21 events instead of about 97, and the standby's viewers had gaps under 2 s. But they kept the standby for 9 s after the link's return, instead of under 1 s. A viewer in the host's region lost 11 s of video after the host's crash, against 6 s in a run without it. And one of three simulated runs had a highest event other than `show.live`, which was not traced. The attempt was undone.

**Tests.** `TestStandbyDoesNotAlternateWithAHostWhoseMediaCannotReachIt`, as an expected failure, and `TestStandbyWithoutTheHostsMediaStillTakesOver`.
