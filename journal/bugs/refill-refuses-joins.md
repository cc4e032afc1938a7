# Relays refused valid joins while they refilled erased stores

- **Found by** a model that tested the fixes of the replicated logs. With 400,000 revocations and three erased stores, joins waited for up to 5.4 s.
- **Cause.** A relay [renews no lease](lease-before-backlog.md) while a store has more pages for it. A store that is being refilled always has more, although they hold the relay's own entries.
- **Fix.** Only the pages of a store that has caught up, or that started with a complete log, withhold the lease.
- **Cost.** A relay that has missed entries does not wait for a store with a damaged log. It still waits for the relays and gateways that it asks.
- **Test.** `TestRefillOfAnErasedStoreInterruptsNoAdmission` in `internal/cluster/replicated`. It failed without the fix.
