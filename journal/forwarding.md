# Viewers per core

## Problem
The baseline served about 815 viewers per core in `steady`, against a roofline near 2,000.

## Each change alone
`steady` at `cores8`. Variants ran at the same time on 8 vCPUs each of one machine, so compare only within a row.

| Change | Without | With | Kept |
|---|---|---|---|
| UDP GSO (separate runs on one machine) | 487 | 935, 957 | Yes |
| AES-GCM with VAES | 853, 876 | 935, 957 | Yes |
| Two frames per send (without it, generator lag made both runs invalid) | 875, 904 | 935, 957 | Yes |
| Profile-guided build | 935, 957 | 946, 962 | No: 1%, for a rebuild of the standard library |
| A wake-up at most every 1, 2 or 4 ms, in blocking `nanosleep` and `ppoll` | 903 | 846, 914, 964 | No: `experiments/threadpoller` |
| A wake-up at most every 2 ms, through a one-shot epoll instance | 939, 934 | 1,077, 1,048 | Yes |
| The same with a raw `nanosleep`, at 2 ms and at 3 ms | 1,077, 1,048 | 1,099, 1,073; 1,126, 1,118 | No: it keeps a processor from other goroutines |
| One shard per 500 viewers instead of one per core, at 1,500 viewers and at 500 | 953; 611 | 1,019; 792 | As one per 250: see crash-herd.md |

Moderation, VAES and the other changes up to then moved first frame p50 from 176 to 177 ms, and live delay p95 by 3 ms.

## Cache misses and wake-ups
At about 1,000 viewers per core, a `perf` profile had no hot function in the relay, but a dozen small ones near 1%: each was the first
to touch another part of a viewer's state. The table has `cost.toml` at `viewers1500`, four variants at a time on 8 vCPUs each, with the
vCPUs rotated between rounds. A cell has one figure per round.

| Change | Without | With | Kept |
|---|---|---|---|
| No poll for a frame that a batch holds back | 1,186, 1,104, 1,143 | 1,182, 1,123, 1,159 | Yes, though 1% is within the noise |
| Prefetch a session's state one poll ahead | 1,182, 1,123, 1,159 | 1,561, 1,220, 1,211 | Yes: 6%. In the first round the generator was faster too |
| The same for 500 WHEP viewers | 725 | 808 | |
| A wake-up every 5 ms instead of 2 | 1,561, 1,220, 1,211 | 1,404, 1,277, 1,284 | As 6 ms while nobody joins: see [wake-interval](wake-interval.md) |
| 10 ms instead of 6 | 1,161, 1,234, 1,288, 1,242 | 1,195, 1,271, 1,268, 1,275 | No: 2% |
| A raw `nanosleep` at 6 ms | The same | 1,156, 1,238, 1,212, 1,293 | No |
| A send buffer of 80 kB instead of 256 | The same | 1,213, 1,274, 1,246, 1,298 | No: 2%, and it splits a client's sends |
| Three frames per send, in bursts of up to 24 packets | 1,403, 1,417, 1,414, 1,410 | 1,436, 1,467, 1,490, 1,417 | No: 3%, for 33 ms of the buffer that hides a crash |
| Feedback every 500 ms instead of 250 | The same | 1,448, 1,493, 1,415, 1,438 | No: 3%, and an old relay would stop 250 ms later |
| `IP_PMTUDISC_PROBE`, which skips the shared IP ID counter | The same | 1,430, 1,387, 1,472, 1,408 | No: 1%, and a path with a small MTU would get nothing |

The runs with 1,104 and 1,161 had generator lag. Reading the kernel's MTU check for the last row found a defect: one viewer with a
small path MTU turned GSO off for its whole shard, or on newer kernels lost its segmented sends.

A session lists its addresses after each poll, while they are in the cache. Prefetching by following the pointers would have taken a
stage per level. The longer wake interval looked free in these runs, whose mean freeze did not move. It was not: see its entry.

## Wrong guesses
- Blocking system calls looked like the cheapest wait, and the CPU profile agreed. `top -H` did not: the runtime's monitor thread,
  which profiles omit, took a tenth of a core to reclaim processors from those calls.
- The shard rule was in the relay for most of these runs and had no effect, because the configuration filled in its own default first.

## The remaining distance
A system-wide `perf record -e cpu-clock -g` of the same load at 1,422 viewers per core, 7,635 samples in the viewers' relay. Hardware
events with `-p` had charged 5% to context switches, which fell to 1% with this method.

