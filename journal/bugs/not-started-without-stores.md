# An ended show was `not_started` while the stores did not answer

**Found by** a model that checked a record of requests.

**Symptom.** After a restart of all relays, `/audience` said `not_started` for an ended show: in 20 of 20 queries with three stores killed, and in 7 of 20 with two paused.

**Cause.** A failed lookup at the stores counted as one without a record. So did the empty answer of a store that had not copied the show log yet.

**Fix.** Without a store's answer, the backend gets `unknown`. Players still get `not_started`, and wait. A store that is not ready answers 503 instead of no records, so the caller asks the next.

**Cost.** While no ready store answers, a show that has had no host is `unknown` too. In its first 30 s, a relay waits for a ready store, not for any, before it tells viewers `not_started`.

**Limit.** One ready store's empty answer is trusted. By reading, it is wrong if that store is behind the others, or if only their files have the show and no majority answers.

**Tests.** `TestStateThatOnlyTheStoresKnowIsUnknownWithoutTheirAnswer` and `TestStoreThatIsNotReadyDoesNotDenyAShow`. Both fail without the fix.
