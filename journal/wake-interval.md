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
