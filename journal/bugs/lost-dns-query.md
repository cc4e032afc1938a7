# One lost DNS query delayed the SDK's first frame by 6 s

- **Found by** a model that tested the clients.
- **Symptom.** With a DNS name as the only entry, a lost query or a network change during the lookup delayed the first frame to 6.2 to 6.5 s.
- **Cause.** The SDK started no lookup while one was pending, and the resolver repeats a query only after 5 s.
- **Fix.** An unanswered lookup of the first name gets a concurrent one at 0.4, 0.8, 1.6 and 3.2 s, as does that of a NAT64. Each has its own `net.Resolver`, because one resolver would merge them. A network change starts new lookups beside the pending ones. The first frame now takes 0.5 to 0.6 s.
- **Failed attempt.** Repeating every name filled a 24 kbit/s uplink: with ten regions, a model that tested the SDK measured a first frame after 2.9 s instead of 1.7 s. Cancelling lookups at a network change cost 0.3 s if the network was the same.
- **Cost.** Up to five times the queries for one name while DNS is slow or down. Viewers of one process no longer share a lookup.
- **Tests.** `TestLostDNSQueryDoesNotDelayTheJoinUntilItsTimeout` and `TestSlowLookupsOutlastANetworkChangeAndOnlyOneIsRepeated`.

## Only the first name was repeated

- **Symptom.** If the first entry was down, a lost query for another name still cost 6 s.
- **Fix.** Every name uses those four times, but waits 1 s for each earlier name that is unanswered, and at most 2 s. So the first second still repeats one name at a time.
- **Cost.** Every name that is unanswered after 3.2 s gets one more lookup. A name that follows two unanswered ones waits that long.
- **Tests.** `TestLostDNSQueryForAnyNameIsRepeated` and `TestLostDNSQueriesForAllNamesAreRepeatedGradually`.

| First frame with ten names, median of three runs on real processes | Before | After |
|---|---|---|
| The first entry is down, and the second name's first query is lost | 6.57 s | 0.58 s |
| The first entry is down, and every name's first query is lost | 6.97 s | 0.98 s |
| A 24 kbit/s uplink without loss | 0.67 s | 0.67 s |
