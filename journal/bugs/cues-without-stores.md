# A host's reconnection lost the cues while the stores were down

**Found by** a model that tested storage and replication.

**Symptom.** With all three stores down and a reconnected host, a joiner got no confirmed cue, although running nodes had it on disk.

**Cause.** Each host connection starts without cues, and the origin asked only its region's stores.

**Fix.** In a round in which no majority of the stores answers, the origin also asks up to 32 random relays, gateways and peers of other regions. A relay keeps
the unexpired cues that it has fetched, so the previous origin can answer in a region in which only the stores follow the log.

**Cost.** Up to 32 more calls a second from each origin during such an outage.

**Test.** `TestCuesSurviveAHostsReconnectionWithoutStores`.
