# Bundles

[cost-floor](cost-floor.md) has the latest figures against 0.3.1, and their profile. Those below are of their time.

## Problem
At 909628e a steady viewer with audio cost 25 sends and 255 datagrams a second, and 1.06 times the stream's bytes. No part of its CPU time exceeded 16%, but most parts
grew with the sends, the polls or the frames. One GSO send needs datagrams of one size, and each frame's chunks have their own, so longer batches needed more padding.

## Options
| Option | Result |
|---|---|
| Longer batches of chunks, with padding | 16% less CPU time, and 1% more egress. Egress costs 250 times as much as the CPU time. |
| The same without padding | 38 sends a second |
| Bundles that all viewers of a show share | Not built. They need a copy of the stream for each datagram size, and make all viewers due at once. |
| **A bundle per viewer, read from the frames** | Chosen. Three quarters of the shards lie within one frame and are encrypted from it. Any datagram size and any boundary works. |

## Each change's own gain
Simulated: `sweep watch --show audio`, on the links of `showtime.toml`, including the seconds in which a joiner's buffer fills. Each row adds to the one before.

| | Sends/s | On cell_weak | Egress |
|---|---|---|---|
| Batches of two padded frames | 25.6 | 37.0 | 1.083 |
| Bundles with a pause of 128 ms, probes and large bursts | 14.5 | 26.9 | 1.045 |
| Look at the next frame before ending a bundle, halve the bursts of a backlog, and pause with a half-full buffer | 12.8 | 21.1 | 1.045 |
| A packet's wait behind its own burst is no queue delay | 12.6 | 19.9 | 1.044 |
| A pause of 160 ms | 11.1 | 19.6 | 1.044 |
| Long pauses only with a full buffer, and none beyond an RTT of 150 ms | 12.8 | 21.7 | 1.044 |
| 64 ms on those paths, a single burst overflows only with a run of losses, and polls on the wake grid | 10.9 | 19.1 | 1.044 |

Real processes: one relay on one core of an idle 32-vCPU AMD EPYC, with 600 viewers of 2 Mbit/s with audio, and `--gro`. The builds alternated, with seeds 4201 to 4203, and the
variants ran side by side. Steal time was under 0.4%. The window has 12 s, and its viewers have joined in the 13 s before it.

| | Relay's µs per viewer-second | Sends/s | Datagrams/s | Egress | Impaired, % | Delay p50, ms |
|---|---|---|---|---|---|---|
| 909628e | 484, 484, 490 | 24.7 | 256 | 1.083, 1.075, 1.077 | 0.04, 0.06, 0.17 | 862, 883, 863 |
| Bundles with pauses of 64 ms, and the small changes below | 426, 420, 400 | 19.9 | 228 | 1.062, 1.049, 1.050 | 0.01, 0.08, 0.05 | 895, 883, 896 |
| Pauses of up to 160 ms | 345, 360, 359 | 11.5 | 225 | 1.057, 1.049, 1.048 | 0.03, 0.13, 0.06 | 895, 916, 896 |
| Datagrams of up to 1,452 bytes | **348, 350, 347** | 11.6 | 199 | 1.057, 1.045, 1.045 | 0.04, 0.08, 0.08 | 895, 916, 896 |

That is 1.39 times the viewers per core, against a goal of 1.6 to 2, and 1.27 to 1.38 times with 1,200 viewers. It earns the second format, for which we had asked 20%.
The egress of so short a window depends on the seed: with seed 5, it fell from 1.061 to 1.030.

| The same runs | 909628e | Now |
|---|---|---|
| A WHEP viewer, µs per second | 981, 910, 990 | 948, 1,008, 895 |
| A resume in a herd of 600: the 4 s after the crash less the next 4 s, µs | 1,257, 1,228, 998 | 1,096, 1,191, 1,367 |
| The surviving relays' cores in the 11 s around that crash | 0.45, 0.40, 0.41 | 0.32, 0.32, 0.32 |

A last round of small changes, in µs per viewer-second by `perf`, from one run each on a busy Xeon, in which the kernel's rows were equal within 6%:

