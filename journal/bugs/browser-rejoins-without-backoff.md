# A browser rejoined ten times a second while each session closed at once

**Found by** a model that read the player's code.

**Symptom.** When a `DELETE` made the relay close each new session, Chromium connected again every 100 to 135 ms, with a full handshake each time.

**Cause.** The backoff covered only attempts that did not connect. Each connection reset it.

**Fix.** A session that closes or becomes silent within 2 s counts as a failed attempt, for the player and the publisher. The first is replaced at once,
and further ones in a row after 0.2 to 2 s, with jitter. A network change or a drain still moves at once.

**Cost.** After several such sessions, a recovery starts up to 3 s later.

**Test.** `TestPlayerBacksOffWhileEachSessionClosesAtOnce`.
