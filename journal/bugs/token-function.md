# One failure of the token function ended a browser player's recovery

**Found by** a model that tested the app integrations.

**Symptom.** After one unanswered token request, the player stayed in `recovering`. With the documented function, one 502 stopped it with a 401 that no server had sent.

**Cause.** The player awaited the function without a timeout, and took any text for a token. The example returned the text of error pages.

**Fix.** A call times out after 5 s, and each timeout in a row doubles the limit, so that a function that is always slow still works. A result that cannot be a bearer token is an error
that the player retries. That also repairs apps that copied the old example. The example checks `response.ok`. `Publisher` shares the code.

The timeout alone was not enough: Chromium's HTTP cache holds a second GET of the same URL for 20 s while the first is unanswered, so each retry timed out too.
A retry therefore also takes the late result of an earlier call, and the example sets `cache: "no-store"`.

**Cost.** A function that takes over 5 s is called twice. With the old example, the recovery from an unanswered request takes about 25 s.

**Test.** `TestPlayerRetriesItsTokenFunction`.
