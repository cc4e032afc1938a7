# After an outage of an ffmpeg host, its standby kept the show

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** After 4 s of lost packets, the host's media arrived again, but viewers stayed on the standby.

**Cause.** The origin closed a host when a standby took over, and ffmpeg does not reconnect. A waiting host at the same relay did the same to a stalled leader.

**Fix.** The displaced connection waits, and takes the show back with its next frame. If a later host or its own reconnection is sending by then, it is closed as before.

**Cost.** A dead host's session stays until its timeout of 30 s. It [returns at its next keyframe](host-returns-without-keyframe.md).

**Tests.** `TestHostReturnsFromAnOutageOnItsConnection` and `TestWaitingHostDoesNotDisconnectAStalledLeader`.
