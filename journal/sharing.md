# Sharing a bottleneck on any seed

Figures come from `mediasim` in virtual time. A *seed set* gives every viewer of the two sharing tests other jitter, and fails if any
limit of any of a test's six bottlenecks does not hold:
`go test ./internal/loadtest/mediasim -run NineInTen -v -seed-sets 20 -seed-offset N`.

## Problem
Both tests passed on their one committed seed set. On ten others, sharing with TCP failed 9 times (an eighth of the link, against a
quarter) and sharing a cell 7 times. [The controller](congestion-control.md) had been tuned to a seed.

## Causes, from traces
1. **A foreign queue lowered the capacity.** Packets that met a queue formed a train, whose arrival rate was taken for the link's. Beside
   TCP the queue is not the viewer's, so the sample was its own send rate, and it stayed on 250 kbit/s.
2. **Each keyframe cut the limit by 20%**, for five losses, until the limit passed under the rendition.
3. **A viewer who starts behind a full queue is blind.** The queue becomes its minimum delay and the drops its background, so it tolerated
   44% loss. It upgraded at that loss, and sent three times its rendition in parity and repairs. A false route change made earlier viewers blind too.
4. **A cell's viewers upgraded together**, because they had been downgraded together and waited the same 4 s.
5. **Nothing made shares converge** in a deep buffer without loss. The lowest rendition's only trains are keyframes, which meet everyone's
   keyframes, so its estimate stayed at 600 kbit/s beside a neighbour on 2 Mbit/s.

## Steps
Each row includes the kept rows above it. With 10 sets, a difference of two is noise.

| Change | TCP sets failing | Cell sets failing | Kept |
|---|---|---|---|
| Release 0.2.0 | 9 of 10 | 7 of 10 | |
| A train that the link keeps up with cannot lower the estimate; mild loss has a floor; lag does not deepen a downgrade | 1 of 10 | 7 of 10 | Yes |
| A random wait in proportion to the upgrade's step, and a floor under the standing-queue cut | 1 of 10 | 8 of 10 | No |
| The queue's amplitude in a GOP as a price | | 6 of 10 | Replaced |
| The estimate grows while the queue is empty | | 5 of 10: 1,200 kbit/s fixed, 600 worse | Behind a shared queue |
| A rendition may use all of the rate, not 92% | 0 of 10 | 6 of 10 | Yes |
| The queue's mean delay as the price | | 3 of 10 | Yes |
| The new playback rules, merged from other work | | 15 of 20 | |
| Over 15% loss is congestion, whatever the background | | 2 of 20 | Later removed |
| Without each of: distrust after a route change, a loss rule in the policy, an early end of failed upgrades | | 1, 2 and 1 of 20 | All removed |
| The same design on the next 20 sets | 1 of 20 | 5 of 20 | |
| Sliding windows, golden-ratio turns, a price linear in the bitrate, no route change within a keyframe queue | 28 of 30 | 2 of 30 | Yes |
| The price applies only if the viewer alone leaves the link idle, and two windows agree | 1 of 20 | 3 of 20 | Yes |
| Small changes of five constants; first use of sets 7,001 to 7,020 | 0 of 20 | 5 of 20 | Yes |
| Above 320 ms of minimum RTT, 5% loss suffices (deep buffers only, sets 7,001 to 7,030) | 0 of 30 | 2 of 30 | Yes |
| The same on unused sets, 9,001 to 9,040 | 1 of 40 | 1 of 40 | |
| Without the 15% rule, sets 11,001 to 11,020 | | 0 of 20 | Yes |
| The long RTT ends at 550 ms, sets 13,001 to 13,020 | 0 of 20 | 3 of 20 | Yes |
| **The code of de8c9e6 on unused sets, 20,001 to 20,060** | **3 of 60** | **1 of 60** | |

`experiments/congestion/sharing-variants.patch` has the removed parts, each behind a variable, for commit 688853b.

