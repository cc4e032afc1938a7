# Playback: the audio device as the clock

This replaces the designs of catch-up.md and playout-buffer.md. [speed-cap](speed-cap.md) has since changed the speed and the join.

## Problem
0.1.0 avoided freezes by playing at 0.25 to 1.5 times real time, which no audio device does. With the experience metrics, most of its
viewers never settled on experience.toml (experience-metrics.md).

## Structure
- `playout.Player` makes all decisions on the network goroutine, against a clock that runs by wall time. `playout.AudioOutput` follows that
  clock on the audio thread and publishes its drift, which moves the clock. They share only atomic variables.
  We considered one state machine under a mutex, driven by the pulls. It stops the video of an app that mutes by not pulling, and a preempted
  network goroutine blocks the audio thread. We did not build it.
- The decisions are steps: a packet or a gap, and a sample count. `audio.Renderer` computes their samples, and the load generator does not.
  A test requires identical samples and presentation times both ways.
- The stretcher trails its input by up to 20 ms instead of looking ahead. So it needs no buffer of its own, and each step has an exact length.

## Method
`experiments/playback --trials 400 --seed 1001`: virtual time, experience.toml's links, 0.1.0's rate controller, no passes or address proofs.
Half of the viewers meet a crash after 20 s, and half a network switch, so those shares have about 3 points of noise. Impaired seconds leave the
fault out. Video decoding takes no time, which flatters a join that decodes 30 frames unseen. Times are in ms.

## Buffer
![Viewers who notice a fault, against live delay](playback.svg)

| Target | Live delay p50 / p95 | Impaired | Notice a crash | Notice a switch | The same three without stretching |
|---|---|---|---|---|---|
| 250 | 333 / 666 | 0.57% | 89% | 86% | 2.09%, 62%, 83% |
| 400 | 466 / 700 | 0.26% | 25% | 66% | 1.17%, 27%, 61% |
| 600 | 666 / 766 | 0.02% | 9% | 37% | 0.91%, 14%, 42% |
| **800** | 866 / 966 | 0.01% | 5% | 23% | 0.82%, 10%, 34% |
| 1,000 | 1,066 / 1,166 | 0.01% | 4% | 13% | 0.77%, 9%, 30% |
| 1,300 | 1,366 / 1,433 | 0.00% | 1% | 3% | 0.61%, 8%, 25% |

800 is the largest of these within the 1 s budget. Without stretching (`--on-frame`) a larger target gains little, because a viewer who joins at a fresh
keyframe can never fill the buffer. Stretching by at most 2.5% is as smooth as 9.5%, but the delay p95 is still 1,533 after 20 s.

## Join
One change per row.

| | Settled p50 / p95 | Delay p80 / p95 after 5 s | Impaired |
|---|---|---|---|
| **Chosen:** wait up to 400 ms for the backlog where the link has room, else play on | 300 / 810 | 933 / 1,600 | 0.01% |
| Wait up to 160 ms, and skip later if that was too short | 300 / 1,550 | 900 / 1,600 | 0.01% |
| Never wait, and skip later where the link has room | 480 / 1,546 | 900 / 1,600 | 0.01% |
| Also skip once on weak links (`--max-excess 450ms`) | 330 / 1,133 | 900 / 1,000 | 0.61% |

Earlier versions, with 600 viewers from seed 1:

| | Settled p50 / p95 | Delay p80 / p95 after 5 s | Impaired |
|---|---|---|---|
| Neither wait nor skip; start with RTT + 60 ms buffered | 300 / 1,030 | 1,433 / 1,833 | 0.05% |
| Wait up to 160 ms, never skip; start with RTT + 60 ms | 340 / 1,020 | 1,333 / 1,833 | 0.01% |
| The same, start with 60 ms (kept) | 300 / 852 | 1,300 / 1,766 | 0.00% |
| The same, start with 30 ms | 290 / 851 | 1,366 / 1,733 | 0.01% |
| Everyone near live within 5 s: sender or player skips on weak links | 370 / 1,584 | 900 / 966 | 0.44% |

We expected a start to need one repair's worth of buffer. It does not: the first second has parity, and the backlog fills the buffer faster than a loss drains it.

The real trade-off is the last row. About a tenth of the joiners are on a weak link and meet an old keyframe. They either lose a second of the
show in a visible jump, or are 1 to 2.4 s behind for up to 15 s. We chose the second. Two tests that required 1 s of delay within 5 to 10 s on such links now
allow 18 s, and one of them forbids the skip instead. The tests of outages and crashes kept their limits.

## Real processes
experience.toml at `cores8`, just before the new rate controller (with passes and address proofs), four runs side by side on 32 EPYC cores:

| Seed | Settled p50 / p95 | Impaired, first 65 s | Notice a crash | Notice a switch | Live delay p95 |
|---|---|---|---|---|---|
| 6 | 205 / 814 | 0.16% | 2.5% | 24% | 965 |
| 7 | 233 / 973 | 0.16% | 1.5% | 27% | 988 |

Seeds 6 to 8 with the new rate controller were invalid: the host withheld a third of the CPU time, and the generator's p99 lag was 36 to 56 ms. They had 1.6% to 4.3% impaired
seconds, and all three missed the limit on resettling after the partition. In virtual time, that controller changes the chosen design's figures to 300 / 830 and 0.04%.

## Failures found
- A change of speed at "now" moved frames that the app already had, and a quarter of the viewers of a show without audio noticed a crash by its jerk. It now
  takes effect after the delivered frames: 6%.
- The clip of flashes has tiny video, and found two faults that the synthetic show hid. The whole video backlog left in one burst and moved the start of the
  audio to live, so the sound began 1.5 s late. With that fixed, the audio backlog, which bypasses the pacer, flooded a 700 kbit/s link and froze the
  picture for 6 s. It now takes at most a twelfth of the link.
- The live edge packet followed the first burst of the backlog, so some viewers started before they knew that a wait would pay. It now follows the keyframe.
- Slowing down whenever the video was low kept a link that is too slow 1.2 to 2.2 s behind. Video that the sender skips no longer counts.
- Against a 0.1.0 relay, which skips in most joins, a viewer below its target delay froze for the length of the skip. It now closes that gap.

## Not solved
- A 10 s GOP settles in 1,948 / 6,326, and a 4 s GOP in 450 / 1,991. Sound and motion start as early as with 2 s, but a picture over 3 s old counts as impaired. The
  relay's egress limit of twice the bitrate, after a burst, bounds the catch-up.
- cell_edge (200 ms, 5% loss, 1.4 times the bitrate) settles in about 1,100 / 2,600. Its buffer fills too slowly to hide the first repairs.
