# A host with a round trip over 1 s reconnected without end

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** At a round trip of 1.1 s, `publish` dropped each session just before its first feedback. Viewers got 200 of 750 frames.

**Cause.** Since [keepalives no longer count as answers](host-stays-at-unreachable-origin.md), the first feedback had 1 s, whatever the round trip.

**Fix.** The timeout grows by the preceding pause in sending, up to the time that the session's first datagram took.

**Cost.** An origin that fails at a session's start or during a pause is noticed up to a round trip later.

**Test.** `TestHostKeepsItsSessionWithALongRoundTrip`.
