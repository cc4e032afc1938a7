# Without a store quorum, one wrong clock misdated a revocation

**Found by** a model that checked a record of requests against the promises.

**Symptom.** Two stores were down, and a gateway restarted with a clock an hour ahead. An end and a revocation got 503, and then blocked the next show and the next login.

**Cause.** Without the stores' clocks, a node dated entries with its own. The one live store kept and spread them.

**Fix.** A revocation, an end or a cue waits for the clocks of two stores, for up to 2 s. Otherwise it gets 503, and nothing is written.

**Cost.** Such a revocation no longer takes effect through the one live store. That applies after a node's restart, or 10 minutes into the outage.

**Test.** `TestWrongClockMisdatesNoRevocationWithoutAStoreQuorum` failed without the fix.
