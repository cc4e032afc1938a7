# Leaving a dead region

## Problem
In `region-loss.toml`, release 0.3.1 froze a dead region's SDK viewers for 5,774 ms at p95, and its new viewers waited 1,389 ms at p50.

- A recovery first probed another region after 1 s, in every third round, and waited 400 ms after the answer. The join then waited for its two round trips.
- Every viewer took the next region of its list, which had no room for all of them.
- The region's gateways were dead too, so each new viewer waited for its pass in vain, and then 480 ms for its own region.

The waits had a reason. A dead region and a tunnel are equally silent, and a link that returns may reach a distant region first.

## The limit
A viewer needs the last packet's trip and the silence timeout of about 150 ms to notice anything. Tickets are regional, so two round trips to the next region follow.
The 95th percentile is where the 200 ms link begins. At a backbone of 81 ms and with 15 ms of jitter per trip, that is 100 + 150 + 2 × 311, or **about 870 ms**.

## Decisions

### The confirmation overlaps the handshake
The first answer of another region proves that the link works. The own region is asked again at that instant, and has one round trip. The other region's Hello takes
longer than that, so the proof costs no time, and the join itself can be the probe. With a pass, no second round trip follows, so the server flight is held while the keyframe arrives.

| Option | Round trips to the other region | Why not |
|---|---|---|
| Probe, wait 400 ms, join (before) | 3, and the wait | |
| Probe in the first round, then join | 3 | By arithmetic, 200 ms later on the slowest link. It remains for a viewer without a survey. |
| **Join after the first round, beside the probes** | 2 | |
| Join at the start of the silence | 2 | It saves 120 to 160 ms, but each radio stall would cost another region a handshake. Not built. |
| Tickets or early media across regions | 1 | P2 would need a quorum across regions, and early media from a position would hand out the stream without a session. |

The join first started 120 ms into the recovery. A relay's crash then cost other regions 0.175 handshakes per viewer, from links whose probes were still on their way. At 1.25 RTT, from 120 to 160 ms, it costs 0.052.

### The viewers divide before the death
All viewers choose within 100 ms, so a refusal can correct only one of them at a time, and a round trip late. Each playing viewer therefore probes its nearest other regions once a minute.
The answers give the round trip, the region's spare capacity, and relays that suit the show. The viewer's own relay states the size of the crowd. The viewer draws its rank in that crowd, and the ranks fill
the nearest region to 75% of its spare capacity, and then the next.

- Shares in proportion to spare capacity need no crowd size, but would send a small crowd across the world.
- Relays could name the fallback instead. They would need every region's load, and know their own distance to it, and not the viewer's.
- An estimate from before a surge would send everyone to the nearest region. So a change of the crowd by an eighth repeats the probes.

### An expired token
A session outlasts its token, but the join in another region does not. We first ignored `token_expired` for a second, so that a late region would keep its viewers. That would have added a second for every viewer of an app
with short tokens. Now only a viewer who cannot refresh its token waits.

That second first counted from the start of the recovery, so a longer outage of the link used it up. On real processes, 1 of 8 such viewers on TCP stopped with `token_expired` beside
its healthy region, on a link that failed 30 times. It now counts from the first refusal.

### An outage on TCP
In two runs on real processes, each with 38 outages of 0.3 to 1.6 s and some with 35% loss afterwards, 3 of 24 viewers on TCP left their healthy region, and none of 40 on UDP. With release 0.3.1, 2 of 12 left in the first run.
The probable cause is that the connections to the own region are in TCP's backoff while a new one to another region gets through. A longer confirmation would delay each failover on TCP by as much, and was not tried.

### The gateways' failure is remembered
`hedge.Call` asks the next gateway when one is late, and later calls skip it. Only a call that nobody waits for tests it, once a second. A pass of another region is then good evidence that the
viewer's region is dead, so the join tries both at once. If only the gateways are dead, the own region still wins, and the link carries one keyframe in vain.

### The nearest region is measured until something answers
The first version sent one probe to each region, once. On real processes with round trips of 200, 30 and 110 ms in the bootstrap document's order, it often kept a distant region for the whole show.
Two probes per region at the start, and one every 120 ms until the first answer, corrected that. After an outage, a region that is under 120 ms more distant can still win.

