# The floor of a relay's CPU cost

## Problem
Four goals against 0.3.1 are missed: the viewers per core of [one show](bundles.md) and of [a marketplace](show-cost.md), [joins](join-cost.md) per core, and the cost of [a resume](resume-cost.md).
This entry measures what is left, under the condition that viewers get no longer pauses, no more bytes and no later frames. [`experiments/cost`](../experiments/cost/README.md) has the method.

## Results
6bc2e65c against 909628e on an idle 32-vCPU AMD EPYC (Zen 3), with `--gro` and seeds 5101 to 5103. All runs were valid. Steal time was under 0.8% in the first two, and up to 3.2% in the third.

| | 0.3.1 | Now | Ratio | Goal |
|---|---|---|---|---|
| One show, µs per viewer-second | 504, 479, 524 | 380, 348, 387 | **1.33, 1.38, 1.35** times the viewers | 1.6 |
| Marketplace, viewers per core | 610, 626, 576 | 877, 897, 824 | **1.44, 1.43, 1.43** | 2 |
| Joins a second | 2,448, 2,500, 2,512 | 3,199, 3,235, 3,119 | **1.31, 1.29, 1.24** | 1.5 |
| A resume, µs | 1,178, 1,041, 1,207 | 937, 975, 1,084 | **0.80, 0.94, 0.90** | 0.65 |
| The survivors' CPU-seconds in the 4 s from that crash | 2.15, 1.94, 2.25 | 1.65, 1.57, 1.78 | 0.77, 0.81, 0.79 | |
| One show's egress | 1.079, 1.077, 1.077 | 1.046, 1.044, 1.043 | | 1.05 |
| Its live delay p50, ms | 864, 859, 879 | 898, 892, 913 | | 50 more at most |
| Its impaired seconds, % | 0.08, 0.05, 0.05 | 0.06, 0.06, 0.06 | | No more |

The new relay served nearly all of the 3,200 joins offered, at 0.98, 0.94 and 0.99 cores, so that row is a lower bound. By CPU time, its ratios are 1.33, 1.38 and 1.25.
The third marketplace run missed an advisory limit: 5.9% reconnected when the backbone degraded, against 5.

## What stands in the way
`perf` samples on the same type of machine, one run each at 12 to 44% steal time, so trust the shares more than the times. The build had all of the last changes but the third.
A second set of profiles is discarded: a fault of the script put its four loads on the same cores.

| µs | A viewer-second of one show | The same in a marketplace, with origins | A join | A resume |
|---|---|---|---|---|
| The kernel's copying of bytes | 50 | 52 | 18 | 31 |
| Its work for each send | 72 | 108 | 53 | 149 |
| Loopback's delivery, in place of a driver | 50 | 96 | 44 | 107 |
| Its receives | 15 | 106 | 27 | 74 |
| AES-GCM | 79 | 119 | 32 | 11 |
| X25519 and signatures | 0 | 10 | 88 | 84 |
| **The floor: those rows** | **266, 60%** | **491, 36%** | **262, 56%** | **456, 43%** |
| Pacing, parity and prefetching | 99 | 168 | 48 | 186 |
| Feedback | 24 | 33 | 5 | 4 |
| The rest of handshakes, checks and tickets | 5 | 31 | 100 | 109 |
| Timers and maintenance | 18 | 63 | 17 | 53 |
| Wake-ups and interrupts | 13 | 165 | 5 | 114 |
| Allocation and collection | 3 | 107 | 18 | 48 |
| Links, caches and ingest | 4 | 215 | 1 | 7 |
| Gossip, stores and RPC | 10 | 83 | 2 | 92 |
| Other, with huge pages | 3 | 23 | 7 | -19 |
| **Total** | **446** | **1,380** | **465** | **1,050** |
| The median ratio above, if only the floor remained | 2.3 | 4.0 | 2.3 | 0.39 |
| By how much all other rows must fall for the goal | 39% | 44% | 32% | 49% |

