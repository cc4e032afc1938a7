# Catching up to live

Figures are simulated; see first-frame.md for the method.

## Problem
A joiner starts up to one GOP behind live. The receiver may hold only 500 ms, so the sender has to meter the backlog.

## Options
`sweep watch --trials 60`, one change per row. Delay is p95 in ms from 5 s after the join.

| | Delay, 2 s GOP | Delay, 10 s GOP | Egress, 10 s GOP | Timer wake-ups/s, 2 s GOP | Skips per viewer, 2 s GOP |
|---|---|---|---|---|---|
| Chosen: 1.25 times speed, and skip at a newer keyframe | 618 | 684 | 1.079 | 2.8 | 0.63 |
| Speed only | 678 | 7,150 | 1.236 | 3.6 | 0 |
| Skip only | 715 | 799 | 1.075 | 7.0 | 0.73 |
| Without the first 300 ms at 3 times speed | 619 | | | 2.8 | 1.03 |

Freezes were 0.009% to 0.014% in all rows. We expected the fast fill to prevent freezes; it only saves a second skip and
some stutter (1.00% to 0.84%). With a 2 s GOP speed alone would do. The skip is for long GOPs, and its cost is that 6 of 10
joiners miss up to one GOP within their first seconds. A continuation of under 1.8 s does not skip, because that viewer is already following the show.

## A link slower than the only rendition
On links of 0.6 to 1.9 Mbit/s, video without audio plays in slow motion between keyframes and freezes 9% of the time. With audio, the audio stays
live (48.8 of 50 frames a second, start included), and video stops once it trails by `maxLateness`:

| `maxLateness` | Video frozen | Live delay p95 | Slow-link test |
|---|---|---|---|
| 800 ms | 55% | 1,087 ms | a gap over 1 s |
| 900 ms (chosen) | 51% | 1,184 ms | passes |
| 1,000 ms | 47% | 1,233 ms | a delay over 1.5 s |

So 900 ms was fitted between that test's two limits, with little margin. Simulcast is the remedy: 2.5% frozen and 597 ms on the same links.

## Failures found
- After a skip, audio looked for the first frame after the clock, which was never due yet. Slow links got 35 frames a second, and some 15.
- A viewer that was always behind jumped to its own rendition's keyframe before a lower rendition, delayed by 100 ms, had one. It
  never switched, in 4 of 10 seeds. The cursor now waits up to 200 ms for the target.
