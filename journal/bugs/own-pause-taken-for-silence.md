# A viewer took its own pause for a silent relay

**Found by** the fault tests of `e2e/cascade_test.go`, with the test process stopped for 0.6 s at intervals. One viewer resumed at once, without a missing frame.

**Cause.** If a pause begins between a read and the next `Poll`, that poll sees a silence while the relay's datagrams wait in the socket. From a pause of 550 ms,
the buffer is short enough for a speculative resume. A simulation showed that; the one real case was not traced.

**Fix.** After a poll that is 50 ms late, a silence counts only in the next poll, 1 ms later.

**Cost.** A real silence is detected 1 ms later after such a pause, or one poll later by a viewer that always polls late.

**Test.** `TestPollBeforeUnreadInputStartsNoResume`. With both fixes, the three fault tests passed 18 of 18 runs under those stops.
