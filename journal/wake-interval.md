# Which streams allow the long wake interval

A busy shard whose viewers all play steadily wakes every 6 ms instead of every 2 ms ([forwarding](forwarding.md)). A viewer gets one
burst per wake-up. The first limit, 6 Mbit/s, assumed bursts of 16 packets. Behind a shallow buffer the burst shrinks to 2 packets, which is
3.3 Mbit/s at 6 ms.

The figures are from `mediasim/sweep watch`, temporarily changed to poll the relay only at multiples of the interval, 2 ms during a
viewer's first second. Each cell has the same 300 SDK viewers, on links of 10 to 50 Mbit/s with buffers of 6 to 25 kB.

| Stream, Mbit/s | Frames/s at 2 ms | At 6 ms | Freeze % at 2 ms | At 6 ms | Live delay p95 at 2 ms | At 6 ms |
|---|---|---|---|---|---|---|
| 2 | 29.8 | 29.8 | 0 | 0 | 545 ms | 545 ms |
| 2.5 | 29.8 | 29.7 | 0 | 0 | 546 ms | 549 ms |
| 3 | 29.7 | 29.1 | 0 | 0 | 548 ms | 728 ms |
| 4 | 29.5 | 26.3 | 0.01 | 0.59 | 551 ms | 1,153 ms |
| 5 | 29.2 | 23.2 | 0.10 | 2.90 | 556 ms | 1,409 ms |

| Option | Result |
|---|---|
| Let a burst cover at least 6 ms at the pacing rate, instead of 2 ms | 23.6 frames/s and 2.77% freeze at 5 Mbit/s. |
| Use the short interval above 2.5 Mbit/s (chosen) | The 2 ms columns apply. Faster streams get no CPU saving from the long interval. |

At 2 Mbit/s on the `showtime` links, with 150 viewers per class, freeze was 0.010% at both intervals, and live delay p95 rose from 600 to 620 ms.
WHEP viewers were not simulated.

## Late timers and the capacity estimate
The comparison with peers showed a mean freeze of 1.23% for our WHEP viewers, against 0.34% for SRS. Every limit passed. One viewer of
100, on cell_weak, was frozen 75% of the time. With 500 viewers on that link, four had estimates of 0.3 Mbit/s on a link of 5.

The repeated first keyframe overflows the 48 kB buffer, which shrinks the burst and limits the pacing gain to about 1.05. A sender waits
for a full bucket, so all of a timer's lateness was lost time: 3 ms on a wait of 5. The next sample measured that lower rate, and so on.

A simulation of 1,500 such viewers at 6 ms showed no case. It needed a buffer of 10 kB to reach the same state.

| Each row adds to the one above | Worst WHEP viewer's freeze, real processes | SDK freeze at a 20 ms interval | Mean estimate there |
|---|---|---|---|
| Before | 78% (500 viewers) | 31% | 2.6 Mbit/s |
| A late timer shortens the next wait, by up to half a burst | 62% (1,000 viewers, an overloaded machine) | 0.007% | 4.0 |
| Time lost beyond that ends the train, so no sample contains it | | 0 | 6.9 |
| One loss is no overflow. In a train of 5 packets it had kept the gain low | 7.0%, 6.1% (1,000 viewers each) | 0 | 6.9 |

The SDK columns are from `sweep watch --links stress --class shallow --wake-interval 20ms`; with exact timers the estimate is 8.1 Mbit/s.
The cost is 9% more overflowed packets on those links at 6 ms, which is still fewer than with exact timers. Simulated first frame and
recovery p99 moved by at most 1 ms. The first table predates these changes, and the limit of 2.5 Mbit/s was not tuned again.

The credit alone passed the new simulation test and looked like the fix. Only another run of real processes showed that it was not.
