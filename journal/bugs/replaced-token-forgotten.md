# One reconnection erased the replaced tokens

**Found by** a model that tested hosts.

**Symptom.** B replaced A and reconnected once. A's supervisor restarted it within the minute, and B exited with 410.

**Cause.** B's `DELETE` ended the record, and an ended record listed no tokens.

**Fix.** The list and its age pass to every later generation. A waiting host that takes over is only a substitute, so the host that replaced it takes the show back when it reconnects.

**Cost.** None.

**Tests.** `TestReplacedTokenWaitsForOneMinuteAcrossReconnections` and `TestLeaderTakesTheShowBackFromAWaitingHost`.

## A successor that never saw the record

**Found by** two models that tested hosts under random faults. A host was replaced just after all relays had restarted. It restarted 4 s later, and its successor got 410.

**Cause.** The successor's origin had no live record, and so no token to list.

**Fix.** The relay that refuses or stops the earlier host adds its token to the successor's record, and announces that. Of two copies of one generation, the later addition wins. Relays of a440b97 ignore it.

**Test.** `TestTokenThatWasReplacedWithoutItsRecordWaits`, which fails without the fix.
