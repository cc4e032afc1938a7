# With an expired token, a browser player never reported an end by absence

**Found by** a model that tested the browser clients.

**Symptom.** The page said "Host is away" without end.

**Cause.** A session outlasts its token, but the gateway's state endpoint answered 401.

**Fix.** If that request fails, the player asks `GET {Location}/state`. The gateway has the session's relay check the token, with an empty playback report, which older relays understand too.

**Cost.** One new endpoint, and for such a player one more request and one relay call about every 25 s while it has no media.

**Test.** `TestPlayerAsksForTheShowStateAfterItsTokenHasExpired`.
