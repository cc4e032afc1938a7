# A host's own outage moved it to its standby's relay

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** With two relays, an outage of 1.5 s left the host and its standby on one relay for the rest of the show.

**Cause.** A host cannot tell its own outage from its origin's, and avoids the origin after either. The gateway preferred a shared relay to an avoided one.

**Fix.** After one failed session, the gateway tries the avoided relay before it shares one. After two, it shares as before.

**Cost.** With two relays, a host that really cannot reach its origin needs one more handshake of 4 s, while the standby plays. An outage of only UDP that outlasts this handshake can still end at the standby's relay.

**Test.** `TestHostRetriesItsRelayBeforeItSharesTheStandbys`.
`TestHostRetriesItsRelayAfterALongOutage` shows the longer outage as an expected failure.

**Failed attempt.** Once the host had played at the standby's relay for 10 s, that relay closed a standby of `liverelay publish` or `liverelay ingest`, so that the gateway gave it another. Models that tested this lost a working standby in two ways. One of 0.2.0 with an expired token exited with 401. One that found no gateway left the show without video for 16 s after its host died. A relay cannot know whether a standby will reach a gateway, so the attempt was undone.

**Not built.** The standby could open its new session before it closes the old one.

## Why no fix is possible

This holds for a standby that does not reconnect, such as ffmpeg. WHIP cannot move it, and an offer does not say whether a stock encoder reconnects.
In one history the host can never reach its own relay again, so after some number of failures the gateway must offer the standby's. In the other, the host's own outage ends just after that many failures.
The gateway gets the same offers in both, and so gives the same relay. Only closing the playing host could then separate the two.
