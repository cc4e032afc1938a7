# Audio behind a limit of packets

## Problem
In `big-night.toml` on 140 machines, a region's viewers moved to others whose networks limited packets, not bytes. Those relays then sent 150 to 190 datagrams a second to each viewer of a 72 kbit/s show, which needs about 30.
Two regions stayed overloaded for a minute. The rate control counts bytes, and the extra packets were tiny.

## Cause
`mediasim` reproduced it. At 10 frames a second, the video is often more than 50 ms old, so each audio frame left alone: 50 packets. With a round trip of over 480 ms no repair is in time, so each frame got a parity shard.
Only a frame without parity could share a packet, which made 50 more, and repairs added to that.

## Options
100 simulated viewers of that show share a queue of 400 ms with a limit of packets, and 400 more watch for 10 s. The cells are packets for each viewer-second, and seconds of damaged audio a minute, from 10 s after the surge. One run each.

| Limit for each viewer | 35 | 45 | 50 | 60 | 80 | 100 |
|---|---|---|---|---|---|---|
| Before | 201; 64 | 192; 60 | 191; 55 | 183; 49 | 159; 27 | 33; 0 |
| Parity and repairs of consecutive frames share packets | 88; 11 | 89; 7.9 | 89; 5.4 | 92; 4.6 | 31; 0 | 31; 0 |
| Also, beyond a delay of 280 ms, new audio waits for the next video or keepalive | 58; 28 | 57; 6.6 | 32; 0 | 31; 0 | 31; 0 | 31; 0 |
| **Repairs wait too** | 54; 26 | 45; 0 | 31; 0 | 31; 0 | 31; 0 | 31; 0 |

So the network recovers with 1.6 times the packets that the viewers need, instead of 3.2 times.

A relay that finds its network late also sends [large batches](../docs/overload.md#large-batches). They lower the need to 18 packets, but did not end the overload by themselves, because each parity shard still had its packet:

| With large batches throughout | 35 | 45 | 50 | 60 | 80 | 100 |
|---|---|---|---|---|---|---|
| Before | 187; 49 | 168; 38 | 165; 33 | 137; 19 | 18; 0 | 18; 0 |
| **Now** | 42; 11 | 18; 0 | 18; 0 | 18; 0 | 18; 0 | 18; 0 |

## What it costs
Where the loss is not the sender's own, one lost packet now takes several frames. These are 30 simulated viewers each, with packets a second, and ms of damaged audio a minute.

| RTT; loss each way | Before | Now |
|---|---|---|
| 200 ms; 5% | 52; 0 | 52; 0 |
| 550 ms; 10% | 116; 31 | 62; 25 |
| 550 ms; 25% | 133; 224 | 72; 472 |
| 55 ms, and 455 after a change of the route; 20% | 82; 2,330 | 40; 5,674 |

With real processes, 24 viewers of 100 kbit/s at 400 ms and 15% loss missed 1,295 audio frames instead of 800, and 4,299 video frames instead of 8,631.

With 2 Mbit/s of video, the last row went from 2,535 to 6,913 ms for a sixth fewer packets. So both rules apply only up to 500 kbit/s of video, and that show's figures are unchanged on all twelve links that we tried.

## Not done
- A run on many machines with this change.
- WHEP viewers, whose audio is always one RTP packet for each frame, without parity.
- Recovery at the viewers' bare need. Below 45 packets the queue stays full, because each interval still has a packet of audio, one of its parity, and the video's parity.
