# The session limit stopped the newer of two devices that joined in one second

- **Found by** a model that tested the operator's tools.
- **Symptom.** With a limit of 1 and 0.3 s between the joins, the newer device was stopped in 9 of 20 pairs. a440b97 does that too.
- **Cause.** Tickets and reports have a session's expiry in whole seconds, and the random session ID decided a tie.
- **Fix.** The ID's first byte is the fraction of that second, so older relays also order new sessions correctly. The older device was then stopped in 10 of 10 pairs.
- **Cost.** The prefix that identifies a session has 56 random bits instead of 64. The order is exact only to 4 ms, and to the difference between two relays' clocks.
- **Test.** `TestSessionIDsOfOneSecondAreOrderedByAge` failed without the fix.
