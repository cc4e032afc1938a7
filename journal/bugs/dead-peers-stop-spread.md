# Entries did not leave a region whose peers were down

- **Found by** a model that tested storage and replication.
- **Symptom.** With its two `peers` stopped, a region confirmed an end and a revocation. 40 s later the other region still served both.
- **Cause.** Entries crossed regions only when the other region's stores polled those peers.
- **Fix.** Each poll's response has the peer's digest. Once a second, the caller pushes its new entries to a peer whose digest differs. A peer pushes to its own stores, and exchanges entries with the other regions' peers as a store does.
  So an entry crosses if any store or peer of one region reaches a peer of the other, also through a third region. Nothing is queued: the log is the queue.
- **Second fix.** With all peers of both regions down, no node knew an address in the other region. Now each store asks a peer for its region's relays every 5 s, and keeps the list on disk.
  While all of a region's peers fail, the store uses one of those relays as a peer. The lists are local files, because a replicated one would be a third log that every node polls.
- **Cost.** Two new calls, `push` and `relays`. A peer of a440b97 lists no relays. Each peer holds a poll to the other regions' peers, and a relay that has stood in for one does so until it restarts.
  A store makes up to 4 more calls a second for each log and unreachable region. The admin API still calls only `peers`, so a cue gets 202 meanwhile.
- **Tests.** `TestEntryReachesEveryRegionThatAPathConnects` and `TestEntryCrossesWhileAllPeersOfBothRegionsAreDown` in `internal/cluster/replicated`. All five cases of the second failed without the second fix.
