# After all relays restarted, a waiting host stopped the real one

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** Both hosts reconnected. The one whose token had been replaced played, and the other got 410, in 8 of 8 shows.

**Cause.** The waiting host's offer was the later one, and only the relays' memory said that it had to wait.

**Fix.** At a host's first offer, the gateway asks the directory whether its token has just been replaced, and puts the answer into the reconnect value. Such a host is a substitute at a relay without the record.
A lookup without an answer counts as a replaced token, so that such a host stops no leader. Of two such hosts, the earlier one plays.

**Cost.** One lookup within the region for each new host, of at most 1 s. If a leader's own lookup has failed and all relays later restart, an earlier host that had missed its replacement can take the show back.

**Tests.** `TestHostsKeepTheirOrderWithoutTheRecord`, `TestHostsKeepTheirOrderWithoutTheRecordOrALookup` and `TestReplacedTokenStillWaitsAfterAllRelaysRestart`.
`TestHostsKeepTheirOrderAfterBothLookupsTimeOut` loses both lookups.

**Open.** Two tests are expected to fail. `TestReplacedHostStopsNoLeaderWhoseLookupTimedOut` shows the cost above. In `TestHostsKeepTheirOrderWithoutAnyLookupResult`, neither reconnect value has a lookup's result, so the later offer wins.