| Share | Work |
|---|---|
| 19% | Segmenting GSO sends |
| 17% | Delivering the segments to the viewers' sockets |
| 6% | Freeing the buffers that those sockets return |
| 20% | The rest of `sendmmsg`: copying, routing and headers |
| 6% | Encryption |
| 11% | Waiting, waking and the Go scheduler |
| 9% | Frame selection, pacing, packet records and timers |
| 6% | Receiving and handling about 7 reports per viewer-second |
| 5% | Prefetching, which is the remaining cache and TLB misses |
| 1% | The upstream link, gossip and the store client |

That is 3.0 µs per packet at 235 packets per viewer-second. The roofline assumes 208, without equal-sized chunks, repairs and parity.

| µs per viewer-second | Relay | Roofline, a socket per viewer | Roofline, one socket on another core |
|---|---|---|---|
| Sending | 436 | 401 | 313 |
| Encryption | 45 | 89 | 84 |
| Everything else | 222 | | |
| Viewers per core | 1,422 | 2,042 | 2,525 |

So the whole distance to the first roofline is the work that it leaves out. The distance to the second also has 13% more packets, and a send
that costs a quarter more per packet, probably because the generator evicts the kernel's buffers from the shared cache.

The first three rows, 42%, do not exist on a network card with segmentation offload. io_uring and AF_XDP were no cheaper: see
[send-path](send-path.md). Not built: datagrams above 1,232 bytes where the path allows them, which would save about a tenth of the packets
but needs a second chunk layout; and huge pages, which can save at most part of the 5%.

## Relays with 267 viewers and audio
Seven relays with 286 viewers each on 8 vCPUs, with UDP_GRO on the viewers ([generator-speed](generator-speed.md) has the method). One run each.

| Machine | Variant | Viewers per core |
|---|---|---|
| A | Eight shards, the default for a capacity of 2,000 | 942 |
| A | One shard | 1,150 |
| A | `GOMAXPROCS=1`, which also gives one shard | 1,342, 1,334 |
| B | `GOMAXPROCS=1` | 1,855, 1,937 |
| B | The same with the new links between relays, and no read deadline while busy | 1,833 |
| B | The same, sleeping on a timerfd (kept) | 2,031 |
| B | That build with eight shards | 1,212 |

Sending and encrypting take 326 µs per viewer-second on A, so the roofline there is about 3,050. Audio already shares the video's sends. The
gap is wake-ups: eight shards of 36 viewers each wake for nearly every report, and the runtime wakes a second thread for each.
With a capacity of 1,500 in `steady`, the timerfd gave 1,441 against 1,414, and three shards instead of six 1,528.

Not built: one goroutine that steps all lightly loaded shards. It could gain the 22% of one shard, but adds up to a wake interval to each
join, and saves CPU time only on a machine that is nearly idle. Relays that share a machine get the whole gain from a CPU limit.

In `steady`, 71% of a relay's time is `sendmmsg`, and with WHEP 59%. A gain of a quarter would have to remove two thirds of
everything else, encryption included, or send fewer packets. Longer batches would come too near to the SDK's silence timeout of 150 ms.

| Viewers per core at `cores8`, three rounds side by side, without GRO | b3634df | 2343f11, with the timerfd and an 80 kB send buffer |
|---|---|---|
| `steady`, 1,500 SDK viewers | 1,271 (21 ms of generator lag), 1,245, 1,312 | 1,224, 1,215, 1,275 |
| 500 WHEP viewers | 742, 723, 747 | 771, 728, 772 |

SDK viewers cost 3% more than in the release. The same packets leave in 7.5% more sends, counted with the warm-up. They already did
before the new congestion controller and the changes above. The cause is not found.

## Regaining the speed of 0.1.0
With the new playback and rate control, `steady.toml` served 1,215 to 1,275 viewers per core, against 1,245 to 1,312 for 0.1.0. We did not find the
cause, and made two other savings:

- Frames are batched up to an RTT of 150 ms instead of 80, for which the longer buffer has room. Simulated sends fall from 24.9 to 23.9 a second.
- A shard is for 375 viewers instead of 250. Halving the shards had gained 6%, but 500 per shard once failed ([crash-herd](crash-herd.md)).

Together they gave 1,409, 1,305 and 1,309, alternating with 1,264, 1,297 and 1,224.
