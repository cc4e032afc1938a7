# A host never left an origin that only it could not reach

**Found by** a model that tested hosts.

**Symptom.** All 10 reconnections in 40 s went to the same relay. A failure of only the uplink was noticed after 12 s.

**Cause.** The choice of origin is deterministic, and `Publish` sent no `avoid`. It also took the origin's keepalives for feedback.

**Fix.** The offer avoids the last three failed relays, and the gateway tries them in turn. The browser's `Publisher`, which avoided one, does the same. Only transport-cc feedback answers media. While keepalives arrive, five separate sends must be
unanswered, so that a host of 1 frame a second survives a lost packet. A poll that comes late extends the deadline, because the feedback may be unread.

**Cost.** A host whose UDP flow fails now changes its relay too.

**Tests.** `TestHostLeavesEachOriginThatDoesNotReceiveIt`, `TestBrowserPublisherTriesEachOriginInTurn` and `TestSilenceDetector`.

## After four ICE timeouts in a browser

A model that tested the `Publisher` cut its media for 16 to 20 s, and then left only its own relay unreachable. All 3 hosts still retried that relay 55 s later.
The fifth ICE timeout exceeded the 8 s for a connection, whose expiry records no failure. The ICE timeout is now at most 7.5 s, which is also the cost. `TestBrowserPublisherChangesItsOriginAfterItsFifthTimeout` fails without that.

A browser [noticed a one-way failure late](browser-uplink-failure.md) too.

## The fix abandoned working TCP sessions

The same model ran `liverelay publish` over TCP, with an RTT of 600 ms and loss. A lost segment blocks all later media, so feedback stopped for over 1 s, and the host reconnected.
On TCP, keepalives now excuse that for 5 s. The cost is that a one-way failure there can take as long to notice. `TestKeepalivesOnTCPExcuseMissingFeedback` is the test.

| Frozen seconds of 60, four hosts each | 0.3.0 | Before | After |
|---|---|---|---|
| 2% loss | 0 to 6 | 8 to 17 | 0 to 6 |
| 5% loss | 1 to 9 | 29 to 35 | 7 to 12 |
