# A deep overload

## Problem
With 30% of their CPU time, the relays of `brownout.toml` at `cores8` collapsed: 6.5% of the seconds were unimpaired, 76% of the sound was
undamaged, and 73% of the attempts had no answer. At 45%, those figures were 69.5, 98.9 and 0%.

## Diagnosis
All runs are at `cores8` on a shared 32-core machine, four at a time, with `perf` on one relay and a trace of the controller. The collapse was a loop
that the onset started, on top of sends that cost too much.

1. **The cheapest viewers took the most sends.** GSO needs equal sizes, and only chunks of 80% of the maximum were padded. Each frame of a 250 kbit/s rendition, each
   audio bundle and each hint began a new send. At 45%, a relay made 15 sends per viewer-second for 4.4 to 8 batches.
2. **The first reaction was too shallow.** Video was 800 ms late at the first suspension, and 1,400 ms after it. The controller kept all that its estimate allowed, which left no time
   for the backlog. Queued frames of suspended viewers were still sent.
3. **Reads were tied to polls,** 64 to 64, and a step took 100 to 260 ms of wall time. The relay read 920 datagrams a second and its sockets dropped 1,080. Reports and requests
   waited for seconds, so senders stopped, viewers restarted, and each answer came too late to count.
4. **Viewers who timed out left the census.** It fell from 408 to 212, and the controller took that for room: it ended suspensions while video was 2 s late.
5. **The hint expired,** and with it the SDK's backoff. The relay then accepted 65 TCP connections a second. The shard had 46% of the CPU time, and its polls 20%.

## Roofline
A viewer of 2 Mbit/s costs about 950 µs a second before the fault, so 30% leaves 285 µs. The profile at 45% suggests 9 µs for a send with its poll, 1.35 µs for each datagram in
it, 7 µs for a report, and 20 µs a second for the census. On loopback, the sender also pays for the delivery.

| Estimate per viewer-second | Sends | Datagrams | Reports | µs | Cores for 400 |
|---|---|---|---|---|---|
| Sound alone | 4.4 | 13 | 3 | 100 | 0.04 |
| With 250 kbit/s of video | 4.4 | 46 | 4.4 | 150 | 0.06 |

About 0.03 cores do not depend on the viewers: waking seven threads at each SIGSTOP and SIGCONT, the cascade (3% at 30%), joins and refusals (4%), gossip and garbage collection (about 1% each).
So the lowest rendition for everyone fits down to about 24% of the 0.38 cores, and sound down to 18%. With the changes below, a relay at 30% makes 5.9 sends per viewer-second,
reads 4.5 datagrams, and spends 53% of its time in polls.

## Changes
| Cause | Change |
|---|---|
| 1 | A large batch is padded to one size, and its hint is the send's last, short datagram. That also reveals the loss of the last audio at once. |
| 2 | Suspension deepens with the lateness, and discards queued frames. A pause whose backlog grows is not excused. |
| 3 | Up to six reads of feedback precede a batch of polls. A request queue of 250 ms refuses handshakes, and one of 800 ms is dropped. Reports without a loss come every 400 ms, and not 250. |
| 4 | No suspension ends while viewers are timing out. |
| 5 | The backoff lasts for the whole recovery, and adds the delay that the hint announces. |

Each part by itself, as the loss from leaving it out of `TestFleetPlaysThroughBrownout`. The figures are means of seeds 1 to 4, and single seeds differ by over 20 points. The simulation's
shows are thinner, so its 30% is harder than the scenario's. It does not model GSO's rule of equal sizes, so it cannot show the gain of the padding.

| Variant | 30%: impaired, % | Audio damage, ms/min | Restarts | 25%: impaired, % | Audio damage, ms/min | Restarts |
|---|---|---|---|---|---|---|
| Before all changes (seed 1 only) | 93.5 | 16,045 | 1,491 | | | |
| **All parts** | 39.6 | 251 | 7 | 75.0 | 1,394 | 135 |
| Without padding and copies of audio | 45.1 | 360 | 12 | 80.9 | 1,826 | 234 |
| Without the deeper and held suspension | 50.6 | 730 | 43 | 83.8 | 2,400 | 313 |
| Without the further reads | 39.5 | 343 | 4 | 68.7 | 2,825 | 386 |
| Without the limits of the request queue | 40.6 | 449 | 15 | 95.6 | 5,578 | 1,074 |
| Without the longer backoff | 53.3 | 483 | 56 | 76.7 | 1,202 | 170 |
| Without the rarer reports | 56.5 | 631 | 36 | 75.7 | 1,034 | 76 |

## Runs
Every run of `brownout.toml` with today's SDK on the 32-core machines, most of them cut to 35 s. The figures cover the fault. The quota follows the host's speed, and the
fixed costs follow it less, so **a fast host makes the same share harder**. Version 1 dropped requests at 300 ms. Version 2 also has the player that keeps its delay through a suspension,
which had cost each suspended viewer about 280 ms of sound. Version 3 has the corrections under "Failures".

