# A host's own outage moved it to its standby's relay

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** With two relays, an outage of 1.5 s left the host and its standby on one relay for the rest of the show.

**Cause.** A host cannot tell its own outage from its origin's, and avoids the origin after either. The gateway preferred a shared relay to an avoided one.

**Fix.** After one failed session, the gateway tries the avoided relay before it shares one. After two, it shares as before.

**Cost.** With two relays, a host that really cannot reach its origin needs one more handshake of 4 s, while the standby plays. An outage of only UDP that outlasts this handshake can still end at the standby's relay.

**Test.** `TestHostRetriesItsRelayBeforeItSharesTheStandbys`.
`TestHostRetriesItsRelayAfterALongOutage` shows the longer outage as an expected failure.
