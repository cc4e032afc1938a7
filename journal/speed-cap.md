# A speed cap of 5%, and one early skip

## Problem
Half of a join's first 6 s played 9.5% off speed, just inside the metric's 10%. On weak links a joiner stayed up to 2 s behind for 18 s, and two
tests had been eased to allow that ([promise check](earlier-promise-checks.md#changed-tests)). Under a rule of 5.5%, 0.2.0 settles in 4,945 / 13,131 ms.

Figures are from `experiments/playback` in virtual time, on experience.toml's links, unless they name a scenario. Pairs are p50 / p95 in ms.

## Design
At 5%, the speed removes only 200 ms in a join's first 5 s. Any more needs a skip, and an early skip needs the live edge.

- The sender announces the live edge when 700 ms of backlog are left. Before, the player waited until frames had not gained on real time for 800 ms.
  An announcement at the start would make the SDK of 0.2.0 wait 400 ms on slow links for nothing.
- If the next keyframe comes first, the sender skips to it. A link with 1.3 times the bitrate cannot deliver 2 s of backlog in 5 s.
- A viewer who starts at a new keyframe now needs 15 s to fill its buffer. The sender estimates that level, and keeps its parity until two repairs fit.

| 400 viewers from seed 1001, which we did not tune to | Settled | Delay p95 after 5 s | Impaired | Notice a crash | Notice a switch |
|---|---|---|---|---|---|
| 0.2.0, scored at 10% | 300 / 830 | 1,633 | 0.04% | 5.0% | 23.5% |
| 0.2.0, scored at 5.5% | 4,945 / 13,131 | 1,633 | 9.75% | 26% | 61% |
| Now | 340 / 1,704 | 900 | 0.10% | 5.5% | 24.0% |

The later p95 is the skip of the joiners on weak links.

## Options
One change per row, with 300 viewers from seed 1 unless a link is named. The bases differ, because the rows are from different stages.

| Change | Without | With | Kept |
|---|---|---|---|
| Parity until two repairs fit: impaired on cell_edge; cell_weak (120 viewers, no audio) | 1.43%; 0.38% | 0.65%; 0.17% | Yes |
| That parity from an RTT of 100 ms, not 160: switches to a weak link that miss the 1 s limit | 8 of 90 | 0 of 90 | Yes |
| From 50 ms: settled p50 | 370 | 340 | No: most joins would cost more packets |
| Audio twice while the buffer fills: resettled p95 after a host's return on cell_weak (40 viewers) | 1,807 | 410 | Only with spare capacity |
| The same on all links: impaired | 0.09% | 0.20% | No |
| The sender skips at 400 ms of backlog, not 700: settled p95 | 1,531 | 1,825 | No |
| At 1,000 ms: settled p95; impaired | 1,531; 0.28% | 1,434; 0.36% | No |
| Start with 120 ms buffered, not 60: settled p50; impaired | 370; 0.28% | 390; 0.23% | No |
| Wait 700 ms for the backlog, not 400 | | No difference | No |

## A host's reconnect
The next generation continues the timeline, but the estimate of the live edge did not stop for the pause. So for up to 4 s the player took the
pause for a backlog: it waited 400 ms, skipped, and then played at full speed with 60 ms buffered. That estimate now starts again with each generation.
This alone changes resettling from 523 / 3,001 to 202 / 2,762. A start with 200 ms buffered gives 326 / 794 (200 viewers, a pause of 2 s).

The reconnects came from the first 500 ms of the silence. On long paths the timeout is 110 ms, so one lost keepalive and jitter sufficed, and a low buffer then
started a speculative resume. Keepalives are now 25 ms apart in that time. On cell_weak, 1% of 200 viewers have a timeout, against 8% of 50.

## Diverging timestamps
After an audio pause in which the host's clock stood, every packet was late for good. The player and the sender now compare capture time minus arrival time between the
tracks, and use arrival times beyond 1.5 s. Only the trailing track moves, and only forward, so queued frames stay in order. 0.2.0 fails 22 of the test's 24 seeds.

Video that a slow link delays looks the same. The first version realigned it, and audio damage behind a 400 kbit/s share rose from at most 45 to 2,395 ms/min.
Requiring two windows without a gap did not help, and neither did requiring frames throughout a window. Late video now counts only after a step, and not soon after a skip.

## Real processes
At `cores8`, four runs side by side on 32 cores, with 5% steal time. All nine runs were valid, and passed.

| | Settled p50 | Settled p95 | Other |
|---|---|---|---|
| experience.toml, seeds 6, 7, 8 | 313; 343; 323 | 1,333; 1,681; 1,554 | 2.5%, 0.5% and 1.9% notice the crash. Resettled p95 after the partition: 3,856; 3,257; 3,563, against a limit of 4,000. |
| cellular.toml, seeds 7, 8, 9 | 273 with seed 7 | 912; 889; 1,289 | 1.6%, 1.7% and 1.6% impaired. |

| experience.toml's 500 viewers, host pauses of 1.5 and 3 s, one run each | Resettled p95 | Viewers who start a resume |
|---|---|---|
| 0.2.0 | 2,947 | 5.2% |
| Now | 638 | 2.6% |

Only 4 of the remaining resumes began during a pause. The others were speculative ones in the next 5 s, when a radio stall or a network switch met a buffer that was still
low. None moved its viewer.

## Failures found
- After a long gap, a viewer on a weak link waits 400 ms for a backlog that cannot arrive. Starting at once resettled later: 854 against 693 ms at the median, on 100 viewers.
- A sender that skipped on fast links too left joiners with an empty buffer, where the backlog would have filled it.
- A route that grew by 500 ms passed for a standing queue, and the rate stayed at 1.5 Mbit/s for 6 s.
- A burst of 18 loss reports queued for 830 ms on a 24 kbit/s uplink, which is longer than the buffer. After a path's start, the burst is now 8 reports.

## Not solved
- On 12 other seed sets, single viewers still miss these limits of mediasim's tests: overflows during a first keyframe (11 of 240), 1.5 s of delay on a link that is too
  slow (4 of 120, at most 1.6 s), a freeze at a join's skip (3 of 960), a switch to a weak link (3 of 120), and 2 each in three more tests. `rates_test.go` bounds rates instead.
- An app that uses `OnFrame` cannot refill its buffer after the sender's skip. On cell_weak, 20% of its viewers notice a crash, against 8%. Impaired seconds fall from 2.3% to 1.1%.
- cell_edge settles in about 1,800 / 4,600, and all its viewers notice a crash.
