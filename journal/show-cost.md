# The CPU cost of a show

[cost-floor](cost-floor.md) has the latest figures against 0.3.1, and their profile. Those below are of their time.

## Problem
At scale `shows1000` of `scenarios/cost.toml`, a 2 Mbit/s show costs about 5 ms of CPU time a second at its origin, and 4 ms at a relay that
pulls it. The origin's profile had 13% in `mallocgc`, of which 10% was `growslice` in `frameAssembler`, and 5% in forwarding host datagrams to
another shard. The pulling relay had 32% in scheduler wake-ups, with one goroutine and socket per upstream.

## Allocations per video frame
`go test ./internal/transport/udpio ./internal/webrtc/rtpmedia -run '^$' -bench 'DeliverFrame|IngestFrame'`, three alternating runs on three cores of a busy
AMD EPYC virtual machine:

| Step | Allocations | Bytes | µs |
|---|---|---|---|
| 7 packets to another shard, cloned | 7 | 8,960 | 6.3, 7.3, 4.9 |
| The same, in pooled buffers (kept) | 0 | 0 | 1.9, 2.2, 1.8 |
| Assembly and feedback, 1,000 hosts (unchanged) | 10 | 9,990 | 11.0, 10.2, 11.2 |

A `Conn` returns the buffers to the pool at its next read, which is when socket buffers are reused too. That adds no delay. ICE-TCP uses the same pool.

## In a running origin
Scale `shows100` with 250 viewers and an 8 s warm-up, three alternating runs on the same cores:

| | Cloned | Pooled |
|---|---|---|
| Allocated in the run, GB | 1.74, 1.80, 1.76 | 1.37, 1.37, 1.36 |
| `mallocgc`, % of CPU time | 9.9, 10.4, 10.4 | 7.0, 7.2, 9.1 |
| `forwardDatagram`, % | 3.0, 4.3, 4.0 | 1.5, 2.5, 2.5 |
| CPU time in 12 s, s | 4.05, 5.58, 5.99 | 5.28, 4.03, 5.29 |

The profile suggests a gain of about 2%, which is below the noise of the total. `shows1000` was not repeated.

## A wrong guess
`growslice` looked like a buffer that regrows for each frame. The assembler already reuses its buffer. The call is `bytes.Clone`, which makes the
one copy that the cache retains. Recycling it would need reference counts on frames, which the cache and all shards share.

## What remains
None of these was built.

| Cost | Share in those runs | What would remove it |
|---|---|---|
| pion's transport-cc and RTCP encoders: 8 of the 10 allocations | 2–5% of the origin | An encoder of our own, tested against a browser's rate control |
| `GetChunks` copies each frame once more | 3–6% of either relay | Chunks that refer to the frame's data |
| The origin's scheduler | 14–25% | In part, a host's session on the shard that receives its packets |
| The pulling relay's scheduler | 7–16% | Upstreams that share a socket and a goroutine. A minimum wake interval is simpler, but adds latency at each hop. |
| Send and receive system calls | 24–33% of the origin | |

Upstreams have since moved to one socket and goroutine: see [relay-links.md](relay-links.md).

## Twice the viewers per core in a marketplace
The goal was twice 909628e's viewers per core on `marketplace.toml` with `--gro`, together with the bundles of the send path. **It is missed.**

| `marketplace.toml` at `cores8`, seeds 4201 to 4203 | 909628e | Now |
|---|---|---|
| Viewers per core | 618, 670, 691 | 855, 926, 923: **1.38, 1.38 and 1.34 times** |
| First frame p99, ms | 430, 464, 443 | 441, 459, 462 |
| Impaired seconds, % | 0.75, 1.11, 1.10 | 0.63, 0.91, 0.74 |
| Live delay p50, ms | 895, 900, 902 | 928, 936, 939 |

Both builds ran at the same time on 8 cores each of an AMD EPYC virtual machine, with 0.1 to 1.3% steal time, and all runs passed. `cores32` was not run.
WHEP viewers cost 0.91 to 1.08 times as much as with 909628e there, in six pairs of 11 s that include the move to huge pages. In one longer pair each on the machine below, they cost 0.91 times as much,
and shows with a deadline 0.92 times as much as before these changes.

### Method
The rest is from an Intel Xeon virtual machine at 2.8 GHz, on which the gain was larger, with `CGO_ENABLED=0`. The same build varied by 10% between runs, so each pair ran side by side on the same four cores, with two relays,
two origins, 18 shows and 235 viewers each. Such pairs differ by up to 2% by chance. Figures are µs per viewer-second of relays and origins, over 24 to 26 s. All builds have the bundles.

