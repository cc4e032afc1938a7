# The session limit stopped both devices when the older browser reconnected

**Found by** a model that tested the browser player. It was a regression of [the browser's stated age](browser-session-age.md).

**Symptom.** Under a limit of 1, a phone joined beside a browser, which then reconnected once or twice. About 25 s later both were stopped for good.

**Cause.** Both play until 15 s after a reconnection, which can use up the subject's excess media. The rule against excess ignores stated ages, and evicted the phone. The rule by age evicted the browser.
An evicted session still counted for 3 s, so each removed the other, in either order.

**Fix.** All rules rank sessions in one order, by stated age. An earlier session may be the browser's own silent predecessor, so it counts against the browser only after both have been reported
for 15 s. If such sessions exceed twice the limit for 3 s, the browser gets a retry-after.

**Failed attempt.** Not counting an evicted session stopped one device, but often the phone.

**Cost.** With false ages, a subject without excess media keeps twice the limit for 17 s in place of 5 s, and more sessions for 7 s in place of 5 s.

**Tests.** `TestReconnectionsOfTheOlderDeviceStopOneDevice` fails without the fix. `TestLatePriorAgeStopsNoSecondDevice`, `TestTwoSilentPredecessorsDoNotEvictTheOnlyDevice` and `TestFalsePriorAgesKeepAtMostTwoSessions` cover the retry-after.
