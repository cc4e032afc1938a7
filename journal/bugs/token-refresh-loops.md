# `RefreshToken` loops multiplied, and continued during a pause

**Found by** a model that tested the viewer SDK. After three network changes and three pauses, the app's backend got 7 calls a second, also
while the viewer was paused.

**Cause.** Each join that met the expired token started a goroutine, which ended only with a token or with `Run`.

**Fix.** The viewer's loop schedules the calls: one at a time, and only while the present engine waits for a token. A pause or a network
change cancels the running call. The extra loops had hidden calls that hang, so a call now has a timeout of 10 s, which doubles each time.

**Cost.** A callback that needs over 10 s is canceled at least once.

**Test.** `TestTokenRefreshRunsOnceAndNotDuringAPause`.
