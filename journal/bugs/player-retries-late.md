# The browser player repeated two kinds of request too late

**Found by** a model that tested the browser player.

**Symptom.** A player that joined just after a relay's crash reported no show state. After a long outage of the app's token endpoint, a player could wait about as long again.

**Cause.** A failed state query waited for the next regular one, 12 to 37 s later. The token function's timeout doubled without limit.

**Fix.** While no state is known, a failed query is repeated after 1 s, and each failure doubles that. The token timeout stops at 20 s. The result of a slower call still serves a later attempt.

**Cost.** Up to five more queries from a joiner of a show without media.

**Tests.** `TestJoinerRepeatsAFailedStateQuerySoon` and `TestTokenTimeoutStaysBoundedInALongOutage`.
