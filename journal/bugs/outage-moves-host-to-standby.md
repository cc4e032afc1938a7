# A host's own outage moved it to its standby's relay

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** With two relays, an outage of 1.5 s left the host and its standby on one relay for the rest of the show.

**Cause.** A host cannot tell its own outage from its origin's, and avoids the origin after either. The gateway preferred a shared relay to an avoided one.

**Fix.** After one failed session, the gateway tries the avoided relay before it shares one. After two, it shares as before.

**Cost.** With two relays, a host that really cannot reach its origin needs one more handshake of 4 s, while the standby plays.

**Test.** `TestHostRetriesItsRelayBeforeItSharesTheStandbys`.

## A longer outage

An outage of only UDP that outlasted this handshake still ended at the standby's relay.

**Fix.** The gateway marks an answer that may share a relay. When such a relay's first datagram arrives after two or more failures, `liverelay publish` and `liverelay ingest` know that their network works. They drop that session before it has media, once for each outage, and try their own relay again.

**Cost.** One response header. A host that really cannot reach its own relay needs 4 s more, while the standby plays.

**Test.** `TestHostReturnsToItsRelayAfterALongOutage`, which fails without the fix.

**Open.** The browser's `Publisher` does not do this. When it did, a host that could not reach its own relay returned after 25 to 35 s instead of 4 to 12, and one without a standby 1 to 3 s later, so that was undone. `TestHostRetriesItsRelayAfterALongOutage` shows the gateway's answer to it as an expected failure.

**Failed attempt.** Once the host had played at the standby's relay for 10 s, that relay closed a standby of `liverelay publish` or `liverelay ingest`, so that the gateway gave it another. Models that tested this lost a working standby in two ways. One of 0.2.0 with an expired token exited with 401. One that found no gateway left the show without video for 16 s after its host died. A relay cannot know whether a standby will reach a gateway, so the attempt was undone.