| Share | Version | Quota, cores | Steal, % | Impaired: all, simulcast, % | Audio damage, ms/min | Unanswered, % |
|---|---|---|---|---|---|---|
| 60% | 1, without copies of audio | 0.212 | 13 | 6.5, 5.7 | 391 | 0 |
| 60% | 1 | 0.250 | 29 | 8.2, 8.2 | 411 | 0 |
| 60% | 2 | 0.211 | 2 | 6.4, 4.5 | 96 | 0 |
| 60% | 2, gradual suspension | 0.208 | 7 | 6.7, 4.8 | 95 | 0 |
| 60% | 2, also slow probing | 0.203 | 7 | 4.5, 3.0 | 77 | 0 |
| 60% | 3, seed 2 | 0.155 | 0 | 11.5, 10.0 | 142 | 0 |
| 60% | 3, seed 3 | 0.244 | 40 | 8.6, 5.8 | 184 | 0 |
| 45% | Before, profiled | 0.164 | 13 | 37.1, 13.0 | 900 | 0 |
| 45% | 1 | 0.161 | 26 | 18.4, 3.7 | 455 | 0 |
| 30% | Before, profiled | 0.119 | 13 | 95.8, 94.6 | 31,326 | 88.2 |
| 30% | Before, with the player of version 2 | 0.120 | 16 | 95.4, 94.1 | 28,924 | 90.3 |
| 30% | 1 | 0.119 | 62 | 38.1, 5.9 | 435 | 0 |
| 30% | 1, profiled | 0.132 | 19 | 34.6, 4.1 | 272 | 0 |
| 30% | 2, gradual and slow | 0.106 | 4 | 41.3, 10.1 | 373 | 0 |
| 30% | 3 | 0.063 | 0 | 66.3, 46.7 | 1,471 | 0 |
| 30% | 3 | 0.115 | 44 | 45.7, 13.2 | 578 | 0 |
| 30% | 3, without padding and copies of audio | 0.112 | 45 | 60.7, 35.9 | 1,276 | 0 |
| 25% | 1 | 0.100 | 13 | 46.7, 15.3 | 1,789 | 0 |
| 25% | 3 | 0.064 | 0 | 57.8, 33.7 | 1,431 | 1.3 |
| 20% | 1, profiled | 0.083 | 62 | 96.1, 94.0 | 6,665 | 19.3 |
| 20% | 2 | 0.065 | 2 | 94.4, 92.0 | 3,745 | 12.3 |
| 20% | 2, gradual and slow | 0.068 | 4 | 98.8, 99.1 | 22,140 | 72.2 |
| 20% | 3 | 0.047 | 0 | 98.6, 98.5 | 13,564 | 47.1 |

The run with 0.115 cores went on at 120%, and had 0.26% impaired seconds from 7 s after the fault.

**P7 does not hold at 20%, and did not in one of two runs at 25%.** At 20%, sound alone saturates the relay. The unanswered attempts there are mostly restarts, which count once for each round.

## Other clients
| Client | Finding |
|---|---|
| SDK of 0.2.0 | It moves without asking the target. At 45%, 161 of its resumes began in the first 2 s, while gossip can still show the other relay as open. Its optional moves now wait for 1.5 s, like those of WHEP. Together with the other changes, it made 0.017 and 0.010 resumes per viewer-minute at 60%, with 6.8 and 7.2% impaired. At 30% (0.118 cores), it had 0.048, 34.7% impaired and nothing unanswered. |
| WHEP, unanswered attempts | With the scenario's seed, one viewer's first POST takes 3.2 to 3.3 s, **also in a run without any fault**. That is 0.11% of the attempts, and fits two lost SYNs. The earlier 0.2% had a second attempt, after a NAT rebinding, which ends the viewer's HTTP connection. |
| WHEP, playback | 63.9% impaired at 60% and 90.2% at 30%, against 5% before the fault, with 307 and 1,173 ms/min of damaged audio. A viewer takes 47 sends a second, because its datagrams differ in size. At 60%, the relay stayed saturated with video 20 to 120 ms late, and lowered nothing. [Weighing that lateness higher](../experiments/whep-lateness/README.md) gave 73.4% and 669 kbit/s instead of 1,349, on a faster host. |

## Failures and wrong guesses
- **Garbage collection and gossip were suspects.** Together they took under 3% at 45%.
- **A deeper first reaction hurt a mild overload:** 14.3% impaired in the simulation at 60% (10 seeds). A gradual suspension from 420 to 540 ms gave 9.5%. At 20%, it postponed the
  first suspension by one step of 400 ms, so it now applies only if half of the load fits.