So the floor forbids no goal. But in the first three columns, no function outside it has over 2.5% of the total, and the options below add up to under a tenth.
The floor itself falls only with fewer sends, which viewers [pay for](bundles.md#what-a-pause-costs), [also in a resume](resume-cost.md#fewer-sends). A resume's column is a difference of two windows, and its rows vary by 50 µs between runs.

## The last changes
None changes a byte that a viewer gets. Each figure is a median of three or more alternating runs.

| Change | Benchmark | Before | After |
|---|---|---|---|
| AVX2 seals a packet in one call, without padded copies | `SealForManyViewersWithAVX2` on the EPYC, ns | 295 | 260 |
| Karatsuba's three products instead of four | The same | 260 | 259 |
| AES alternates with the hash | The same, in a later set of runs | 251 | 215 |
| A key's powers come from one assembly loop | `SealOnce` with the first change, on the EPYC and on the Xeon with AVX-512 | 526; 774 | 263; 523 |
| A bundle's parity in whole vectors | `BundleParity` on the EPYC | 2,652 | 2,273 |
| SRTP keys are derived without allocation | Not timed alone. The allocations were 1.5 µs of a join. | | |

In real relays side by side, all but the third changed a steady viewer's cost by 0, 0 and -9%, the joins per second by +2, 0 and +2%, and the marketplace's cost by -4% in one run.
Steal time was 3 to 37%, so that is within the noise.

## Tried or sized, and not taken
| Option | Result |
|---|---|
| A profile-guided build | Steady -1, -3 and +3%, joins per second 0, +2 and +1%, and the marketplace -4% in one run. It takes 5 CPU-minutes more for each build. |
| AES alternates with the hash in the AVX-512 code too | 165 and 169 ns without and with it, over 8 rounds |
| X25519 keys from `edwards25519`'s fixed-base table, without IFMA | 22 µs, against 23 for circl and 26 for a lane of AVX2, on the Xeon |
| One call seals a whole run of shards | At most 2%: `WriteRTP` with the send queue takes 36 ns more than the cipher alone. Not built. |
| No poll for a frame that the sender will hold anyway | 13 to 14% of a steady viewer's polls send nothing, and 7 of a join's 16. At 2 µs each, that is at most 1.3 and 2.5%. Not built: a shard would need to know which track a frame has. |
| No IPv4 identification, through `IP_PMTUDISC_PROBE` | At most 1.4%. The kernel would stop fragmenting for a WHEP viewer behind a small MTU. Not built. |
| Access checks only after a change of the revocations | At most 1.2%. Each check also renews what a node knows of the issuer's clock. Not built. |

Profiles of 54 processes in a run on 128 machines showed nothing that grows with the fleet beyond 1%, which is the choice of a viewer's alternates.

## Bundles and padded batches
Both put several frames into one send, so we tried to remove the older one: [an overloaded relay's padded batches](deep-overload.md). They now serve only the viewers who get no bundles:
SDKs of 0.3.1, shows with a short deadline, shared queues, and everyone once the relay suspends video. Both hold frames through one `batchEndTime`.

The real runs are `brownout.toml` cut to one relay with 400 viewers and 30% of its CPU time for 25 s, on the Xeon, with seeds 1 to 3. Seed 1 had 16 to 83% steal time, and the others under 1%.
The simulation is `TestFleetKeepsTheSoundWith30PercentOfItsCPU`, 32 runs each, whose limit is 6 s.

| | Real: impaired, % | Damaged sound, s/min | Simulated damage: median (range) |
|---|---|---|---|
| **Both** | 89, 73, 64 | 2.9, 1.4, 0.5 | 2.4 (1.1 to 4.2) |
| No padding | 74, 81, 75 | 0.4, 3.3, 0.8 | Not run: it does not model GSO's equal sizes |
| No padding, and bundles during a suspension too | 56, 59, 72 | 2.0, 1.2, 1.1 | 3.5 (2.3 to 5.8) |

Both stay. Bundles alone are no worse for the picture, but audio inside a bundle waits behind late video, which damaged half as much sound again in the simulation. They also give an SDK of 0.3.1 nothing.
One design needs a bundle that can leave with its audio first, and SDKs that all accept it.

## Wrong guesses
- We took the carry-less multiplier for the limit of AES-GCM on Zen 3. A quarter fewer products changed nothing, because four chains of AES waited for their own latency.
- A resume seemed to have fallen to 0.7 times on the Xeon. The survivors' first collapse into huge pages, 260 to 330 µs per resume, had fallen into the 4 s that the figure subtracts.
