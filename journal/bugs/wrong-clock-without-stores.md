# Without a store quorum, one wrong clock misdated a revocation

**Found by** a model that checked a record of requests against the promises.

**Symptom.** Two stores were down, and a gateway restarted with a clock an hour ahead. An end and a revocation got 503, and then blocked the next show and the next login.

**Cause.** Without the stores' clocks, a node dated entries with its own. The one live store kept and spread them.

**Fix.** A revocation, an end or a cue waits for the clocks of two stores, for up to 2 s. Otherwise it gets 503, and nothing is written.

**Second fix.** A model that tested this paused the two stores instead. Their first answers bounded their clocks only to within the pause, so the fast node dated an end 2 s ahead.
A sample that is over 0.5 s wide now counts only if the node's own clock is within 0.5 s of it. We first accepted any sample after the 2 s, which still misdated 2 of 3 ends.

**Cost.** A node with a wrong clock answers 503 for as long as no poll has had a round trip below 0.5 s.
A revocation that gets this 503 no longer takes effect through the one live store. That applies after a node's restart, or 10 minutes into the outage.

**Test.** `TestWrongClockMisdatesNoRevocationWithoutAStoreQuorum` failed without the fix, and `TestFastNodeWaitsForANarrowClockSample` without the second.
