# Entries did not leave a region whose peers were down

- **Found by** a model that tested storage and replication.
- **Symptom.** With its two `peers` stopped, a region confirmed an end and a revocation. 40 s later the other region still served both.
- **Cause.** Entries crossed regions only when the other region's stores polled those peers.
- **Fix.** Each poll's response has the peer's digest. Once a second, the caller pushes its new entries to a peer whose digest differs. A peer pushes to its own stores, and exchanges entries with the other regions' peers as a store does.
  So an entry crosses if any store or peer of one region reaches a peer of the other, also through a third region. Nothing is queued: the log is the queue.
- **Limit.** With all peers of both regions down, and no third region, no node knows an address in the other region. The entry crosses when one returns. `TestEntryCrossesWhileAllPeersOfBothRegionsAreDown` shows that as an expected failure.
  Stores could learn other relays' addresses from the peers' answers, and follow one while all peers fail. That has not been tried.
- **Cost.** A new call, `push`, which older nodes never get. Each peer holds a poll to the other regions' peers.
- **Test.** `TestEntryReachesEveryRegionThatAPathConnects` in `internal/cluster/replicated`.
