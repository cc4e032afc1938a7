# One lost DNS query delayed the SDK's first frame by 6 s

- **Found by** a model that tested the clients.
- **Symptom.** With a DNS name as the only entry, a lost query or a network change during the lookup delayed the first frame to 6.2 to 6.5 s.
- **Cause.** The SDK started no lookup while one was pending, and the resolver repeats a query only after 5 s.
- **Fix.** An unanswered lookup of the first name gets a concurrent one at 0.4, 0.8, 1.6 and 3.2 s, as does that of a NAT64. Each has its own `net.Resolver`, because one resolver would merge them. A network change starts new lookups beside the pending ones. The first frame now takes 0.5 to 0.6 s.
- **Failed attempt.** Repeating every name filled a 24 kbit/s uplink: with ten regions, a model that tested the SDK measured a first frame after 2.9 s instead of 1.7 s. Cancelling lookups at a network change cost 0.3 s if the network was the same.
- **Cost.** Up to five times the queries for one name while DNS is slow or down. Viewers of one process no longer share a lookup.
- **Tests.** `TestLostDNSQueryDoesNotDelayTheJoinUntilItsTimeout` and `TestSlowLookupsOutlastANetworkChangeAndOnlyOneIsRepeated`.

**Open.** Only the first name is repeated, so a lost query for another still costs 6.7 s if the first entry is down. Untried: repeating all names of the home region.
