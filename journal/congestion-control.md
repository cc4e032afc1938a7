# Congestion control on shared bottlenecks

Unless marked otherwise, figures come from the real sender, receiver and playout in virtual time, with modelled handshakes and
no churn: `go run ./congestion` in `experiments/`, and the `congestion_test.go` files of `mediasim` and `rtpmedia`.

## Problem
The [rate control](rate-control.md) measured a link's capacity and paced at 1.25 times that. On a fast link that many viewers
share, each measures the whole link, and a 50 ms queue overflows before its delay lowers the gain. Losses then raised the repairs
and the parity. With 100 viewers behind an uplink of 0.7 times their top rendition, the relay offered 2.89 times the capacity
(p95), and 34% of seconds were impaired. A show's keyframes reach all viewers at once, so the queue overflows at a low mean load too.

## Design
The capacity estimate stays, because it gives fast first frames and few sends. Beside it is a limit with additive increase and
multiplicative decrease, which is unlimited until a signal. An uncongested viewer is therefore paced as before. The loss signal
is a cumulative sum over the link's own background loss, in which a run of losses counts as two. One rendition policy serves both stacks.

## Alternatives
Each cell is impaired seconds and video kbit/s; the uplink column adds the p95 of the offered load. There are 50 viewers for each
link class, on a seed that was not used for tuning. The two untuned mixes were first read after the constants were fixed. With so
few viewers, differences under about a fifth of the impairment are noise. `experiments/congestion/variant.sh` builds each variant.

| Variant | cellular | untuned-commute | untuned-sports | cellular, limited uplink | Constants |
|---|---|---|---|---|---|
| before | 1.34%, 1856 | 8.95%, 974 | 1.51%, 2849 | 13.3%, 1355, 2.14 | The earlier controller and rendition rule |
| policy-only | 0.86%, 1824 | 8.73%, 938 | 0.38%, 2824 | 26.0%, 1284, 2.78 | `minSignalScore=1e9 standingQueueDelay=time.Hour` |
| any-loss | 1.72%, 1370 | 7.73%, 748 | 1.74%, 2173 | 2.9%, 778, 0.85 | `minSignalScore=0.1 maxBackgroundLossRate=0` |
| delay-only | 0.94%, 1787 | 4.39%, 904 | 0.35%, 2826 | 4.0%, 1193, 1.09 | `minSignalScore=1e9 standingQueueDelay=40*time.Millisecond` |
| loss-only | 1.00%, 1814 | 2.69%, 934 | 0.24%, 2830 | 5.7%, 993, 0.99 | `standingQueueDelay=time.Hour` |
| chosen | 1.04%, 1798 | 2.77%, 919 | 0.33%, 2821 | 5.1%, 991, 0.94 |  |
| no-lag | 0.97%, 1811 | 3.25%, 939 | 0.39%, 2843 | 4.0%, 1138, 0.97 | `maxCatchUpShare=0` |
| cautious | 0.66%, 1740 | 2.48%, 854 | 0.10%, 2568 | 3.8%, 937, 1.00 | `keepShare=0.7 UpgradeShare=0.55` |
| eager | 1.63%, 1831 | 6.64%, 970 | 1.77%, 2862 | 5.9%, 1257, 1.02 | `UpgradeShare=0.85 riseDuration=time.Millisecond minUpgradeDelay=time.Second` |

![Picture quality against impairment](congestion-control.svg)

- The rendition policy alone helps on access links, and does not stop the collapse.
- Backing off at any loss, as Reno does, gives up a quarter of the picture and is no smoother.
- Delay alone is close on these mixes, but TCP starves it: with a threshold of 60 ms, a viewer kept 568 kbit/s of a 6 Mbit/s link, against 1,998 at 200 ms.
- Loss alone is as good as the choice here. It fails behind deep shared queues: ten viewers with 400 ms of buffer had 11.7% of seconds impaired,
  and 4.3% with the standing-queue signal. That signal costs `lte_driving` 5% of its picture.
- The lag term cut `lte_driving` from 5.6% to 4.5% with 150 viewers, for 80 kbit/s. The table does not confirm a gain.
- The cautious policy is smoother, for 3 to 9% of the picture. It would hold a steady 3.5 Mbit/s link on 800 kbit/s after one downgrade, so it was not chosen.

## Steps, each against the state before it