## Wrong guesses
- I landed the 15% rule after running only the media tests. It broke the session simulation (6 of 200 seeds did not recover on links with over 10% loss) and
  the 24 kbit/s uplink, whose first RTT is 910 ms. A minimum of lost bytes did not help. Only the rule for a long RTT remains, up to 550 ms.
- I expected the upgrade policy to be the cell's problem. Most failures were blind viewers, in the seconds after the crowd had joined.
- The price first took a viewer's own keyframe queue on a private 2.5 Mbit/s link for a crowd. The TCP test caught that before its download began.
- Forbidding all route changes after a large queue starves a viewer beside TCP: taking TCP's queue for the route is how it competes.
- Growth of the estimate without a shared queue synchronized eight WHEP viewers in a shallow buffer (load 1.31, against 0.98).
- A lower floor for mild loss (20 or 35 kbit/s, not 50) calms shallow cells, and fails 4 and 3 of 30 TCP sets.

## Cost
Ten viewers on 21 Mbit/s with 400 ms of buffer now get 54% of it in video, not 77%, because the top rendition yields early. 40 viewers for each
link class of `experiments/congestion`, seed 5, one run each. "After" includes the 5% speed cap.

| Mix | Impaired, before | After | kbit/s, before | After |
|---|---|---|---|---|
| cellular | 1.00% | 1.18% | 1,807 | 1,796 |
| Its limited uplink | 5.30% | 4.25% | 970 | 1,200 |
| untuned-commute | 3.87% | 3.88% | 920 | 933 |
| untuned-sports | 0.44% | 0.15% | 2,808 | 2,876 |

## The roomy cell
A viewer had a turn for 2 Mbit/s in 1.8% of its windows. Median video share of the link, on sets 1 to 20:

| Turns | Share | Kept |
|---|---|---|
| Inversely proportional to the square of the bitrate | 53% | |
| Inversely proportional to the bitrate above 800 kbit/s | 57% | At all bitrates, also 57% on sets 15,001 to 15,020 |
| More frequent at a low mean delay | 56% | No |
| Both | 59% | No, it needs another rule |

On the unused sets 15,001 to 15,060, 2 TCP sets and 4 cell sets failed, both before and after. Three of the four are blind viewers at 600 kbit/s with a 400 ms queue.

## Attempts at a general rule for a hidden queue
The rule for an RTT of 320 to 550 ms is a special case, and it stays. Without it, these cell sets of 1 to 20 fail:

| Replacement | Sets failing (2 with the rule) |
|---|---|
| None | 18 |
| The background loss is forgotten when the minimum RTT falls by 30 ms | 10 |
| Only the first packet of a burst measures the background loss | 14 |
| Both | 5 |

## Ladders
The same runs. Settling on ladders improved on five classes, and got worse on three.

| Link | Settled p95, before, ms | After | Load p95, before | After |
|---|---|---|---|---|
| lte_city | 620 | 1,135 | | |
| lte_driving | 2,922 | 3,056 | | |
| wifi_venue | 4,720 | 3,182 | 1.16 | 1.13 |
| train | 6,824 | 3,756 | | |
| deep_buffer | 4,836 | 4,596 | | |
| station_wifi | 8,004 | 10,540 | 1.18 | 1.29 |
| shared_dsl | 2,720 | 1,795 | 0.92 | 0.86 |
| policed_plan | 2,432 | 1,758 | | |

A joiner in a crowded cell still starts with a guess of 5 Mbit/s and fetches a backlog. That is most of the remaining overload.
In 20 simulated cells of `cellular.toml`, 71 of the 91 seconds above a load of 1.15 fall into the 15 s of joins. Eleven changes of the controller's constants each left the p95 at 1.13 to 1.17, against 1.16 to 1.17.
Turns for upgrades after any congestion gave 1.15, for 2% of the picture. None was kept, so the margin to the scenario's 1.2 is thin: seven real runs had 1.06 to 1.18.
