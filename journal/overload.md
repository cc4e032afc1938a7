# Overload control

## Problem
A relay did not know when it lacked CPU time for media. In `brownout.toml` at `cores8`, where every relay keeps 60% of the CPU time
that it had used, 0.2.0 had 90.9% of the seconds impaired and left 15.8% of the attempts unanswered. Late media made all viewers time
out together. Their restarts and probes displaced the media, resumes waited behind it, and placement sent joins to the relay that had
lost its viewers.

## Design
[docs/overload.md](../docs/overload.md) describes the behaviour.

- **Load** is counted in bits per second of video, plus 700 kbit/s for each viewer. That constant is an estimate, and was not fitted. The capacity is
  measured in the same unit while video is late, so an error in it costs further corrections and not a wrong steady state.
- **A level is computed, not searched.** Shards sum what each of 64 ranks would save at each stage, and the controller takes the first level
  that fits. The prototype raised a level in fixed increments. A rendition changes up to 2 s later, so that overshoots, and it assumes
  uniform ranks, which the mover ends.
- **Busy time is wall time** between the arguments of `RunStep` and `EndStep`, so it includes throttling and works in virtual time.
  Busy time above 1.3 times the process's CPU time shows a quota.
- **Gossip** has two more entries per relay in the load table, under keys that 0.2.0 ignores. Cut-off shows travel as a 32-bit Bloom filter.
- **An optional move** needs no new message: it is a single redirect notice, and its probes ask for spare capacity with `redirect_count` 0.
- **Older SDKs** get idle keepalives behind every send, because any other packet ends their longer timeout.

It replaced the uplink's hold, three separate movers (drain, uplink and deferred placement), the connection's own notice timer, and
the fixed order of a shard's work.

## The prototype, part by part
The first 15 s of a harder variant, with 1,200 viewers and half of the CPU time. One run each. The final parts were not measured singly.

| Parts | Impaired, % | Audio damage, ms/min | Unanswered, % |
|---|---|---|---|
| None (the whole 25 s) | 96 | 46,840 | 36 |
| A request budget and backoff | 93 | 44,494 | 10 |
| Also the hint and larger batches | 80 | 18,304 | 0 |
| Also lower renditions | 87 | 40,288 | 56 |
| Also refusals and suspended video | 27 | 742 | 0 |
| All but the request budget, backoff and refusals | 31 | 663 | 0 |
| Only the relay's parts, as with the SDK of 0.2.0 | 92 | 31,022 | 66 |

The whole prototype had 15% in `brownout.toml`. A hint behind each viewer's media came too late (450 useless resumes). Backoff without
evidence slowed the median exit from an outage from 128 to 632 ms. Closing a relay that only batched left 1.8% of the joins of
`sale-peak.toml` unserved, and a mover without the target's consent made 1,559 resumes for 1,064 viewers.

## Runs
Every run of `brownout.toml` with the new SDK on a shared 32-core machine, up to four at a time. The limits are 35, 15 and 3%.

| Version | Scale, seed | Steal, % | Impaired in the fault: all, simulcast, % | Afterwards, % | Audio damage, ms/min | Status |
|---|---|---|---|---|---|---|
| 1: the cap never reached the sender | `cores8`, 10 | about 20 | 43.3, 41.9 | 0.1 | 454 | fail |
| 2: renditions work | `cores8`, 10 | 2 | 22.2, 7.9 | 0.2 | 1,071 | pass |
| 3: paced viewers first, a longer average, no probing above 93% busy | `cores8`, 10 | 14 | 10.8, 4.2 | 0.3 | 424 | pass |
| 3 | `cores8`, 2 | 14 | 23.6, 9.0 | 4.5 | 696 | fail |
| 3, on one shard by mistake | `cores32`, 10 | 7 | 41.5, 17.5 | 3.4 | 1,294 | fail |
| 4: a hold after a failed probe, and a share for joins | `cores32`, 10 | 0.1 | 20.0, 8.5 | 0.2 | 862 | pass |
| 4 | `cores8`, 2 | 0.4 | 37.5, 19.7 | 7.7 | 1,277 | fail |
| 5: see below | `cores8`, 10 | 20 | 15.1, 5.5 | 0.2 | 473 | pass |
| 5 | `cores8`, 2 | 20 | 21.5, 9.2 | 0.1 | 716 | pass |
| 5 | `cores8`, 3 | 20 | 15.2, 7.0 | 0.2 | 524 | pass |

