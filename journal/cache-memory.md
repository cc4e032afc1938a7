# What the cache holds, and what it counts

## Copies
With `max_cache_mib` 128, 14 shows of 6 Mbit/s with a GOP of 10 s exhausted 512 MiB. The limit counted a frame's data. Its chunks, parity and RTP payloads
add up to 2.4 times that, and Go's collector lets the heap grow to twice what is live.

| Option | Result |
|---|---|
| Charge every frame for all copies that it could get | A relay with only SDK viewers would use about half of its limit. Not built. |
| Count the copies, and evict frames | The 14 current GOPs reach 105 MB, and 210 MB with chunks, so shows would lose their keyframes. Not built. |
| Set the runtime's memory limit | It frees nothing that is live, and costs CPU time near the limit. Not built. |
| Count the copies, and release those older than 1 s before evicting frames (chosen) | See below. |

Peak resident memory of the relay after 42 s of that load, in one run each on loopback:

| Viewers of each show | 0.1.0 | Now |
|---|---|---|
| One SDK | 597 MiB | 310 MiB |
| One SDK and one WHEP | 894 MiB | 319 MiB |

A viewer who joins a relay at its limit has the older frames packetized again. That CPU time is not measured.

## Audio
Audio was kept for 4 s, and video for two GOPs. With x264's default GOP of 250 frames, a viewer started at a keyframe that was up to 8.3 s old, and was
silent until its clock reached the cached audio. A fixed 10 s would only move the limit. Audio is now kept from the oldest cached video frame. A new child
relay and a standby that takes over had the same gap, and now get audio from their first keyframe.

With ffmpeg's default GOP, 17 SDK joins 0.5 s apart got their first audio frame within 3,356 ms before, and within 423 ms after. That is one run each on
loopback, and the second also includes the new join policy, so it is not the gain of the cache alone.

## Small shows
A show of 2 Mbit/s cost its origin and one relay 7.2 to 8.0 MiB, where SRS needs 2.5. Its 4 s of frames are 1.1 MiB in each. The relay also held their chunks and parity or their RTP payloads, and the collector doubled everything.

The measure is the peak resident memory of both processes with 30 shows and 90 viewers, less that with one show and 100 viewers, over 29. Each row adds to the one above. The second is one run on another machine.

| | MiB per show, with the SDK | With WHEP |
|---|---|---|
| 909628e | 8.0, 7.9, 7.9 | 7.2, 7.4, 7.2 |
| Copies that are unused for 0.5 to 1 s are released, and frames get half of `GOGC` | 4.9 | |
| Bundles make no chunks, and the headroom is the larger of half the frames and the rest of the heap, not their sum | 3.3, 3.3, 3.3 | 3.7, 3.5, 3.6 |

- The latest keyframe keeps its copies, because each joiner starts there. A frame that is used again is packetized again.
- The rule that the heap goal covers 3 s of allocations would have undone the gain for WHEP, so it now leaves out the cache's own turnover.
- In a marketplace, the headroom alone lowered the memory of relays and origins from 304 to 245 MiB. Their CPU time [did not change measurably](show-cost.md#each-change-alone).

With one show, the two processes need 7 to 18 MiB more than before, partly for [code on huge pages](show-cost.md#each-change-alone), which processes share.

**The goal of 2.5 MiB is missed.** Two caches of 4 s are 2.3 MiB before any headroom. A shorter cache would make more viewers wait for a keyframe after an outage, and was not tried.
