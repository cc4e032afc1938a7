# An exception in onStateChange ended a browser client's retries

**Found by** a model that read the browser clients.

**Symptom.** The state stayed `connecting` or `recovering`, without another attempt.

**Cause.** The handler ran inside the retry loop's `catch`, so its exception left the loop.

**Fix.** The client logs the exception and continues. **Cost.** None.

**Test.** `TestPlayerRetriesAfterAnExceptionInItsStateHandler`.
