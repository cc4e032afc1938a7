# One lost DNS query delayed the SDK's first frame by 6 s

- **Found by** a model that tested the clients.
- **Symptom.** With a DNS name as the only entry, a lost query or a network change during the lookup delayed the first frame to 6.2 to 6.5 s.
- **Cause.** The SDK started no lookup while one was pending, and the resolver repeats a query only after 5 s.
- **Fix.** An unanswered lookup gets a concurrent one at 0.4, 0.8, 1.6 and 3.2 s, as does that of a NAT64. Each has its own `net.Resolver`, because one resolver would merge them. A network change cancels the pending lookups. The first frame now takes 0.5 to 0.6 s.
- **Cost.** Up to five times the queries while DNS is slow or down. Viewers of one process no longer share a lookup.
- **Test.** `TestLostDNSQueryDoesNotDelayTheJoinUntilItsTimeout`.