The failed run of version 4 was on a faster host, where the quota was 0.14 cores and not 0.23. A keyframe alone then made video late under the later quota of 120%.
Version 5 ran only on a slower host again, with quotas of about 0.25 cores, so its passes do not show that this case is fixed.
Version 5 tolerates one keyframe's backlog, bounds a decrease by the lateness, and extends the batches of low renditions. In the
simulated brownout of `TestFleetPlaysThroughBrownout`, with seeds 1 and 2:

| Impaired, % | Half of the CPU time | 80% |
|---|---|---|
| Version 4 | 24.1, 19.3 | 11.9, 6.1 |
| Keyframe tolerance, the bounded decrease, and hints for resumes | 22.2, 17.3 | 10.8, 8.3 |
| Also extended batches | 18.3, 15.6 | 5.6, 7.7 |

Other scenarios, at `cores8` unless the row says otherwise:

| Scenario | Version | Result |
|---|---|---|
| brownout, SDK of 0.2.0 | 1, 2 | 68.7 and 37.2% impaired, 725 and 2,225 ms/min, nothing unanswered, and under 0.4% afterwards. In the second, a resume took 3 round trips. |
| brownout, SDK of 0.2.0 | 5 | 22.2% impaired and 547 ms/min. It fails only with 0.70 resumes per viewer-minute, probably because that SDK moves without asking for spare capacity. |
| brownout, WHEP | 2 | 818 kbit/s and 1,081 ms/min. 98% impaired, against 48% before and after the fault, mostly for sound and its synchronization. |
| sale-peak | 1 | Passed with 1.3% impaired, and failed on seed 2 with 5.2% stranded. |
| sale-peak | 2 to 5 | 6 of 6 passed, with 3.7, 1.6, 0.5, 1.0, 0.8 and 1.2% impaired. First frame p99 809 to 850 ms, against a goal of 550. |
| gray-failures, region 1 | 1, 5 | 0.68 and 0.52% impaired, and 0.33 and 0.40 resumes per viewer-minute. Another run, before version 5, had 0.95 resumes for a cause that is not known. |
| showtime and join-storm, `cores32` | 5, 4 | Stopped before their reports. The generator lagged by up to 175 and 30 ms, and both returned to normal after the peak. |
| cellular | 1 | Passed. The limited relay went from 298 to 198 viewers. |
| experience | 4 | Passed. The median recovery from an outage was 153 ms. |
| join-rate, one core | 4 | 1,471, 1,950 and 1,599 joins/s at 1,500, 2,000 and 4,000 offered. 0.2.0 made 1,207 at 4,000. The rate still falls, because each refused attempt is read and answered. |

## Failures and wrong guesses
- **A herd is no measurement.** Version 2 took the 1.3 s of a herd of 6,000 for the relays' capacity, and suspended half of the video on idle
  relays: recovery p99 7,582 ms. The first 2 s of an episode now degrade nobody while 30% of the viewers are starting.
- **Slow links suffer first.** A poll sends one burst, so a long cycle starves the viewers whose pacer is waiting. They are now polled before
  viewers between two batches.
- **A running minimum of a noisy load** was a fifth too low, and suspension followed it.
- **A pause inside an overload** passed for a single pause, and hid a second of lateness.
- **Probing changes renditions.** Near the limit, viewers saw three changes in 10 s, which was most of the impairment after the fault.
- **One shard.** The shard count read GOMAXPROCS after the idle process had lowered it. The controller showed it: 96% busy on 1.05 of 3 cores.
- **Congestion alone cannot tell the uplink from the cells.** Hence the proof of each path. In `cellular.toml` at most 7% of the viewers were congested
  on proven paths before the limit, and 67% just after it.
