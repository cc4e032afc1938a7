# After all relays restarted, a waiting host stopped the real one

**Found by** a model that tested the fixes of hosts and ingest.

**Symptom.** Both hosts reconnected. The one whose token had been replaced played, and the other got 410, in 8 of 8 shows.

**Cause.** The waiting host's offer was the later one, and only the relays' memory said that it had to wait.

**Fix.** At a host's first offer, the gateway asks the directory whether its token has just been replaced, and puts the answer into the reconnect value. Such a host is a substitute at a relay without the record.
A lookup without an answer counts as a replaced token, so that such a host stops no leader. Of two such hosts, the earlier one plays.

**Cost.** One lookup within the region for each new host, of at most 1 s.

**Tests.** `TestHostsKeepTheirOrderWithoutTheRecord`, `TestHostsKeepTheirOrderWithoutTheRecordOrALookup` and `TestReplacedTokenStillWaitsAfterAllRelaysRestart`.
`TestHostsKeepTheirOrderAfterBothLookupsTimeOut` loses both lookups.

## After a failed lookup

**Cause.** If the leader's own lookup had failed, an earlier host that had missed its replacement took the show back. Without any lookup's result, the later offer won.

**Fix.** [The stores hold each origin's record](new-relays-forget-shows.md#without-a-gateway), with the order of its hosts. A relay that finds no record of a host who reconnects asks them first.

**Cost.** Up to 400 ms for such a host while stores are silent.

**Tests.** `TestReplacedHostStopsNoLeaderWhoseLookupTimedOut` and `TestStoresKeepTheOrderOfHostsWithoutAnyLookupResult`. Both fail without the fix.

The stores also [save these records](new-relays-forget-shows.md#after-the-stores-restart-too). `TestHostsKeepTheirOrderAfterAllRelaysAndStoresRestart` fails without that.

**Open.** Both cases remain if no store answers, if only one that has restarted does, or if all have missed the change of host. `TestHostsKeepTheirOrderWithoutAnyLookupResult` has no stores, and is expected to fail.

## Why no fix is possible

This holds while no node that has seen the order answers. In one history, host A offers, and host B replaces it without A's learning of that. In the other, A offers, and B waits because A has just replaced its token.
If B's lookup has no result, both histories give the same reconnect values, and the new relays get the same offers. The first history needs B to play, and the second A.
