# A host never left an origin that only it could not reach

**Found by** a model that tested hosts.

**Symptom.** All 10 reconnections in 40 s went to the same relay. A failure of only the uplink was noticed after 12 s.

**Cause.** The choice of origin is deterministic, and `Publish` sent no `avoid`. It also took the origin's keepalives for feedback.

**Fix.** The offer avoids the last three failed relays, and the gateway tries them in turn. The browser's `Publisher`, which avoided one, does the same. Only transport-cc feedback answers media. While keepalives arrive, five separate sends must be
unanswered, so that a host of 1 frame a second survives a lost packet. A poll that comes late extends the deadline, because the feedback may be unread.

**Cost.** A host whose UDP flow fails now changes its relay too.

**Tests.** `TestHostLeavesEachOriginThatDoesNotReceiveIt`, `TestBrowserPublisherTriesEachOriginInTurn` and `TestSilenceDetector`.
