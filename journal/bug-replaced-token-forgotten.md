# One reconnection erased the replaced tokens

**Found by** a model that tested hosts.

**Symptom.** B replaced A and reconnected once. A's supervisor restarted it within the minute, and B exited with 410.

**Cause.** B's `DELETE` ended the record, and an ended record listed no tokens.

**Fix.** The list and its age pass to every later generation. A waiting host that takes over is only a substitute, so the host that replaced it takes the show back when it reconnects.

**Cost.** None.

**Tests.** `TestReplacedTokenWaitsForOneMinuteAcrossReconnections` and `TestLeaderTakesTheShowBackFromAWaitingHost`.

**Open.** In the random faults of two models that tested hosts, a host was replaced just after all relays had restarted. It restarted 4 s later, and its successor got 410. By reading, `addReplacedTokens` needs a live record. The case has not been isolated.