### Each change alone
| Change | Without | With | Kept |
|---|---|---|---|
| The heap on huge pages | 1,541 | 1,402 | Yes |
| The code on huge pages too | 1,510 | 1,460 | Yes |
| A lag without additional CPU time restores no processors, at 15% [stolen time](stolen-time.md) | 1,364 | 1,249 | Yes. Without stolen time it rarely applies. |
| The same at 25% | 1,358 | 1,233 | First frame p50 and p99: 79 and 405 ms became 78 and 396 |
| An eviction reads a summary instead of the old frame, and a parent tests one counter for new frames | 1,447 | 1,494 | Yes, with the [release of copies](cache-memory.md#small-shows). In profiles, `Append` fell from 37 to 20 µs, and the origins' links and cache from 103 to 37, huge pages included. |
| A timer wheel skips its empty slots | 1,486 | 1,493 | Yes. In a profile of 80 nearly idle relays, `Advance` fell from 2.0 to 0.6% of their time. |
| Half the heap headroom for frames | 1,539 | 1,522 | Yes, for its memory. Collections rose from 0.15 to 0.45 a second. |
| A link holds audio until the show's next video frame, for at most 35 ms | 1,458; 1,380 | 1,479; 1,356 | No |
| The same with 12 relays, 12 shows and 24 viewers | 14,574; 13,815 | 14,361; 13,418 | No: 1.5 to 3% for up to 39 ms of audio delay |
| A wake grid of 32 ms instead of 16 | 1,433 | 1,323 | No. The generator's time differed by 4% in that pair too. It adds 16 to 20 ms of live delay, and the bundles take 40 of the 50 allowed. |

**Huge pages.** A relay wakes about 300 times a second, and each time runs long code paths once over state that other processes have displaced. In a virtual machine each TLB miss walks two page tables.
Where the kernel's setting is `madvise`, a relay above 5% of a core now calls `MADV_COLLAPSE` on its code and its resident heap. `MADV_HUGEPAGE` would let any page fault wait for compaction.
A collapse took about 5 ms here, in which a thread that touches the range waits, so collapses take at most a twentieth of the time. That costs about 2.5 ms per MiB once, and 6 MiB of shared code become resident.

### What stands in the way
`perf` samples of 14 s of the scenario at `cores8` before its fault: 5 relays, 2 origins, 40 shows and 600 viewers. One run each, in µs per viewer-second.

| | 909628e | Now |
|---|---|---|
| The kernel's sends and their delivery | 285 | 201 |
| The kernel's receives | 112 | 88 |
| AES-GCM | 138 | 115 |
| Viewers: pacing, chunks, prefetching and feedback | 309 | 209 |
| Handshakes and checks | 58 | 43 |
| Links and caches | 303 | 117 |
| Ingest | 78 | 57 |
| Allocation and collection | 174 | 104 |
| Wake-ups, interrupts, timers and maintenance | 239 | 170 |
| Gossip, stores and RPC | 121 | 68 |
| Other, including collapses | 21 | 28 |
| **Total** | **1,837** | **1,198** |

Twice the viewers would be 918. The first three rows, 404, are the floor. No other row is above 18%, and no line of the links or the ingest above 2% of the total.

- **A fixed cost for each process.** A relay without a show takes 1.25% of a core, one with two viewers 2.2%, and an origin with one show 3.5%. For seven processes that is 300 µs at 600 viewers. It consists of
  the wake grid, and of the pings and keepalives that set how fast faults are detected.
- **Small shows are already concentrated.** Passes name a show's primary in regions of any size. The relays pulled 93 copies, where about 80 are needed.
  An earlier estimate of 22 to 41% came from removing three of the five relays. Filling one relay before the next would gain a part of that, and let one crash hit every viewer of a region.
- **Pooled frames** would save at most the 104 µs. Senders keep a frame until it is acknowledged, so a pool needs reference counts on all shards, and one error would send one show's bytes to another's viewers.
- **Fewer packets on a link save little,** as the held audio showed. So a child still acknowledges every 50 ms, which also gives the congestion detector its samples. The child's polls are under 1% of the time.

### Wrong guesses
- The first profiles came from a build with cgo, in which the timer slack fails. That doubled the wake-ups, and looked like a regression of 10%.
- I expected the links' cost to follow their sends. It follows the wake-ups and the frames.

## A second attempt
**It gained 3% of the relays' CPU time, and the goal stays missed.** The machine is the Xeon. The pairs have two relays, one origin, 18 shows and 240 viewers each, and share four cores.

### The profile
The scenario at `cores8` without its fault, 20 s, before these changes: 5 relays, an origin, 40 shows and 584 viewers. One run, in µs per viewer-second. Other work shared its cores, so its figures exceed those of the table above.

| | Relays | Origin |
|---|---|---|
| The shards' polls, with encryption and the sends of a full buffer | 380 | 90 |
| The shards' datagrams: feedback, checks and hosts' RTP | 87 | 84 |
| The rest of a step, with handshakes | 60 | 7 |
| The last send of each step | 89 | 17 |
| The shards' reads and waits | 79 | 42 |
| The links to parents, with their reads, decryption, allocation and caches | 146 | |
| The scheduler and the monitor thread | 82 | 12 |
| Marking for garbage collection | 35 | 11 |
| Collapses, which are 6 from the 45th second on | 21 | |
| The feeds' tick | 12 | 7 |
| Gossip, stores, RPC and all else | 116 | 23 |
| **Total** | **1,107** | **293** |

By their own time, AES-GCM takes 114, the kernel's zeroing of pages 40 and `memmove` 33. No other function exceeds 20, which is 1.4%. Twice 909628e needs 23% less on the Xeon, and 32% on the EPYC.

### Each change alone
A counter in `ReadBatch` showed why the three shards of a relay with 120 viewers step: 186 times a second on the long grid, 55 to 100 for first keyframes and shallow buffers, 55 for STUN,
43 to poll the urgent socket, and 110 for frames that the links had received just after a shard's step.

| Change | Without | With | Kept |
|---|---|---|---|
| With one processor, a shard yields to the links of its tick | 522 and 450 steps a second; 961 µs | 412 and 368; 942 µs | Yes. Another pair, on full cores, had 1,358 and 1,354. |
| The urgent socket is polled after six reads instead of two | 455 and 351 steps a second; 1,038 µs | 419 and 327; 1,036 µs | Yes, for the steps. A handshake also waits less. |
| A bundle prefetches 1 KiB of each frame, and a frame has 192 bytes instead of 200, so that one cache line has its main fields | Encryption, pacing and prefetching: 293 µs | 275 µs | Yes. The totals were equal: 1,111 µs. |
| **All three,** the relays in three pairs | 1,187; 1,127; 1,178 | 1,133; 1,099; 1,143 | First frame p99: 405, 387 and 388 ms became 388, 386 and 385. Delay p50: 937, 948 and 933 became 936, 933 and 933. |
| One shard instead of three, with the prefetch | 1,092 | 1,051 | No: a herd needs the cores. That bounds shared timers and sockets at about 3%. |

The origin took 394, 397 and 462 µs without those three, and 459, 393 and 451 with them. It has two levels with either build.
I suspected shards with a link but no host, whose timers are off the long grid. With all hosts on one shard, it took 379, 441 and 401 µs, and with all timers on the long grid 384, 406 and 395.
The totals were equal, so that was not kept.

### What stands in the way
Each of these was sized from the profile, and not built.

| Option | Estimate | Why not |
|---|---|---|
| No gossip, store links or RPC at all | 6%, and their wake-ups | Their largest part, sending gossip, is 0.6%. Their intervals set how fast faults are detected. |
| Half as many collections | 2% | 16 MiB more headroom in both processes is 1.1 MiB per small show, and 0.4 are left. |
| Frames from slabs, or without zeroing | 2% | The first write misses the CPU's caches either way. A stalled show would also keep slabs that it shares with others. |
| Links that send every 64 ms or more, as bundles do | 3% | A link already sends all shows together, once for each tick. 13 ms of live delay are left. |
| Transport-cc every 100 ms, from an encoder of our own | 1.5% | A host's rate control would react later. |
| Fewer hops | 2% | The relays pulled about 96 copies where 80 to 86 are needed. Relays spend 0.4% on their children, so nearly all copies come from the origin. |

Together they are 16%. The rest is cache misses: a relay runs for a tenth of the time, and reads each show's and viewer's state once in 16 to 160 ms.
So the ratio depends on the viewers per process, of which this scenario has 120.

## A relay without a show
Each serving relay counted every origin's live routes by a scan of the table, every 10 s. The table now keeps those counts.

Three relays without a show, in two regions with thin shows, over 30 s. Both sizes ran at the same time on the EPYC machine, three times. Figures are each run's median relay.

| Shows | Share of a core, % | Gossip and RPC sent, bytes/s | Peak resident, MiB |
|---|---|---|---|
| 200 | 1.16, 1.15, 1.06 | 2,510, 2,533, 2,538 | 47, 48, 47 |
| 4,000 | 1.39, 1.26, 1.27 | 2,519, 2,520, 2,515 | 54, 53, 52 |

That is 20, 10 and 20% more CPU time. But the smaller run had 4 cores and so 4 shards on each relay. The larger had 12 cores and 6 shards, beside 4,000 publishers and their origins.

**The routes are not the cause.** On the Xeon, three deployments with 200 publishers ran at the same time on the same four cores, and the origins of two published further routes without media. One run of 28 s, with each idle relay:

| Routes | Share of a core, % | Peak resident, MiB |
|---|---|---|
| 200 | 1.32, 1.51, 1.53 | 53 to 54 |
| 4,000 | 1.50, 1.57, 1.62 | 56 to 63 |
| 40,000 | 1.40, 1.46 | 133, 154 |

The medians differ by +4 and -5%, which is less than the relays of one deployment do. Which of the other differences caused the 20% is not known. One cost does follow the shows: a link, with a packet a second each way,
to each origin of another region that has 32 of them.
