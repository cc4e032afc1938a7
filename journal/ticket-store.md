# Ticket store: log, batching and recovery

## Problem

A resume waits for one quorum call, and a relay crash sends 6,000 at once. The goals are 100,000 durable redemptions/s, a herd of 6,000 within 100 ms with a replica dead, and catch-up of 400,000 sessions within 5 s. An fsync takes about 1 ms, so anything that syncs per call stops at 1,000/s.

All figures are from a shared 8-core AMD EPYC VM that was busy with other work, with the client and all three replicas in one process on 2 cores, over loopback TLS. Trust the CPU times more than the wall times.

## Storage: own log or Pebble

Every field of a record only rises, so records merge by maximum, in any order and any number of times. That removes most of what a storage engine is for:

- Replay, catch-up from a peer and compaction are one operation, a merge.
- Compaction needs no snapshot. It starts a segment, copies 128 KiB of the table into it per tick between ordinary commits, and removes the old segments when the copy is durable.
- Catch-up needs no consistent cut. Each page only has to be read after the peer has recorded the new incarnation.
- A corrupt block is an old disk, which recovery must handle anyway.

| CPU per call; 800,000 calls on 400,000 keys, fsync every 1,000, alternating | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Table and own log: lookup, update, write and expiry | 1.79 µs | 1.69 µs | 1.61 µs |
| Pebble v2.1.7 with default options: writes only | 4.72 µs | 5.03 µs | 4.84 µs |

Pebble would meet the goal too. The deciding reason was the simulation: Pebble runs its own goroutines, so a seed would not replay exactly. The Pebble row was a throwaway loop of `Set` and `Commit(Sync)`, not a store.

The table is 1,024 maps, so that expiry, compaction and catch-up hold the lock for a few buckets at a time.

## Batching on the wire

Group commit is on in both rows. Only `maxBatchSize` differs. Each run is 400,000 issues and 800,000 redemptions.

| | CPU seconds, 3 alternating runs | Redemptions/s |
|---|---|---|
| One call per message | 12.7, 12.8, 13.5 | 134,000 to 155,000 |
| Up to 1,024 calls per message | 6.5, 5.9, 6.7 | 280,000 to 342,000 |

A redemption never waits for a batch: it takes along whatever queued while the client's goroutine was waking. Only issues wait, for 10 ms.

## Results

| | Goal | First run | At a load average of 30 |
|---|---|---|---|
| Redemptions/s | 100,000 | 438,000 | 280,000 to 342,000 |
| One redemption, median | | 0.9 ms | 1.0 ms |
| Herd of 6,000, all healthy, worst | | 17 ms | 44 ms |
| Herd, one replica stopped, worst | 100 ms | 14 ms | 43 ms |
| Herd, one replica at 500 ms per fsync, worst | 100 ms | 17 ms | 49 ms |
| Catch-up of 400,000 sessions | 5 s | 0.43 s | 0.50 s |

One redemption costs about one fsync, which is the floor. The client's state machine takes 224 ns per redemption and allocates nothing. A resume's X25519 takes about 115 µs, so the store is not where a herd's time goes, and tuning stopped here.

## What the three recovery rules leave open

- **Choosing an incarnation** takes a round of its own: ask both peers, add one, then merge. A number from the replica's own disk repeats after an erase, and the simulation then finds a double redemption.
- **A delayed request from an aborted start** can leave a peer with a higher incarnation than the running one, and the two would never agree again. Replicas poll each other every 100 ms, and one that is superseded recovers again.
- **Who draws the generation.** The first design named the lowest-numbered replica. If replicas 1 and 2 are erased, replica 0 is voting and runs no merge. So the lowest-numbered *empty* replica draws. Generations are ordered (time, then 32 random bits), and the others adopt the highest.
- **An erased disk must stay empty until its merge is durable.** Otherwise a second erase looks like the only one. The generation is the last block of the commit that ends recovery.
- **An unconfirmed grant must stay unconfirmed.** A redemption also issues the next window, so a retry would confirm itself. The verdict is kept with the claim.

## A used epoch must stay used

Records first expired with their tickets. Each ticket was single-use, but a client that held an old connection until the record was dropped could get a new ticket for a used epoch, against P4.

| Option | Result |
|---|---|
| Retain every record for the session's 12 hours | 216 million records at 5,000 joins/s. Rejected. |
| Refuse to vote without a record | Loses the quorum whenever one replica missed an issue and another is down. Rejected. |
| A refresh presents its previous expiry, and is refused at or below the watermark | Leaves every viewer without tickets after a long outage. It is also unsafe: a refresh on replicas B and C can outlive a redemption on A and B, and once A drops its record, A and C grant the epoch again. Rejected without building it. |
| Retain only *redeemed* records until the session expires, and compare the watermark with the session's expiry | Kept. All tickets of a session carry the same expiry, so either the record or the watermark refuses them, whatever the clocks do. Issues stay unconditional, and no format changes. |

The cost is one record per resumed session for 12 hours. If 400,000 viewers resumed at 3% a minute, each time in another session, that would be 8.6 million. Above 4 million the oldest are therefore dropped, which raises the watermark. In that example, sessions older than 5.6 hours recover by a full handshake, and new sessions still get tickets.

The loss of two disks had the same gap: an old connection could get a ticket of the new generation for a used epoch. A session ID now keeps the generation of its first tickets, and the connection [gets a new ID](session-simulation.md#100000-seeds).

The simulation's model had the exception built in. It now allows one redemption per epoch without conditions.

## Cost of having no leader

Rule 1 needs both peers. A replica that restarts while another is dead stays out, so the region has no quorum although two processes run. A design that trusts its disk would continue, and would redeem twice if that disk were old. Here the price is full handshakes.

## Test-only options

SIGKILL leaves the page cache intact, so it does not test fsync. `LoseUnsyncedWrites` holds writes in the process until the sync. The history file is decoded from the request and reply bytes, so it shows what the replica said and not what it believed.
