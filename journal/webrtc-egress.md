# Sending to stock WebRTC viewers

## Problem

A WHEP player speaks only standard RTP. It cannot ask for a position, and it does not know about packets
before the first one that it received. The relay still has to start it from a keyframe that may be seconds
old, bring it to live, and fit its link.

Simulated figures are in virtual time, from the end of the handshake, with the link classes of
`scenarios/showtime.toml` (no stalls or bursts), a 2 Mbit/s show and our own receiver:

    go test ./internal/webrtc/rtpmedia -run LinkMix -v -viewers 40

Chromium 156 figures come from `e2e/media_chromium_test.go` and variants of it, on 8 cores at a load
average of 40 to 80. They show behaviour, not speed.

## Result

| Link | First frame p50 / max, ms | Arrival delay p50 / p95, ms | Frames delivered |
|---|---|---|---|
| wifi | 68 / 79 | 19 / 44 | 100.0% |
| cell_good | 90 / 160 | 41 / 108 | 100.0% |
| cell_weak | 268 / 335 | 152 / 299 | 99.9% |
| cell_edge | 493 / 1,652 | 384 / 717 | 99.3% |

With receiver reports instead of transport-cc, the medians are the same within 5%, because all four links
are faster than the show. The transport-cc estimator is the native sender's (`egress.RateController`).

## Catch-up

Cached frames go out at up to 4 times real time. There were two options for their timestamps.

| Timestamps | Chromium's undecoded backlog 0.5, 1 and 1.5 s after the first frame |
|---|---|
| The originals | 1,419 to 1,782 ms; 264 to 561 ms; 33 ms (3 runs) |
| The send time, until the viewer is live | 2,145 ms; 1,023 ms; 99 ms (1 run, from an older keyframe) |

The guess was that original timestamps would leave Chromium permanently behind. That was wrong: without
audio it reaches live either way. Two more runs of the second row never caught up while the machine was
overloaded. They predate the fix for stalls below, which is the likely cause, but that was not confirmed.

The send time stays because it does not depend on a player's heuristics: a player that schedules by
timestamp would keep the whole initial delay. It also makes the RTP-to-NTP mapping constant for a session,
so host reconnects and rendition switches need no new sender report. The cost is that video is not in
sync with the audio, which starts live, until it has caught up.

A/V sync was measured with a flash and a beep from ffmpeg, in the first 4 s after a join. The flash led
by 73 to 100 ms in two runs, and Chromium's own `estimatedPlayoutTimestamp` values explain 65 and 77 ms
of that. So the mapping through two relays is right within about 20 ms, and the rest is Chromium's audio
buffer. A third run, at a load average of 80, led by up to 212 ms.

## Catch-up delays the first frame

The first version began to catch up right behind the keyframe. That filled the link's queue, and the
keyframe's repairs waited behind it. First frame p50 / p95 in ms, 200 viewers each:

| Real-time speed until | cell_weak | cell_edge |
|---|---|---|
| No limit | 310 / 554 | 927 / 1,215 |
| First feedback, at most 200 ms | 259 / 384 | 728 / 1,101 |
| First feedback, at most 400 ms | 259 / 384 | 596 / 1,205 |
| 400 ms | 258 / 362 | 504 / 945 |
| 700 ms | 258 / 362 | 504 / 903 |
| 3 RTT, at most 700 ms (chosen) | 259 / 390 | 511 / 1,165 |

wifi (60 ms) and cell_good (83 ms) did not change. 3 RTT lets them start catching up after 75 and 165 ms.
Its cell_edge p95 is worse, and moved between 950 and 1,165 ms under later burst changes. These figures
assume an RTT of 100 ms until the first feedback; whep-first-frame.md adds the handshake's RTT.

## Bursts

Packets lost in 20 s with 50 kB keyframes through a 20-packet queue at 5 Mbit/s:

| Change | Lost |
|---|---|
| Bursts of 16 packets | 34 |
| Bursts of 9 | 3 |
| Keyframes in half bursts | 3 (with 50 to 70 kB keyframes, over 30 s: 25 to 14) |
| One frame interval of idle time after the first keyframe | 0 |

The smaller bucket cost 8 to 9 ms of first-frame time on wifi and cell_good. A typical frame is still one GSO send.

## Moving up a rendition

A 300 kbit/s rendition has frames of 1 or 2 packets, which say almost nothing about capacity. After the
link went from 0.8 to 30 Mbit/s:

| Probe | Time to the 2 Mbit/s rendition | Cost while the link is still slow |
|---|---|---|
| None | Over 30 s (the estimate reached 1.6 Mbit/s) | None |
| 28 RTX repeats at twice the rate, ahead of video | Under 4 s | Live frames delayed by about 170 ms |
| 22 repeats at 1.3 times the rate, in idle time (chosen) | Under 4 s | 22 packets every 4 s |

## Outages

- A browser cannot NACK its first packet, so that one is also sent by RTX after 200 ms. Packets before the
  base of the first transport-cc message are resent too.
- After more than 1.5 s without feedback, repairs no longer reach back far enough. The viewer restarts
  from the cached keyframe instead of waiting for the next one. With a GOP longer than the outage, it sees
  some frames twice, at 4 times the speed. A viewer without transport-cc still waits for a keyframe.
- The simulation passed this while Chromium froze for good. The show had no audio, the lag paused the
  video, and so no packet ever elicited feedback again. Lag now pauses video only while feedback arrives
  and shows a link that is too slow. The simulation has a variant without audio.
- One Chromium run got 760 kbit/s on a 5 Mbit/s link with 3% loss, and the estimator was suspected. The
  feedback showed no loss and stalls of one RTT: Chromium had moved to the emulator's TCP candidate.

## The first packet's copy

A pion/webrtc 4.2 viewer never starts its track if it handles an RTX packet before the first original.
Each run joined 12 pion viewers on loopback, with four concurrent runs on 2 cores:

| Copy of the first packet | Runs in which a viewer got no frame |
|---|---|
| At once | 6 of 14 |
| After 200 ms (chosen) | 0 of 98 |

The delay makes the race unlikely but does not remove it. From a handshake RTT of 100 ms, the RTX copy of
the first keyframe still follows the original at once. That case was not run with pion.

## Feedback parsing

`rtcp.Unmarshal` makes 46 allocations (1,360 bytes) for a transport-cc message about 28 packets. The parser
in `rtcp.go` makes none, and took 0.5 µs against 8 µs on the busy machine
(`go test ./internal/webrtc/rtpmedia -run '^$' -bench . -benchmem`). A test compares it with pion's encoder.
Sender reports, once a second, still use pion.
