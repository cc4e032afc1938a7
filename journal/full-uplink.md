# The first seconds of a full uplink

## Problem
`cellular.toml` at `cores8` failed with seed 201: `bottleneck_load_ratio` p95 was 1.25, against 1.2. The limited relay offered 1.25, 1.32 and 0.58 times its
uplink in the fault's first three seconds, and at most 0.86 later. The p95 of 25 seconds is the second highest, so it measures how fast the relay backs off.

I had three suspects in the [per-viewer controller](sharing.md): the floor for mild loss, a rendition that may use all of the rate, and the reset at a route change. I tested none,
because a trace of the relay's totals in each 100 ms showed another cause. Between two keyframes, the overload is mild and its drops hit few viewers: at 15 to 20% total loss, fewer than half had
a signal. The others then sent the next keyframe at their own link's rate, and the relay offered three times its uplink. So the result
depended on where in the GOP the fault began. The relay detected its full uplink only at that keyframe, and then only moved viewers.

## Design
Each sender reports its arrived and lost bytes, and the relay sums them. From 4% loss, the shards sample every 100 ms instead of 500. From 8%, on 40% of the viewers,
15% of congested proven paths suffice for a full uplink, not 40%. What arrives is then the link's rate. The relay caps each viewer's pacing at the same multiple of its
rendition, so that the sum fits. The cap grows and ends by itself.

## Alternatives
These are from the fleet simulation: one relay with no other to move to, 60 viewers on the links of `cellular.toml`, an uplink of 0.7 times their top rendition, and means
of 3 to 5 seeds over 25 s. `experiments/congestion/uplink-variants.patch` has the variants, behind environment variables, for commit 89a4d2d.

| Variant | Load p95 | Impaired, % | kbit/s | Why not |
|---|---|---|---|---|
| No cap | 1.04 | 6.9 | 916 | 1.56 with an uplink of 0.3 |
| A cap that grows by 3% a second, and renditions by rank as for CPU time | 0.89 | 20.9 | 715 | Renditions alternate, and the cap stays a third below the link |
| A brief cap on the pacing only | 1.05 | 4.5 | 974 | 17.9% impaired with an uplink of 0.3, against 16.7% without a cap |
| The cap also lowers each path's capacity estimate | 1.01 | 6.2 | 852 | With real processes and a fault at a keyframe, 3.9% of a 38 s run was impaired, against 2.6% |
| The cap cuts each path's own limit | 0.93 | 6.8 | 802 | A mild overload costs 20% of the picture |

Undoing the viewers' own cuts under the cap filled the link better, but raised the second second's load by about 0.1, with no steady gain in impairment.

## Result
`go test ./internal/relay -run FitsAFullUplink -v -first-seed 100 -uplink-seeds 10`, over 12 s. "Before" is the same code with the loss thresholds out of reach.

| Uplink over the top rendition | Second highest load, worst seed, before | After | Impaired, %, before | After | Damaged audio, ms/min, before | After | kbit/s, before | After |
|---|---|---|---|---|---|---|---|---|
| 0.7 | 1.17 | 1.11 | 14.6 | 8.4 | 1,629 | 650 | 938 | 990 |
| 0.4 | 1.45 | 1.12 | 24.2 | 21.4 | 6,048 | 2,744 | 515 | 574 |
| 0.9, without simulcast | 1.26 | 1.12 | 47.7 | 44.6 | 1,765 | 1,415 | 1,628 | 1,640 |

Over 25 s, the last row was worse with the cap: 55% impaired against 51%, on 5 and 4 other seeds.

With real processes, `cellular.toml` at `cores8` passed with seeds 201 to 207, one valid run each, four side by side on a 32-vCPU machine. Steal time was 18.5% for the first four, and
4.4% for the others. "Before" is commit 6c0b8df, so other changes of that time count too.

| Seed | 201 | 202 | 203 | 204 | 205 | 206 | 207 |
|---|---|---|---|---|---|---|---|
| The uplink's load p95, before | 1.25 | 1.14 | 1.15 | | | | |
| After | 0.99 | 0.94 | 0.96 | 0.84 | 0.87 | 0.91 | 0.89 |
| Impaired seconds, %, before | 1.55 | 1.69 | 1.79 | | | | |
| After | 1.35 | 1.67 | 1.62 | 1.76 | 1.78 | 1.69 | 1.73 |
| The cells' load p95, after | 1.13 | 1.06 | 1.12 | 1.09 | 1.10 | 1.11 | 1.18 |

The new rule never fired in 24 seeds of the fleet simulation's random faults, none of which limits an uplink, nor in a brownout to 30% of the CPU time.

## Failures
- One sample of 100 ms is no measurement. A keyframe synchronizes all viewers' reports, and a sample between two rounds put the link at 2 Mbit/s instead of 36.
- A cap that follows the arrivals in each sample falls too far, because the losses bring reports forward and a gap follows them.
- A cap that is corrected for as long as the link overflows keeps every viewer of a single rendition a little too slow: 65% impaired, against 55% when corrections end after 2.5 s.
- I ran 24 real variants with two runs on each 8 cores. The generator was invalid in 16, so only their traces were of use.

## Later bursts
The cap was corrected for 2.5 s, and ended after about 8 s. In between, the senders forgot their congestion together, and the relay ignored a loss of 15% for 1.5 s. Three smaller causes added to the first two seconds and to that burst:
reports that came together put the link 15% too high, a loss just under 4% left the next keyframe unobserved for 500 ms, and a burst shows as loss only after half a second.

These are runs of the test with an uplink of 0.9, half of them with seed 1. The test allows a second highest load of 1.2.

| Variant | Runs | Second highest load, worst run | Worst load from the third second | Impaired, % |
|---|---|---|---|---|
| Before | 90 | 1.16 | 1.16 | 47.0 |
| A: 12% loss sets the cap at any time, and the link is at most the sent rate times the share that arrives | 90 | 1.16 | 1.16 | 47.4 |
| A, faster samples once the loss doubles, and a ceiling of 1.5 times the first cap | 90 | 1.21 | 1.21 | 48.7 |
| A, those samples, and a burst returns the cap to 1.1 times the measured one | 90 | 1.12 | 1.12 | 53.7 |
| **The same, but to 1.15 times the link's rate, which is at least the mean of the arrivals** | 300 | 1.16 | 1.13 | 47.7 |

Under the ceiling, the loss was steady, and the senders stopped reporting congestion. In the fourth row, one low measurement held the cap down.
With an uplink of 0.4, the worst run went from 1.22 in 40 to 1.15 in 60, at 22.2% impaired in both. With 0.7, the impaired seconds went from 8.2% to 7.0% in 40 runs each.
The failure's rate was under 1%, so these runs show a shorter tail, and do not prove that it has gone. No run with real processes has followed.

## Limits
- The relay moves more viewers than it must: 28 to 77% reconnect, and the link then carries 0.3 to 0.6 of its rate.
- The first second is still offered at up to twice the link, because feedback takes that long.
- A link that fills gradually is not detected. To one relay it looks like an audience in crowded cells: both have mild loss at each keyframe, on paths whose proofs have expired.
