# A host's own outage moved it to its standby's relay

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** With two relays, an outage of 1.5 s left the host and its standby on one relay for the rest of the show.

**Cause.** A host cannot tell its own outage from its origin's, and avoids the origin after either. The gateway preferred a shared relay to an avoided one.

**Fix.** After one failed session, the gateway tries the avoided relay before it shares one. After two, it shares as before.
An outage of only UDP can outlast that handshake. So once the host has played at the standby's relay for 10 s, that relay closes the standby, and the gateway gives it another. It does so only for `liverelay publish` and `liverelay ingest`, which it knows by their SDP, and only while the token is valid: a model that tested this saw a standby of 0.2.0 exit with 401.

**Cost.** With two relays, a host that really cannot reach its origin needs one more handshake of 4 s, while the standby plays. The show has no standby while that reconnects.

**Tests.** `TestHostRetriesItsRelayBeforeItSharesTheStandbys` and `TestStandbyLeavesTheRelayThatItsHostHasMovedTo`.
`TestHostRetriesItsRelayAfterALongOutage` shows the host's move as an expected failure.

## Why no fix is possible

This holds for a standby that does not reconnect, such as ffmpeg. WHIP cannot move it, and an offer does not say whether a stock encoder reconnects.
In one history the host can never reach its own relay again, so after some number of failures the gateway must offer the standby's. In the other, the host's own outage ends just after that many failures.
The gateway gets the same offers in both, and so gives the same relay. Only closing the playing host could then separate the two.
