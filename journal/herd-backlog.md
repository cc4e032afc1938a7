# Who notices a crash, and the backlog's part in it

## Problem
The goals are that at most 10% of a dead relay's viewers notice in `crash-herd.toml`, and 2.5% in `surge-zone.toml`. With bundles, the first had 5.8% on a quiet
machine and 31% at 3% steal time, and the second 2.7 to 3.5%. `experiments/recovery/timeline -list` shows three groups:

| Who | Share of the dead relays' viewers | Why |
|---|---|---|
| Viewers with an outage or a network switch of their own | 0.4 to 1.2% | The floor of this metric |
| A fifth to a third of those on `cell_edge`, and three quarters in a herd of 6,000 | 1 to 4% | They are admitted in time. Their buffer then stays near 360 ms for 2 s, and a repair or the next keyframe empties it. |
| All links, on a saturated machine | Up to 60% | 6,000 backlogs leave at up to 10 times the bitrate, while other resumes still wait. |

The buffer before the crash does not tell them apart: on each link in a herd, those who notice have the same median delay as the others, within 7 ms.
In the third group, part of the effect is the generator's, which shares the cores. In one run, 29% of the *other* relays' viewers noticed too, half of them within 450 ms, with media in their buffers.

## A metered backlog
A viewer who is admitted after 350 ms still has 450 ms in its buffer, and does not need the rest at once. So for 2 s after a resume, each bundle of the backlog is followed by the pause that
makes it 1.25 times real time. The pause shrinks to 0 as the viewer's estimated buffer nears two repairs. It applies to every resume, so no relay has to detect a herd.

These runs are `crash-herd.toml` at `cores32`, cut to 16 s, on one 32-vCPU machine. Each cell is the percentage who notice, and the steal time in %.

| | Seed 4001 | 4002 | 4003 | 4004 |
|---|---|---|---|---|
| Before | 49 (3.6), `invalid` | 63 (32), `invalid` | 7.3 (1.9) | |
| Only a cap on the pacing rate, at 1.5 times the bitrate | 8.5 (8.6) | 31 (15), `fail` | | |
| Pauses for 1.5 times real time, and the changes for slow links | | | 5.2 (1.3) | 2.2 (0.6) |
| That, and the cap | | | 11 (3.8) | 2.3 (6.2) |
| Pauses for 1.25 times, down to one repair | | | 4.1 (2.6) | 2.4 (3.9) |

The machine's noise exceeds most of these differences. We chose pauses, because a cap also slows the keyframes of viewers who are nearly out of media. We kept two repairs, for a radio stall.
The sends around a crash fall by 1 to 3% on fast links. Until its first report, a viewer is assumed to have the default buffer, so one with less can meet a pause of up to 112 ms.
With a target delay of 400 ms, 26.0% noticed a crash before and after.

## Slow links
A trace of `cell_edge` showed a full link, 17% parity, and a queue that grew to 125 ms, which each repair had to pass. The figures are from the simulation of `TestNoticedFaults`, with
the fault 19 to 21 s after the join, audio, and 600 to 800 seeds. Their standard error is 1.2 to 1.7 points. Without any fault, 2.8% notice something.

| Change | Notice, % | If alternates may die too | Kept |
|---|---|---|---|
| None | 23.0 | 40.0 | |
| Alone: slow playback below three quarters of the buffer, for 4 s | 20.5 | | No: 75 ms more delay |
| Alone: copies of all audio | 24.8 | | No |
| Alone: bundles of 20 kB, whose parity covers three frames | 15.2 | | Yes |
| **Alone: a queue of 50 ms instead of 130** | 13.2 | 28.8 | Yes |
| With that queue: other gains from 1.1 to 1.25, and queues from 25 to 80 ms | 12.5 to 14.0 | | The usual gain of 1.25 |
| With that queue: audio packets twice for 300 ms; for 1 s | 11.4; 14.0 | | 300 ms |
| With that queue: audio before the first video | 12.6 | | No |
| With that queue: parity for 2.5 standard deviations of the loss | 16.5 | | No |
| With that queue: a hedge if the buffer lacks the time for a repair too | | 26.4 | Yes |
| **All that we kept** | 10.5 | 21.6 | |
| Without audio: none, and all | 19.1, 8.0 | | |

`sweep crash --show audio` has no conditional resume, so its `cell_edge` nearly always notices. Its impaired time falls from 26.7 to 17.9%.
On `other-links`, `untuned-commute` and `untuned-sports`, `experiments/playback` differs by at most one point in who notices. The first frame, the live delay and the impaired seconds are equal.

## Result
The unchanged scenarios at `cores32`, with all changes. Every run passed. Seeds 4101 and 4102 preceded a rebase onto other work.

| Notice, % (steal time, %) | Seed 4101 | 4102 | 4103 | Goal |
|---|---|---|---|---|
| `crash-herd` | 3.2 (3.3) | 8.1 (4.9) | 4.4 (2.3) | 10 |
| `surge-zone` | 1.6 (3.4) | 1.3 (2.1) | 1.0 (3.0) | 2.5 |
| Its `glitched_pct` | 1.84 | 1.70 | 1.31 | |

Without the changes, `surge-zone` cut to 31 s had 1.2% at seed 4001, so its spread is as large as the gain. `experience` had 0.9% at seed 4103, with a first frame p99 of 455 ms and 0.145% impaired seconds.
One pair of `auction` at seed 4104 had 4.3% against 5.3 before, and 0.455% impaired seconds against 0.418. In virtual time, `experiments/deadline` gives equal figures at 400 and 700 ms.

## Wrong guesses
- We expected slow playback to be the remedy. It gains 50 ms a second, and the queue cost more.
- [Bundles](bundles.md#what-a-pause-costs) had been blamed for `cell_edge`, and turned off there. Those bundles held one frame each, so their parity was no better.
- The admission seemed slow at 121 ms beyond the round trip. That figure includes [the hold](conditional-resume.md#where-a-resumes-time-goes), about 60 ms at the median, for which the viewer asks.

## What stands in the way
- **A relay that was already late.** At 15% steal time, the first resume left after 331 ms instead of 159 on Wi-Fi, and after 563 instead of 272 on `cell_edge`. That matches an overload hint, which lengthens the silence
  timeout and rules out the conditional resume, so that a slow relay keeps its viewers. We did not record the hints. No backlog can repair an admission at 940 ms.
- **`cell_edge` in a herd** is admitted 160 ms beyond its round trip, against 83 in `surge-zone.toml`, and a third to a half still notice.