- **A probe went on until it failed.** At 60%, the capacity grew by 30% although keyframes already waited for 200 ms, and the next one suspended 131 viewers. Probing is now slow from 180 ms. Alone, that gave
  12.0% in the simulation, and nothing on top of the gradual suspension.
- **Dropping at one age leaves a standing queue of that age.** At 300 ms, restarts were dropped whose viewers still waited. At 800 ms, nine in ten went unanswered for 15 s. Drops now begin at 800 ms and
  end at 125.
- **A longer wait for a late relay keeps viewers on a slow root.** With the relay delay added to the earliest move, and reads ahead of the polls of child relays, `gray-failures.toml` had 7.4% impaired under slow roots,
  against 3.1 to 4.5% before. Without both, a short form of that fault had 5.3, 1.8 and 2.0% on three seeds, against 5.9, 7.4 and 2.3% before all changes.
  One whole run then had 6.2%, at 30% steal, so a remaining loss is not ruled out.
- **"The SDK has given up by then" was wrong for joins and resumes.** `gray-failures.toml` failed on 2bba845 with seed 303: 19 resumes, 0.62% of the attempts, had no answer. They were
  optional moves to a root that was itself being stopped for most of each 400 ms. One root dropped 308 stale requests, and the target replied only after the SDK had forgotten those resumes,
  about 1.1 s after their start. An independent check with 850 ms pauses also found 5 to 8% of the joins unanswered, against 1.4% before the drops. Joins and resumes are now always
  answered, and the SDK awaits an unneeded resume for 3 s. The simulation then has 44% impaired at a share of 30%, and 79% at 25% (7 seeds).
- **A hold after every lowering gains nothing.** One real run at 60% had 17% impaired, most of it from second 20 on, which looked like a failed probe. Holding renditions for 12 s after
  each lowering, and not only after a failed probe, gave 9.2% against 9.1% in the simulation at 60% (36 seeds), and 2.9% against 2.1% at 80% (20). That run's cause is not known.
- **Audio bundles ignored an MTU black hole.** They could exceed 1,200 bytes, and only chunks were split.

Not built: longer batches for sound alone, since a saturated shard lengthens them by itself, and joins without a backlog or cheaper refusals, since all requests took 4% at 30%.

## Answers at a fifth of the CPU time
Two attempts to [answer every request](bugs/unanswered-in-deep-overload.md) had changed what a shard does with its backlog. A trace of the requests by kind showed that the backlog need not exist: a cycle of polls
took over 700 ms, the longest timeout that a hint could ask for. Every viewer restarted in every cycle, and each answer drew an urgent check with its retransmissions.

The fleet simulation, with 15 s of the fault. The figures are ranges over the seeds. Builds differ by others' changes of the SDK too.

| Variant | Seeds | At 20%: unanswered | Damaged sound, s/min | Under pauses of 850 ms: unanswered | Damaged sound |
|---|---|---|---|---|---|
| Before | 4 | 178 to 485 | 4 to 9 | 240 to 344 | 21 to 36 |
| Not kept: refuse late restarts, which sheds their viewers | 4 | 160 to 486 | 18 to 26 | 133 to 261 | 44 to 48 |
| Reads first, one answer for all waiting copies, and no rewind | 4 | 0 to 7 | 19 to 38 | 0 to 1 | 17 to 39 |
| Also a hint of 1,500 ms whenever the shard is 400 ms late | 6 | 0 | 2 to 10 | 0 | 7 to 11 |
| Not kept: that hint only while no other relay is open | 12 | 0 to 39 | 2 to 18 | 0 to 7 | 17 to 26 |
| The hint after any pause or wait of 500 ms, 6 reads before the polls, and copies dropped only in a standing backlog | 32; 100 | 0 | 2 to 15 | Some in 21 runs | 15 to 20 |
| The same with 64 reads | 100 | | | Some in 5 runs | 11 to 18 |
| **Also copies dropped from the first late read** | 70 | 0 | 2 to 15 | 0 | 11 to 23 |

Milder brownouts did not change. Over 10 seeds, 8.8% of the seconds were impaired before and 9.7% after at a share of 60%, and 47 and 45% at 30%. Seeds differ by more.

The hint cut the attempts from 1,300 to 350. Under pauses, the first one still fills the socket, and the shard must empty it in the 150 ms before the next.

- **Gossip is too slow for the decision.** Paused relays look open to each other, and their lag rises only at the third pause. That a viewer is still there after 500 ms says the same at once.
- **Polling a restarted viewer later** left more time for reads, but damaged 20 to 48 s of sound a minute.
- **The relay delay stays at most 350 ms.** With 1,150, the SDK repeated a restart only every 1.4 s.
- Losses on the link can still cost an answer: an earlier series had one unanswered restart in 100 runs.