| Change | Before | After |
|---|---|---|
| Shards are taken and recorded as runs | 76 | 60 |
| Prefetch lists without reflection and cold fields, and none for a poll at feedback | 32 | 24 |
| The cipher reads the RTP header in the words in which it was stored | 65 | 61 |
| The timer wheel moves a whole slot | 3.6 | 1.3 |
| Feedback is resolved by record | 29 | 29 |

An auction's viewer costs the same as before: 814 and 845 µs against 834 and 822, side by side. An SDK of 909628e now gets no batches, so it costs 36 sends a second instead of 25, and 1.053 times the stream.

## What a pause costs
| Symptom | Cause | Remedy |
|---|---|---|
| 25.4% noticed a network switch, against 24.4 | A fault finds half of a pause unsent | 35 ms more buffer. Alone that changed nothing, because most buffers were still filling, so long pauses now wait for a full one. |
| On cell_weak, 4.5% noticed a crash, against 2.7, and on cell_edge 78% froze, against 64 | A continuation could not name what lay behind a bundle's hole, so the next relay's small budget went to repeats | The receiver turns those bytes into chunks: 2.7% and 67%. |
| 35% resumed for a relay's pause of 200 ms | The two pauses add up | A silence counts from 70 ms before the announced end. **A crash is answered up to 90 ms later.** |
| 16% noticed a relay without its feed, against 11 | The last bundle made the feed look alive for longer | The header states how long its newest frame was held: 7.6%. |
| On cell_edge, 24% noticed a killed relay, against 11 to 14 | A bundle has no audio copies | Chunks while such a viewer's buffer fills: 17%. A [continuation](herd-backlog.md#slow-links) now uses larger bundles instead, which more than undoes that. |
| 13% skipped frames after one kind of switch, against 4 | Audio that returned first moved the stopped clock past a hole in the video | The clock stays at the video's end: 7%. After later fixes, 8 of 1,000 seeds skip, against 11 before bundles. |
| A full uplink was overloaded for a second longer | A lost burst scored as one run of losses | Small bursts for 2.5 s, and a higher score. Scoring it on every link impaired 32% of the seconds after a switch to a policed link, against 28. It now needs a fast link: 19%. |
| Ten viewers behind 6 Mbit/s and a queue of 50 ms had 2% impaired seconds, against 1 | Not found | Chunks on congested and shared paths: 1.5%. That is still worse. |

On links that we did not tune to, with 60 simulated viewers per link and a show of 2 Mbit/s, before and after:

| Links | First frame p99, ms | Impaired, % | Notice a crash, % | Notice a switch, % | Delay p50, ms | Sends/s | Egress |
|---|---|---|---|---|---|---|---|
| `other-links.toml` | 680, 680 | 0.09, 0.09 | 11.0, 7.8 | 28.2, 25.0 | 842, 871 | 29, 13 | 1.089, 1.050 |
| `untuned-commute.toml` | 1,229, 1,261 | 25.3, 24.6 | 43.6, 43.8 | 55.6, 55.9 | 832, 856 | 52, 46 | 0.949, 0.929 |
| `untuned-sports.toml`, which then led to the last remedy but one | 1,182, 1,182 | 4.2, 4.2 | 9.7, 9.7 | 65.0, 51.7 | 819, 848 | 32, 26 | 1.062, 1.031 |
| The sweep's `stress` links | 1,356, 1,356 | 12.0, 12.1 | 31.5, 31.9 | 50.7, 49.8 | 858, 882 | 42, 34 | 1.028, 0.998 |

