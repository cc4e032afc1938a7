# Rate control for native viewers

Figures are simulated; see first-frame.md for the method.

## Problem
A relay cannot lower the bitrate, and links lose up to 5% at random, so loss cannot be the congestion signal. The sender
needs the link's rate only to pace keyframes and backlogs and to choose a rendition, from 4 reports a second.

## Design
Reports carry each packet's arrival time. Packets that the pacer or the link spaced form a train, whose arrival rate is
a capacity sample. Every keyframe is such a train, so there is no padding traffic. The pacing rate is 1.25 times the
estimate, and less as the queue delay passes 60 ms. A gap that is most of a train is a stall and is left out. Estimating from every
frame's dispersion was rejected on paper: 30 ms of jitter on a 20 ms frame would halve the estimate.

## Changes, each against the state just before it

| Change | Measured on | Before | After |
|---|---|---|---|
| Take the RTT from path validation, not from the old path's continuation | Switch from wifi: recovery p95; packets overflowed | 1,293 ms; 8.9 | 840 ms; 3.3 |
| Limit unacknowledged bytes to 90 kB until the first sample | The same, p99 | 1,204 ms; 3.4 | 965 ms; 0.35 |
| Compare a train's loss with that of the packets after a pause | Sends/s at 8% to 20% random loss | 114 | 56 |
| | Overflows per 25 s with 6 to 25 kB buffers | 488 | 404 |
| Cap the gain at 1.05 after overflows | The same | 404 | 346 |
| Let overflowing short trains lower the estimate | The same; egress | 346; 1.096 | 127; 1.059 |
| Queue target of 100 ms instead of 130 (not kept) | Crash recovery p99 | 1,034 ms | 1,037 ms |

The first row was measured together with not rewinding at a restart on a validated path, which a switch does not reach.

## Failures found
- With a 6 kB buffer, repairs left a few at a time, no train was ever long enough, and the estimate stayed at 16 Mbit/s on
  a 4 Mbit/s link. The median viewer of that class looked fine; one in twelve lost 3,500 packets.
- On a link slower than the stream the queue never emptied, so it became part of the minimum delay: an 80 ms path
  measured 218 ms after 3 minutes. The sender now drains a queue that has stood for 6 s.
- A route that became longer looked like a permanent queue. The rate collapsed, and the three viewers inspected froze for 39% to 57% of the time. A delay
  that stays constant while the sender drains now becomes the new minimum.
- That rule alone also fired on real queues: the WebRTC sender, which shares the estimator, switched renditions back
  and forth. It now also requires the spacing within bursts to show that the link was idle.
- The route test first dropped the packets in flight. At 500 ms of extra RTT their repair arrives about 950 ms after capture, which no 500 ms buffer
  hides, and exactly the seeds with such a drop failed. The model now delivers them; the limits are unchanged.

## Limits
[congestion-control](congestion-control.md) covers shared links and TCP flows. Random loss near 20% cancels the gain of 1.25; at 8% to 20% the egress is 1.2 times the stream.
ICE-TCP viewers get the same control, and parity that they do not need.
