# New and restarted relays reported shows as not started

**Found by** a model that tested the backend API, and one that tested the operator's tools.

**Symptom.** Ended shows became `not_started`. So did live shows of other regions for up to 5 s, and their viewers waited as long.

**Cause.** Nobody handed a record to a new replica, and two empty answers ended a lookup.

**Fix.** For 8 s after a change of topology, each directory sends its records to the new replicas. An empty lookup also asks the next three ranks, the other regions, and the stores' show log. The seeded simulation found that the log is needed, after a restart of all relays.

**Cost.** More gossip after a change of topology, in shares of about 200 records per 100 ms. Gateways without webhooks now also write the events, so each holds a copy of the show log and calls each store once a second. A backend whose webhooks are first configured gets the last day's events.

**Tests.** `TestRecordsSurviveNewAndRestartedRelays` and `TestEndedShowOutlastsARestartOfAllRelaysWithoutWebhooks`.
The latter has two versions: viewers see an end by absence in virtual time, and `/audience` shows an operator's end on real processes.

## Without a gateway

**Cause.** Only gateways write the show log, so it lacked a start or an end that none had seen.

**Fix.** An origin also announces its records to its region's stores. They keep them for an hour, and answer from them where the log is behind. Events from origins would have competed with those that a later gateway derives.

**Cost.** One call from each origin to each store, every 5 s and at each change.

**Test.** `TestEndedShowOutlastsARestartOfAllRelaysWithoutGateways`, which fails without the fix.

**An early end.** A model that tested this fix got `show.ended` after 48 s for a generation that only the stores knew. A store's record has just expired, and the gateway dated the absence one record lifetime earlier.
It now uses the record's own time of absence, as relays do. `TestGenerationThatOnlyAStoreKnowsEndsAfterAFullAbsence` fails without that.

## After the stores restart too

**Cause.** The stores kept those records only in memory.

**Fix.** Each store saves them in `shows/origins.v1.json.gz`. A file can be stale, so in its first hour a store asks all stores for each show that it has had no announcement of. It takes the newest record if a majority answers, and otherwise none.

**Cost.** In that hour, three more calls for such a lookup, which take 20 ms longer beside one silent store, and 150 ms beside two. At most one write a second, and fewer for a large file. A crash loses the changes since the last write.

**Tests.** `TestEndedShowOutlastsARestartOfAllRelaysAndStoresWithoutGateways`, which fails without the fix, `TestStaleFileOfTheOnlyRunningStoreEndsNoLiveShow` and `TestRecordFileSurvivesACrashUnlessDamagedOrExpired`.