| Viewers in the nearest region, of 24 | One probe | Repeated |
|---|---|---|
| One of its three entries is dead | 17 | 24 |
| 5% loss | 20 | 24 |
| The link is down for the first 0.3 to 0.6 s | 0 | 24 |
| The link is down for the first 1 to 1.3 s | 22 | 23 |

### Nobody returns
Moving back would cost a full handshake and a risk of a freeze, to gain a shorter round trip until the next swipe. New viewers return as soon as a gateway answers.

## Results
Real processes at `cores32`, six runs of six: three of d85477b4, and three of 37cde77a. "Admitted" counts from the death.

| Seed | Backbone, ms | Viewers to the nearer and the farther region | Refusals | Join sent, p50 | Admitted, p50 / p95 | `recovery_ms` p95 |
|---|---|---|---|---|---|---|
| 941 | 81, 133 | 823, 460 | 0 | 339 | 678 / 1,042 | 1,056 |
| 942 | 55, 131 | 776, 511 | 0 | 349 | 661 / 987 | 1,007 |
| 943 | 51, 138 | 849, 452 | 0 | 346 | 651 / 983 | 1,022 |
| 951 | 118, 133 | 783, 502 | 0 | 339 | 734 / 1,096 | 1,138 |
| 952 | 59, 91 | 899, 407 | 0 | 335 | 620 / 985 | 872 |
| 953 | 46, 53 | 763, 523 | 0 | 340 | 593 / 965 | 776 |

The admission's p95 is about 1.2 times the limit for each run's nearer region. The median admission took 31 to 36 ms more than its two round trips, mostly jitter. The rest is the 120 to 190 ms in which the own region may answer, and the farther region's share.
The few viewers over 1.5 s were on the 200 ms link. Some had been in a recovery already, with media still arriving, which cancelled the fast path. The end of that media now starts it again.
A viewer whose region answers a probe just before it dies still takes the slower path: one of seed 953 sent its join after 1.7 s, probably for that reason.

In one more run (seed 954, backbone 46 and 50 ms), no viewer had a pass, and the region returned after 10 s. Its new viewers had their first frame after 381 ms at p50 and 809 at p95, over a window of which 9 s
of 23 were before the return. No playing viewer joined again, and new viewers were at home within a second.

Alternating with release 0.3.1, two runs each of `regions.toml` had a `recovery_ms` p95 of 2,372 and 2,651 before, and 0 after, for the region's death. One of the two missed the goal that no viewer
below a dead root reconnects: 0.7% did, and we did not find out why. One run each of `experience.toml`, which has one region, met and missed the same limits.

`go test ./internal/native/viewer -run '^$' -bench Regions -benchtime 1000x` runs the engine in virtual time, on the links of `showtime.toml`, with other regions 60 and 150 ms away. No viewer has a pass.
A fault's time is the end of the last freeze within 3 s, so the first row's "before" is cut off.

| p50 / p95, ms | Before | After | Viewers who left their region | Handshakes in other regions, before and after |
|---|---|---|---|---|
| The region dies | 2,471 / 2,914 | 0 / 831 | All | 1.0, 1.0 |
| A tap beside a dead region | 1,296 / 1,471 | 600 / 1,242 | All | 3.0, 1.0 |
| An outage of the link, of 0.2 to 3.2 s | 114 / 322 | 114 / 431 | 0 of 1,000 | 0, 0.35 |
| The relay crashes | 0 / 0 | 0 / 0 | 0 of 1,000 | 0, 0.05 |
| A tap | 168 / 614 | 168 / 626 | 0 of 1,000 | 0, 0 |

The outage's p95 lies on the edge of the 200 ms link's 5%, where a few samples move it. With 200 outages on that link alone, the mean was 1,003 ms with one region and 1,001 with three. On the 110 ms link, it was 227 and 239.

## Cost
- A playing viewer sends about two probes of 420 bytes a minute. In the six real runs, no other region answered a join of a viewer whose region was alive, in 26,000 taps.
- An outage of under about 1.2 s costs another region one unfinished handshake.
- A region whose relays all pause for over about half a second loses its viewers, where they used to wait for 1.5 s.
- Probes need no token, so anyone can learn a region's spare capacity to within an eighth.