### A relay with a fifth of its CPU time
`TestFleetAnswersEveryAttemptInADeepOverload` gave a relay 20% of what it had used, which fell from 0.070 to 0.051 cores. The fleet then collapsed, and so did the earlier code in 4 of 6 runs at that quota.
We first blamed large bursts, and shortened the late polls: 4 of 6 runs still failed. A trace showed a hinted timeout of 350 ms beside a wait of 465. A long hint at once, and no handshakes
while playing viewers wait, gave 0 failures in 96 runs at 20%, but 3 in 24 at 18%, and one in a later run of the package. [Hints that end a long silence](bugs/unanswered-in-deep-overload.md#a-cycle-of-polls-longer-than-the-longest-timeout) removed that cause, and the quota is 20% again.

### A relay with 60% or 30% of its CPU time
Those quotas fell by a quarter too. At 0.16 cores, a relay with suspended viewers looks 90% idle, so it restored all renditions every 4 s, and each failed attempt suspended nearly everyone.
These are repeated runs of `TestFleetPlaysThroughBrownout`, whose limit is 35% impaired seconds. Before bundles, five runs had 5 to 10%.

| Variant | Runs | Impaired, %: median (range) |
|---|---|---|
| Bundles | 15 | 26 (13 to 53) |
| Not kept: after a failed attempt, hold the renditions while 75% of the quota is used | 15 | 22 (10 to 32) |
| Probe gradually in that state instead | 15 | 20 (14 to 25) |
| **Also up to 30% more capacity at the onset, where hints and feedback displace video** | 25 | 15 (10 to 20) |

At 30%, a relay stayed 300 to 500 ms late for 4 s before it suspended more viewers. `TestFleetKeepsTheSoundWith30PercentOfItsCPU` allows 6 s of damaged sound a minute, and 88 runs had 1.7 to 6.1.
With a decrease after 1 s instead of 3, 34 runs had 1.4 to 5.8. Chunks for the viewers under a suspension limit, whose audio then has its own queue, gave 1.5 to 3.1 in 33 runs, and 5.6 in one.
Suspending a further tenth gave 1.8 to 2.9 in 21 runs, and more impaired seconds. It is not kept.

### A full uplink
The second highest load of `TestFleetFitsAFullUplink` without simulcast reached 1.17 in 62 runs, against a limit of 1.2, and one earlier run in 174 failed without a record. The first measurement of the link can be a fifth too high,
because losses bring reports forward, and its correction takes 600 ms. Stopping the cap's growth in that time changed nothing: 1.07 to 1.14, against 1.08 to 1.14.

## A corrupt frame
Runs of `fast-start`, `crash-herd` and `slow-relays` each rendered one or two corrupt frames. The record of one showed a restart just as the frame arrived. A frame that a bundle completes keeps its data without the
chunks' header, and its blocks count as incomplete. While it waited behind a hole, a chunk from a restart or from a continuation's salvage overwrote that data, or made the parity's recovery panic.
The tests had mixed both formats only for missing chunks. `TestAnyMixOfBundlesChunksAndContinuationsKeepsFramesIntact` now shuffles all of them. Six runs at `cores32` with the fix, on saturated cores, had no corrupt frame.

## Wrong guesses
- We took bit 7 of the continuation for free, because the specification said that it is ignored. Released SDKs set it, and froze. The test of a rolling restart found that.
- A pause was expected to add live delay. The SDK steers by its least delayed frames, so it added none, and used up the buffer instead.
- One record per send was expected to be the largest gain. The estimator still needs each packet's arrival time, so feedback costs a fifth less, and no more.

## What stands in the way
By `perf` on a busy Xeon, in µs per viewer-second, with both builds on one core at the same time:

| | 909628e | Now | It falls only with |
|---|---|---|---|
| The kernel's zeroing and copying, and AES-GCM | 151 | 128 | Fewer bytes. `MSG_ZEROCOPY` cost more. |
| The kernel's work per send, with loopback's delivery | 145 | 94 | Fewer sends |
| Pacing, prefetching and timers | 185 | 123 | Fewer polls. Besides the prefetch itself, no function has over 6. |
| Reading and handling 6 reports a second | 55 | 45 | Fewer losses. Reports every 500 ms would still be 5.4. |
| Wake-ups, gossip, checks and the rest | 61 | 52 | More viewers on the relay |
| **Total** | **597** | **442** | 373 would be 1.6 times |

A send with its poll costs about 9 µs on the EPYC, so 1.6 times needs 7 sends a second instead of 11.6. The quarter of the viewers with weak links makes half of the sends: their buffers and
links take no longer bursts, and their repairs cannot wait. Pauses of 250 ms on good links would save about 2 sends, and need 45 ms more buffer, of which 15 are left in the limit of 50.

A resume has no measurable gain, against a goal of 0.65 times. On a good link it pauses again after about 0.3 s. But that figure is a difference from the steady state, which has become as much cheaper.
About 350 µs are the handshake, its allocation and gossip, and 170 are wake-ups. Parity of a bundle is computed for each viewer, which adds 14 to 57 µs.
Not built: carrying the learned burst size in the continuation, so that the backlog starts with large bursts.
