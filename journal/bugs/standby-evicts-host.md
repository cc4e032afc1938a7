# A standby in another region disconnected a healthy host

**Found by** a model that tested hosts.

**Symptom.** After 3 s without the backbone, the origin closed its sending host, and ffmpeg never returned.

**Cause.** The standby's record had started later, so it won.

**Fix.** A regular host with media in the last 1.5 s outranks a standby's record. An origin that has just been paused cannot tell fresh frames from queued ones, so it ignores a standby's record for 2.25 s and decides at the next announcement.

**Cost.** When the link returns, viewers of the host's region may see the standby for a round trip, and then repeat up to a GOP.

**Test.** `TestStandbyYieldsToAHostThatNeverStopped`.
