# A browser player that reconnected before its eviction counted as the newest session

**Found by** the model that fixed [the lost close notice](bug-player-misses-close-reason.md), by reading.

**Symptom.** Under a session limit of 1, the older device is a browser. It changed its relay, or returned from an outage, before the limit had closed its session. The limit then stopped the newer device.

**Cause.** WHEP has no resume, so each reconnection is a session with a new start time. An SDK's session keeps its own.

**Fix.** The player states its age in a playback report right after a reconnection. The relay repeats it to the limit's counters, which keep the session's identity and change only its rank.

**Failed attempt.** The player's own previous session may now seem newer, and is reported for up to 12 s of silence. Our first version waited only 8 s, and so could stop a user's only device.
An earlier session now counts against a later one only after both have been reported for 15 s.

**Rejected.** A join with a pass has no offer, and its ufrag has no room for the age. A token's `iat` changes with each session of a token function. A changed expiry would make an earlier relay count one session twice.

**Cost.** One more request per reconnection, and 4 more bytes in a report between relays. The older device is closed about 17 s after its reconnection. A player that reaches no gateway within 5 s of its join, or another WHEP player without `age_ms`, still counts as new.
While only one of a subject's two counters is upgraded, they can disagree in this case and close both devices.

**Tests.** `TestPlayerKeepsItsAgeWhenItReconnectsBeforeItsEviction` and `TestPriorAgeOrdersSessions`. `TestPlayerThatStatesNoAgeStaysTheOlderDevice` is an expected failure: nothing in WHEP links such a player's sessions.
