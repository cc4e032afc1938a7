# An offer that never connected evicted a subject's only player

**Found by** a model that tested the browser clients.

**Symptom.** The answer to an offer was lost in an outage of 1.2 s. The old session recovered, and stopped 9 s later with `session_limit`.

**Cause.** A WHEP session counted from its offer, for 15 s, which exceeds the limit's grace period of 8 s.

**Fix.** It counts from the end of its handshake, before which it gets no media.

**Cost.** None.

**Test.** `TestOfferThatNeverConnectsEvictsNoViewer`.