## A brownout with bundles
`brownout.toml` takes 40% of the CPU time that a relay has used. Bundles lowered that use by a quarter, and left large batches little to save. So the same file became harder, and failed one of three runs at `cores32`.
Traces of the controller showed four causes.

| Cause | Change |
|---|---|
| A suspension ended the saturation within 700 ms, so no whole second measured the quota. About 3 s later the idle relay restored everyone, and suspended a quarter of them again. | Three saturated samples measure the quota from the process's CPU time. While it still throttles, idle time restores only the load that would use 80% of it. That replaced two thresholds for the measurement, and the rule after a failed restoration. |
| A poll that was 250 ms late sent only 4 packets. That lowered the throughput by a third just when video was late. | The limit applies from 450 ms. |
| A suspension takes effect 200 to 300 ms after the decision. Meanwhile the lateness reached 680 ms, and 77% of the viewers lost their video for an excess of 36%. | If half of the load fits, all video is suspended only at 1 s. |
| The capacity fell by a tenth after 1 s of suspension although the lateness was falling, and the measured load assumed the overhead from before bundles. | The decrease needs a lateness of 420 ms. The overhead is 1.08. We did not measure these two by themselves. |

Impaired seconds in `TestFleetPlaysThroughBrownout`, as means of 16 seeds. The standard error is about 1 point. All rows have the first and the last change.

| Variant | Impaired, % |
|---|---|
| Neither of the other two | 12.4 |
| Short polls from 450 ms | 9.9 |
| The gentler suspension | 10.5 |
| Not kept: lower renditions from the second saturated sample, if a quarter of the load is missing | 14.3 |
| Not kept: no suspension for a lasting lateness below 420 ms | 13.6 |
| The same, with both kept changes | 9.2 |

On the test's own seed, 8 runs before had a median of 13.9%, and 30 runs afterwards 12.2% (7.3 to 24.9). Its relays sit just at the capacity for the lowest renditions.

`brownout.toml` at `cores32`, cut to 36 s, with seeds 3101 to 3103 and at most 0.5% steal time:

| Build | Quota, cores | Impaired, % | With simulcast, % (limit 15) | Damaged sound, ms/min | Video, kbit/s |
|---|---|---|---|---|---|
| 909628e | 0.63 to 0.71 | 7.3, 8.2, 10.4 | 5.7, 7.4, 9.8 | 137, 170, 92 | 1,117, 1,094, 1,060 |
| With bundles, before these changes | 0.45 to 0.54 | 15.7, 10.7, 21.0 | 11.1, 10.4, **20.2** | 174, 128, 135 | 948, 1,087, 988 |
| **With them** | 0.44 to 0.50 | 9.3, 8.4, 12.2 | 6.6, 7.1, 7.4 | 93, 114, 152 | 969, 1,015, 947 |
| Not kept: also no suspension for a lasting lateness below 360 ms | 0.45 to 0.48 | 9.8, 10.3, 12.1 | 7.2, 7.1, 10.2 | 87, 129, 76 | 1,005, 981, 996 |

The whole file then ran on a busier machine. Both runs of 77dfa5ca passed every required limit.

| Seed | Build | Steal, % | Impaired, % | With simulcast, % | Damaged sound, ms/min | Video, kbit/s | Impaired from second 42, % |
|---|---|---|---|---|---|---|---|
| 3302 | 909628e, invalid | 81 | 16.9 | 5.4 | 257 | 846 | 11.6 |
| | 77dfa5ca | 34 | **17.5** | 9.7 | 177 | 900 | 0.15 |
| 3303 | 909628e | 9.8 | 12.7 | 8.8 | 203 | 979 | 0.40 |
| | 77dfa5ca | 5.2 | **17.4** | 11.6 | 148 | 890 | 0.28 |

**So the scenario is still worse than with 909628e,** by 0.2 to 4.7 points in the four valid pairs. In one trace, the lowest renditions exceeded the capacity by 7%, so some video stayed suspended
throughout. No tuning removes that: an overloaded relay needs a cheaper way to send. We did not compare the builds at an equal quota in cores.

With the quota's measurement alone, two runs had 9.9 and 17.4%, at 4 and 33% steal time. Their onset had 65 to 80% of the impaired seconds: a suspended viewer waits for its show's next keyframe.
Not built: changing to a lower rendition inside a GOP, by sending that GOP for decoding only.

### A player that stayed silent
In one of five runs of `TestFleetKeepsTheSoundWith30PercentOfItsCPU`, a viewer heard nothing for 11 to 19 s although its audio arrived. After an underrun its clock went back to the end of the suspended video, so it never
played the two packets that it held. And a stopped player skipped no hole behind queued frames. It now skips such a hole in the audio after 1.5 s, and neither rewinds to suspended video nor waits for it.
That lowered the test's median from 2.7 to 1.5 s of damaged sound a minute, in 24 runs each.
