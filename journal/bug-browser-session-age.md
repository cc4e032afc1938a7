# A browser player that reconnects before its eviction counts as the newest session (open)

**Found by** the model that fixed [the lost close notice](bug-player-misses-close-reason.md), by reading.

**Symptom.** Under a session limit of 1, the older device is a browser. It changes its relay, or returns from an outage, before the limit has closed its session. The limit then stops the newer device.

**Cause.** WHEP has no resume, so each reconnection is a session with a new start time. An SDK's session keeps its own.

**Options**, rejected by reasoning and not built:

| Option | Problem |
|---|---|
| State the first session's age in the offer | A join with a pass has no offer, and its ufrag has no room. |
| State it in a later request | The limit identifies a session by its start time. The first entry would count as a newer device, and could stop a user's only one. |
| Order sessions by their token's `iat` | A token function issues a new token for each session. |

A fix needs a new version of the join with a pass.

**Test.** `TestPlayerKeepsItsAgeWhenItReconnectsBeforeItsEviction`, as an expected failure.
