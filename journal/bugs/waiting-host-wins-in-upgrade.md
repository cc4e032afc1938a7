# A waiting host took the show during an upgrade from 0.3.0

**Found by** a model that tested the fixes of the hosts' order.

**Symptom.** On a440b97, a second host had replaced the first, and an encoder with the first one's token waited. During a rolling upgrade, that encoder took the show in 20 of 20 shows, and the leader got 410 in 10.

**Cause.** Gateways of 0.3.0 give no reconnect value, and OBS sends none. So after a drain both hosts were new, the token's minute had passed, and the later offer won. A leader that had replaced its own earlier connection also counted as replaced, and then the first of the two to take over won.

**Fix.** A draining relay restarts the minute while such a host waits there, and the tokens in a record of 0.3.0 count as just replaced. A waiting host that takes over from such a record is a substitute. A new connection with the leader's token takes over from a substitute with another token.
The leader then kept 10 of 10 shows through the upgrade. In two, the other host played for under 0.3 s.

**Cost.** A replaced token can wait for more than a minute: until a minute after such a drain, or after the host has left an origin of 0.3.0. A new token still takes over at once.
If both hosts move between two relays of 0.3.0, no new code takes part, so the upgrade steps still say to stop replaced encoders. After a relay's crash, an encoder without a reconnect value that has waited for over a minute is a new host, as documented.

**Tests.** `TestWaitingHostStillWaitsAfterAnUpgradeOfItsRelay`, `TestWaitingHostStillWaitsAfterItsRelaysDrain` and `TestLeaderThatHasReplacedItsOwnConnectionPrecedesAWaitingHost`. All fail without the fix.

**Open.** A model that tested this fix switched back to a replaced token after 68 s, at a new relay, while the origin ran 0.3.0. That host waited in 3 of 3 shows, although 0.3.0 lets it take over.
The new relay gets the same record and the same offer from an encoder that has waited at another relay of 0.3.0 until that relay's upgrade. With the record's real age the switch works, but `TestWaitingHostStillWaitsAfterAnUpgradeOfItsRelay` fails.
A leader that is stopped is worse than a host that waits, so the fix stays. `TestReplacedTokenTakesOverFromAnOriginOfVersion030AfterAMinute` is an expected failure.
