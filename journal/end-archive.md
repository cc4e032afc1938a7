# Millions of ends

## Problem

An end is a revocation of 30 days. At commit 909628e each took 1.2 kB on every node, and shared a limit of 1,000,000 with the bans. With a full
list, a relay held 1.2 GB, and both ends and bans got 429. A marketplace with 100,000 ends a day gets there in 10 days. The goal was 100 MB for
3,000,000 ends, with the clock rules of [revocation-clocks](revocation-clocks.md) unchanged.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Keep an end only as long as its tokens | No node knows the expiry of a token that it has not seen. |
| Keep ends in the registry | An end must work without a majority, and a join must not wait for a lookup. |
| A Bloom filter | A false positive refuses a valid show, and the filter has no times. |
| A packed table inside `replicated.Log`, with unchanged formats | The file and a new relay's copy stay at 150 bytes of JSON per end: 450 MB. |
| One segment per shard of the hashes | One search per check, but each compaction changes and sends all 48 MB. |
| **One segment per shard and day of expiry** | |

A segment is an ordinary entry whose versions merge by union, so replication, recovery and the lease needed no new rule. Only pages had to learn
that an entry can be large. Stores make segments once 10,000 ends are older than 5 minutes, so a small deployment never has one. Members only drop
the ends that a segment has.

A record has 9 bytes of the hash, and the shard gives 6 more bits. With 7 bytes the archive would be a quarter smaller, but a seller who picks show
names could then end one of 20,000 other shows after about 2^48 hashes. The request's time keeps its milliseconds, because a host's reconnection compares it.
An end with exempt seconds, or from a440b97, fits no record, and stays an entry.

## Results

On three shared cores of a 2.8 GHz Xeon, with 3,000,000 ends over 30 days. One run each.

| | |
|---|---|
| Entries, heap, file | 2,560, 52 MB, 64 MB |
| A relay's resident memory | 145 to 156 MB, against 37 MB with an empty list. The peak of a new relay's first copy was 219 MB. |
| A relay's restart until it is ready | 1.9 s |
| Three stores, a new relay and a new gateway until all are ready | 15 s |
| A ban and an end | 0.2 s together, as with an empty list |

The heap met the goal, but resident memory missed it by a tenth, because the garbage collector lets the heap double. The records have no pointers, so a collection
does not scan them, and they need no headroom. Relays and gateways now lower `GOGC` by the archive's share of the heap. In `TestEndsBenchmark`, a relay then has 128 to 130 MB
after a minute, against 52 MB without ends. The peaks remain: 248 MB in a first copy, and 167 MB in a restart. Memory outside the heap was the other option. It was not built, because
a segment's bytes are shared with pages in transit, and nothing says when the last of them has gone.

**A wrong guess:** a search of all days would take about 2 µs. It took 33 µs for a show that the CPU's cache did not have, and a relay checks each
session twice a second. A table of the latest 16,384 results now precedes it, and a whole check of one of 1,000 shows takes 4.8 µs.

## The cost of a write

Each end cost every relay a call, an fsync and three polls. We considered leaving ends to the polls, which run once a second anyway. That would break
the promise that no relay admits a token after the call has returned. A node now combines the writes of each 200 ms, and delays none after a pause.

CPU time in ms/s, with 8 relays as processes, in three alternating runs of 8 s each:

| | No ends | 1 end/s | 50 ends/s | Each of those 50 |
|---|---|---|---|---|
| A relay of 909628e | 12 to 14 | 13 to 15 | 80 to 89 | 1.3 to 1.5 ms |
| A relay now | 15 to 19 | 16 to 19 | 25 to 27 | 0.17 to 0.21 ms |
| A store of 909628e | 26 to 30 | 25 to 29 | 273 to 304 | 4.9 to 5.5 ms |
| A store now, which is also a voter | 34 to 44 | 35 to 43 | 101 to 107 | 1.3 to 1.4 ms |

A lone end still costs each relay about 1 ms. By extrapolation that is 1.5 CPU-seconds at 1,500 relays, or 0.1% of a core each at 100,000 ends a day.

## Reaching the registry

The entry has the show's name and the operator's reason. The node that stores it tells the registry at once, and each voter's store does so again,
so the webhook follows although that node dies during an outage of the majority. An archived end has neither name nor reason. So if all voters'
stores restart during such an outage, and 10,000 ends have been archived meanwhile, the show ends with the reason `host_absent` instead.
