# Start on a small backlog

## The problem

With the ladder of `fast-start.toml`, playback settled in 312 / 641 ms (p50 / p95), although the first frame took 80 ms. A fast link replaced the small first keyframe with
the top rendition's, and then waited for that and its backlog. A slow link started from a new keyframe with 60 ms of buffer, and the top rendition's
keyframe drained it half a second later.

## Options

`go test ./internal/relay -run TestFirstFrame/ladder -v -watch 5s`, with 60 viewers per link in the first four rows and 200 in the rest. The first frame is 73 / 283 ms (p50 / p99) in all.

| | Settled p50 / p95, ms | p95 on cell_good; cell_weak | Top rendition p50, ms |
|---|---|---|---|
| As before | 220 / 868 | 350; 974 | 527 |
| Stay on the start rendition until the top one's next keyframe | 140 / 1,139 | 660; 974 | 801 |
| And do not wait for the first keyframe's confirmation | 140 / 1,051 | 1,038; 959 | 820 |
| And start at least 250 ms back (400 ms, with audio copies, gave the same) | 140 / 350 | 200; 390 | 1,048 |
| **Stay, start 250 ms back, and wait for the confirmation** | **140 / 380** | 390 on cell_weak | 1,044 |
| The same with audio copies during the start | 140 / 370 | 390 on cell_weak | 1,045 |

An earlier prototype only stayed on the start rendition, and so did my first attempt. It gains at the median and loses in the tail. The gain in the tail comes from
the *older* keyframe: 500 ms of 250 kbit/s are 16 kB, so the viewer has a buffer one round trip after its picture. The same rule puts a joiner behind a show's deadline.

I kept the wait for the confirmation. Without it, every viewer who swipes on at the first frame costs about 20 more sends. Audio copies gained nothing with
one rendition either (250 / 1,372 against 250 / 1,382), so only shows with a deadline have them.

## Real processes

`fast-start.toml` at `cores32`, on a 32-vCPU AMD EPYC:

| Seed | First frame p99, ms | Settled p50 / p95, ms | Top rendition on cell_good p50, ms | Impaired, % | Status |
|---|---|---|---|---|---|
| 101, without the wait, and with as much steal time as busy time | | | | | invalid |
| 102 | 294 | 142 / 382 | 1,117 | 0.15 | pass |
| 201 | 292 | 142 / 392 | 722 | 0.16 | pass |
| 202 | 292 | 142 / 381 | 713 | 0.14 | pass |
| 203 | 291 | 142 / 392 | 704 | 0.14 | pass |

The advisory first frame of 280 ms is missed. That percentile lies in cell_edge, whose median is 279 ms: 230 of round trip and jitter, and 8 kB behind the
server's flight at 3 Mbit/s. Only a smaller keyframe would lower it.
