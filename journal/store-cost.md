# The ticket store's distance to its rooflines

## Problem
The store exceeds its goals several times ([ticket-store](ticket-store.md)), but nothing showed how far it is from the hardware's limits.

Times are from a busy 8-core AMD EPYC virtual machine, with the client and three replicas in one process on two cores and one disk.
Ranges cover three alternating runs. Trust the shares more than the times.

```sh
go test ./internal/store -run '^$' -bench Roofline -cpu 1
go test ./internal/store -run '^$' -bench 'Store/(Throughput|Single|HerdDead|CatchUp)' -cpu 2   # -cpuprofile cpu.pprof
```

## Rooflines
| Resource alone | Median | Range |
|---|---|---|
| Append and fsync of one 32-byte record | 0.43 ms | 0.36–0.45 |
| Of 6,000 records | 0.65 ms | 0.63–0.68 |
| Of 400,000 records | 53 ms, or 240 MB/s | 49–54, and 18 in an earlier run |
| TLS over loopback, CPU time of both ends | 1.6 ns per byte | 1.1–1.7 |
| Update of a random record in an array of 1.2 million | 60 ns | 56–66 |
| Memory copy, which limits nothing below | 27 GB/s | 25–30 |

At each replica, a redemption is a call of 64 bytes, a result of 9, one update and 32 bytes of log.

| | Computation | Roofline | Measured |
|---|---|---|---|
| One redemption | One fsync | 0.43 ms | Median 0.53–0.67 ms |
| Redemptions/s | Disk: 240 MB/s over 3 × 32 bytes. Two cores at 3 × (73 × 1.6 + 60) ns would allow 3.8 million | 2.5 million | 408,000–461,000 |
| Herd of 6,000, one replica dead | 2 × 6,000 × 73 × 1.6 ns on two cores, then one fsync | 1.4 ms | Median 8.3–10.2 ms, worst 20–43 |
| Catch-up of 400,000 sessions | 2 peers × 400,000 × (32 × 1.6 + 60) ns on two cores, then one fsync | 0.10 s | 0.24 s |

## The remaining distance
One profile of 30 s each.

| Work | Throughput | Herd | Catch-up |
|---|---|---|---|
| CPU time | 4.5 µs a call | 14 ms | 300 ms |
| Table lookups, updates and growth | 51% | 25% | 40% |
| Reading the table into pages | 1% | | 15% |
| TLS and TCP | 12% | 16% | 19% |
| Allocation and garbage collection | 9% | 20% | 16% |
| The client's lock, clock and votes | 10% | 19% | |
| `write` and `fsync` | 7% | 8% | 4% |
| The replica's rules and encoding | 6% | 6% | 4% |
| The benchmark itself and the scheduler | 4% | 7% | 2% |

Only a single redemption is limited by fsync. The others are limited by CPU time, and mostly by the table: a lookup and update take about
760 ns where the array takes 60. A Go map reaches an entry through several dependent pointers, and three tables do not fit the cache.

## Each change alone
Five alternating runs.

| Change | Without | With | Kept |
|---|---|---|---|
| Size pages and log blocks before filling them: catch-up | 0.29–0.32 s, 363 MB allocated | 0.23–0.26 s, 165 MB | Yes; the tables above include it |
| Skip a merge that changes nothing: catch-up | 0.29–0.32 s | 0.27–0.32 s | No: within the noise |
| Reserve log space once per batch: redemptions/s | 340,000–463,000 | 399,000–464,000 | No: within the noise |
| Look up a whole batch first, to overlap cache misses: redemptions/s | 340,000–463,000 | 383,000–623,000 | No: four runs within the noise |

A flat hash table with prefetching could at most double the throughput. It was not built: it would replace a standard map in the code that
keeps tickets single-use, and a herd costs the store 14 ms of CPU time where its resumes cost the relays 650 ms ([join-cost](join-cost.md)).