| Change | Measured on | Before | After |
|---|---|---|---|
| The limit, no parity under congestion, and a first shared policy | Uplink: impaired; load p95 | 34.1%; 2.89 | 5.0%; 1.09 |
| Upgrades follow the rate with a time constant of 4 s, not 1 s (3 s kept) | Deep shared queue: impaired | 23.7% | 7.9% |
| A signal threshold that grows with the background loss | Links of `experience.toml`: impaired | 0.14% | 0.08% |
| Cut to the delivery rate only under overload, and to 1.25 times it, not 1.5 | Uplink, worst of four onset phases: load p95 | 1.19 | 1.07 |
| Treat every first signal as an overshoot (kept only for a path's first 3 s) | Uplink: load p95 | 0.97 | 1.23 |
| Cut to 1.25 times the delivery rate at every signal (not kept) | Beside TCP on 6 Mbit/s, 50 ms queue: kbit/s | 1,998 | 1,101 |
| A decrease factor of 0.7 (not kept) | Uplink: impaired; kbit/s | 4.6%; 1,201 | 6.1%; 1,107 |
| A lowest pacing gain of 0.2 (not kept) | `lte_driving`: impaired; kbit/s | 5.55%; 1,616 | 5.74%; 1,591 |
| No smoothing of a falling capacity (not kept) | The same | 5.55%; 1,616 | 5.36%; 1,574 |

Ten viewers with RTTs of 30 to 75 ms have a Jain index of 0.80 to 0.95 over six bottlenecks (0.66 to 0.98 before), and at most 2.8% of
seconds impaired (45% before). Renditions are up to three times apart, which limits the index. Beside a TCP flow, a viewer gets 25 to 33% of the link
in video, and TCP over half. I expected TCP to starve the earlier controller, and it did not. Eight WHEP viewers behind one cell offered 1.32 times its
capacity in the worst second before, and 0.94 with the limit.

## Real processes
`cellular.toml` at `cores8`, shrunk to 0.15 on a shared 8-core machine and before the last change to the cut, met every required limit with seed 7:
1.47% impaired, 1,783 kbit/s and a load p95 of 1.14. Half of the limited relay's viewers moved. Seeds 8 and 9, shrunk to 0.3 and run together, failed with
16 to 18% impaired and load p95s of 1.11 and 1.15. In both, the generator's lag rose to 66 to 267 ms at the same moment and the packet rate then halved, so
the likely cause is the machine. That is not confirmed.

## Failures found
- The first uplink runs all began on a keyframe. Other phases put the keyframe into the overload's second second, and showed a load of 1.19.
- A limit that follows the sender's own delivery rate traps it: on a low rendition, each mild loss cuts it below the next one.
- Jitter made a slow link's queue pass for a longer route. The link must now look 35% idle, not 20%.
- **Large keyframes.** The egress budget's burst was 2 s at twice the bitrate, 300 kB at 600 kbit/s, so a 500 kB keyframe stalled. WHEP has no such budget.
- **An MTU of 1,240.** A chunk's size follows from the frame's, on every relay and in released SDKs, so it cannot shrink. The sender detects the loss of large
  datagrams and sends halves. Released SDKs still get no picture there. WHEP datagrams are now 1,200 bytes.
- With those, one WHEP test's seeds lost a repair twice, and with it the rest of a GOP. A repeated repair is now sent twice from an RTT of 150 ms.
- **A 24 kbit/s uplink.** I took the loss reports for the cause, and a budget for them was not enough. Late feedback started a restart, whose padded requests
  delayed the feedback further: 33 to 36 restarts a minute with a deep buffer. The SDK now waits for its earlier requests first. The join still takes up to 10 s to
  settle there. The report budget probably costs lossy links something: with it, recovery p95 in `experiments/playback` went from 67 to about 200 ms, and p99 from 620 to about 800.

## Limits
- A fade shorter than a GOP cannot be followed, because a change needs a keyframe. That leaves `lte_driving` at about 4% under most policies. Sending the lower
  rendition from its previous keyframe, to be decoded unseen, is the next thing to try.
- An overload's first second is offered at 1.4 to 1.9 times the capacity, and a crowded cell stays near 1.15 at p95: joins and upgrades are its probes.
- Without simulcast, a link that is 4% too small now gets 1.06 times its capacity, not 1.27, but 27% of seconds are impaired, not 17%.
- A relay does not announce its full uplink, so a new viewer learns of it from a refusal.
