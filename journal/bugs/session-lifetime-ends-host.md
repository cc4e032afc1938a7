# `relay.session_lifetime` disconnected hosts

**Found by** a model that tested the gateway.

**Symptom.** ffmpeg was closed with `session_expired`, and did not reconnect.

**Cause.** A host's session got a viewer's expiry.

**Fix.** It gets none. A revocation or the show's end still closes it.

**Cost.** None.

**Test.** `TestSessionLifetimeDoesNotEndAHost`.
