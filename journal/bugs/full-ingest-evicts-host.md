# A full ingest server disconnected the playing host

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** A replaced encoder reconnected as a show's third connection. The server closed the newest host, and viewers got the oldest.

**Cause.** The server assumed that its latest connection is the one that waits at the origin. Only the origin knows.

**Fix.** A third connection gets the slot of a silent one, and is otherwise refused.

**Cost.** At a full server with two sending encoders of a show, a third is refused even with a new token.

**Test.** `TestFullServerKeepsTwoConnectionsOfAFeed`.
