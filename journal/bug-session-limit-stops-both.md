# The session limit stopped both devices when the older browser reconnected

**Found by** a model that tested the browser player. It was a regression of [the browser's stated age](bug-browser-session-age.md).

**Symptom.** Under a limit of 1, a phone joined beside a browser, which then reconnected once or twice. About 25 s later both were stopped for good.

**Cause.** Both play until 15 s after a reconnection, which can use up the subject's excess media. The rule against excess ignores stated ages, and evicted the phone. The rule by age evicted the browser.
An evicted session still counted for 3 s, so each removed the other, in either order.

**Fix.** A session whose latest report was answered with an eviction counts against no other.

**Still open.** If the excess is used up first, the phone stops and the browser plays on, as in 0.3.0. Ranking by stated age in that rule too was rejected: the newer session may be the browser's own silent predecessor,
which would then stop a user's only device. Waiting for that to show would break the bound on excess media. A report that marks the SDK's sessions, which are never predecessors, would solve it for a phone.

**Cost.** None.

**Test.** `TestReconnectionsOfTheOlderDeviceStopOneDevice` fails without the fix, and has the wrong device as an expected failure.
