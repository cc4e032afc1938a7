# A browser player that reconnected before its eviction counted as the newest session

**Found by** the model that fixed [the lost close notice](player-misses-close-reason.md), by reading.

**Symptom.** Under a session limit of 1, the older device is a browser. It changed its relay, or returned from an outage, before the limit had closed its session. The limit then stopped the newer device.

**Cause.** WHEP has no resume, so each reconnection is a session with a new start time. An SDK's session keeps its own.

**Fix.** The player states its age in a playback report right after a reconnection, and in the nonce of a join with a pass, which needs no gateway. The relay repeats it to the limit's counters, which keep the session's identity and change only its rank.

**Failed attempt.** The player's own previous session may now seem newer, and is reported for up to 12 s of silence. Our first version waited only 8 s, and so could stop a user's only device.
An earlier session now counts against a later one only after both have been reported for 15 s.

A relay also ignored an age that came over 5 s after the join, so an outage just then made a device new for good. It now takes the first age at any time (`TestFirstPriorAgeCountsAfterAnOutage`).

**A regression.** Those 15 s closed the older device 17 s after its reconnection, where 0.3.0 promised 12 s. A model found that by comparing the documents. A report now says whether the viewer has sent anything
in the last 3.5 s, and a session with 7 s of such reports is no predecessor. One report would not do: a relay that continues after a pause reads old input. Modified clients that state false ages and keep falling silent can still keep two sessions for 17 s.
`TestExcessSessionEndsWithin12SecondsBesideAnIntermittentlySilentOne` shows those as an expected failure. `TestOlderDeviceThatJoinsAgainIsEvictedWithin12Seconds` fails without the new reports.

**Rejected.** A token's `iat` changes with each session of a token function. A changed expiry would make an earlier relay count one session twice.

**Cost.** One more request per reconnection, and 5 more bytes in a report between relays. A WHEP player without `age_ms` still counts as new.
While only one of a subject's two counters is upgraded, they can disagree in this case and close both devices.

**Tests.** `TestPlayerKeepsItsAgeWhenItReconnectsBeforeItsEviction` and `TestPriorAgeOrdersSessions`. `TestPlayerThatStatesNoAgeStaysTheOlderDevice` is an expected failure.

## Why no fix is possible

This section covers only a player that states no age. Device A plays, B joins, A's session ends, and an offer arrives with A's token and address. If A has reconnected, the limit must stop it.
If the user has closed A and opened the same link on a third device behind the same NAT, it must stop B. A stock player draws new ICE credentials and a new certificate for each offer, so the two histories have the same requests.
