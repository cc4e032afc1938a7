# Playout buffer and silence detection

Figures are simulated unless they say otherwise; see first-frame.md for the method.

## Problem
A relay crash interrupts media for the silence timeout plus three round trips: the unanswered restart, the resume and the path
validation. The first version hid that from wifi and cell_good, but recovery p99 was 1,618 ms. Traces of cell_edge showed a second
freeze: playback restarted with an empty buffer and met a repair or a keyframe.

## Changes, each against the state just before it
`sweep crash`, 300 viewers per class. The p99 falls on a step of cell_edge's distribution, and varies by about 100 ms between seeds.

| Change | Recovery p99, ms | Viewers who froze | Cost |
|---|---|---|---|
| First version, 250 ms timeout | 1,618 | 13.1% | |
| 150 ms timeout on long paths | 1,513 | 8.7% | 0.03 needless restarts per 25 s on cell_edge |
| Refill at 0.75 times speed below 2/3 of the target | 1,433 | 8.5% | |
| Slow down in proportion below one RTT of buffer | 1,072 | 6.3% | Live delay +18 ms; cell_edge's time in gaps over 70 ms from 1.8% to 3.8% |
| No fixed 100 ms pause after a freeze; lowest speed 0.25 | 917 | 6.1% | |
| Hold the first frame until validation is near (not kept) | 1,000 | 6.1% | |

Slowing down trades freezes for stutter, which `freeze_pct` does not see. So the sweep reports gaps over 70 ms too, and no frame is
extended beyond 150 ms. At first the pause and the slow speed added up to just over 200 ms, and every joiner froze once (0.8%).

Later changes, as the share of 800 cell_edge viewers who took over 1 s: 18.1% before; 17.8% with a larger reserve and 17.5% with
parity for 1.4 s (neither kept); 14.8% when a new path assumes 5% loss instead of 2% (kept). The timeout then in force was 150 ms, and 110 ms
on long paths. It costs 0.1 needless restarts per 25 s, which no longer rewind the sender.

A fixed 250 ms buffer lowers live delay p95 from 618 to 523 ms, and raises crash recovery p95 from 0 to 697 ms and stutter from 0.8% to 2.0%.

## A cut uplink
Media keeps arriving, so there is no silence, but the first loss is never repaired. Packets therefore say that feedback is overdue.
At first they did after 850 ms plus the RTT, and a real run with `relay_partition` had a median recovery of over 1 s. Now they do after one missed report, and the
receiver answers at once and gives that one round trip. That real run was not repeated for this entry.

## Real processes
crash-herd on an overloaded 8-core machine, with too few samples for a p99:

| Shrunk by | Generator lag | Recovery p50 / p99, ms | Viewers |
|---|---|---|---|
| 4 | p99 1,957 ms, invalid | 784 / 1,428 | 241 |
| 10 | p99 40 ms, invalid | 802 / 1,459 | 100 |
| 12 | within the limit | 0 / 956 | 83 |

The second run's median was not explained.
