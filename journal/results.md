# Scenario runs at full scale

In order, on 32-vCPU virtual machines with other tenants. `cores8` ran on 8 of the vCPUs, up to four at a time. No run up to release 0.1.0 had a safety
violation. "Invalid" means generator lag over 20 ms. generator-speed.md, forwarding.md, join-storm.md, crash-herd.md and
baseline.md have the runs that compared variants.

## During development

| Scenario | Scale | Status | Note |
|---|---|---|---|
| showtime | cores32 | invalid 4 times, pass, invalid | The last was a collection in the generator. |
| join-storm | cores32 | pass | |
| crash-herd | cores32 | invalid, partial, invalid, pass | Both invalid runs had a resume of 2 round trips. The partial run had lost its herd. |
| steady | cores32 | pass | |
| showtime, crash-herd, steady | cores8 | pass | |
| join-storm, split-ownership | cores8 | partial | Too few samples without pooling. |
| every-fault | cores8 | fail | Two TCP-only viewers stayed in TCP's backoff after a tunnel. A client now redials after 3.5 s of silence. |
| regions, operations | cores32 | pass | |
| large-region | cores32, cores32_dense | invalid | |
| join-rate | region_joins10000 | invalid | First frame p99 731 ms. |

## From the commit "Wait longer for a relay that has just taken a herd"

| Scenario | Scale | Status | Note |
|---|---|---|---|
| showtime | cores32 | pass 4 times | |
| join-storm | cores32 | pass | `answer_ms` p99 510 misses its goal of 500, as at cores8. |
| crash-herd | cores32 | **fail** once, pass 4 times | The failure was `resume_round_trips` max 2, among 6,281 resumes: see crash-herd.md. |
| split-ownership | cores32 | pass | |
| steady | cores32 | pass | Also three times at the commit before. |
| showtime | cores8, seeds 101, 201, 301 | partial; pass after the change below | |
| join-storm | cores8, seeds 101, 201, 301, 401 | pass, invalid, pass, pass | |
| crash-herd | cores8, seeds 101, 201, 301 | pass | |
| split-ownership | cores8, seeds 101, 201, 301 | pass | |
| steady, every-fault, other-links | cores8 | pass | |
| large-region, regions, operations | cores32 | pass | The longest recovery in the rolling restart was 32 ms, against a goal of 0. |
| join-rate | region_joins10000 | pass | |
| showtime with `--client whep --shrink 8` | cores8 | **fail** | `unanswered_pct` 0.119 against 0.1. |

The three showtime runs were partial because no viewer needed a resume, so `resume_round_trips` had no sample. Such a limit now
holds if viewers were disrupted, and all recovered without reconnecting.

## After the prefetch and wake interval changes

At `cores32`, showtime, join-storm, crash-herd and steady passed twice each, and split-ownership once. The series was stopped when
`compare.toml` showed a frozen viewer (wake-interval.md).

## From the commit "Keep late timers out of the capacity estimate"

Three rounds on one machine, with each file's seed, 211 and 311. In the second, steal time reached 70% of the busy time. The manual's
ranges leave out the invalid runs and the partial crash-herd run.

| Scenario | Scale | Status | Note |
|---|---|---|---|
| showtime | cores32 | pass, invalid, pass, pass | The invalid run had 115 ms of lag and a first frame p99 of 1,172 ms. A fourth run used seed 411. |
| join-storm | cores32 | pass, invalid, pass | `answer_ms` p99 505–506 misses its goal of 500. |
| crash-herd | cores32 | pass, partial, pass | In the partial run the machine stalled during the warm-up, and all but 124 viewers had left the pinned relay. |
| split-ownership | cores32 | pass, pass, pass | |
| steady | cores32 | pass, pass, pass | |
| crash-herd with Raft | cores32 | pass, pass, pass | |
| showtime, crash-herd, steady | cores8 | pass 9 times | |
| cost | All, also without GSO and with WHEP | pass 42 times | |
| join-rate | Four scales | pass 12 times | |
| other-links, on 8 vCPUs | cores8 | pass, pass, pass | |
| showtime with `--client whep --shrink 8`, on 8 vCPUs | cores8 | **fail, fail, fail** | `unanswered_pct`. |

Three more rounds on another machine, with seeds 211, 311 and 411:

| Scenario | Scale | Status | Note |
|---|---|---|---|
| showtime | cores32 | pass, unknown, unknown | A summary script failed on a criterion without a value, and those two reports were not kept. |
| join-storm | cores32 | pass 3 times | |
| crash-herd | cores32 | pass 3 times | Herds of 5,947 to 5,981. Recovery p99 1,191, 1,080 and 1,348 ms. |

SRS 8.0 reset the HTTPS connection of the host's offer, so it has no figures. That was not investigated.

## After release 0.1.0

All runs above led to release 0.1.0 (b3634df). Below, "flags" means `--gro --node-env GOMAXPROCS=2`, lag is the generator's p99 in ms, and
a pair is the first frame's p50 / p99 in ms. Each commit ran on another machine. The seed is the file's unless one is named.
[passes.md](passes.md) has five earlier runs at `cores32`, of which one was valid: 110 / 452.

| Commit | Scenario | Scale | Status | Note |
|---|---|---|---|---|
| 943c41d | showtime, join-storm | cores8 | invalid, invalid | Lag 140 and 53, with 47 s of steal time. |
| | crash-herd | cores8 | pass | Recovery p99 1,242 ms. |
| | split-ownership, one run | cores8 | partial | 275 samples are too few for the recovery's p99. |
| | experience, seed 8; untuned-commute; untuned-sports | cores8 | pass 3 times | The untuned files have only advisory limits. |
| | join-storm with flags | cores8 | pass | `answer_ms` p99 530 misses its goal of 500. |
| | showtime with flags | cores32 | invalid | Lag 254 with only 5 s of steal time: 115 / 2,232. |
| 45a74f5 | split-ownership, two runs pooled | cores8 | pass | Recovery p99 1,280 ms. |
| | showtime, without and with flags | cores8 | pass, pass | 111 / 453 and 110 / 453. Live delay p95 1,004 misses its goal. |
| | wrong-address-10, wrong-address-20, simulcast, with flags | cores8 | pass 3 times | Simulcast settles in 2,190 ms at p95, against 790. That was not investigated. |
| | no-pass with flags | cores8 | partial | `resume_round_trips` had no sample. |
| | showtime with flags | cores32 | pass | 112 / 478, lag 4, 4 s of steal time. A first frame took 1.07 round trips on average. |
| bb9eadd | showtime with flags, seeds 1, 2, 3 | cores32 | invalid 3 times | Lag 272, 271 and 798, with 39, 28 and 88 s of steal time. The first had `GOMAXPROCS=3`. |
| | showtime of 0.1.0, between those | cores32 | unknown 3 times | A summary script failed on the old report format, and the reports were not kept. |
| 09d7f57 | experience, seeds 6, 7, 8 | cores8 | pass 3 times | |
| | cellular, seeds 7, 8, 9 | cores8 | pass 3 times | |
| | steady, seeds 1, 2, 3, alternating with the nodes of 0.1.0 | cores8 | pass 6 times | 1,409, 1,305 and 1,309 viewers per core, against 1,264, 1,297 and 1,224. |
| | showtime, marketplace | cores8 | pass, pass | 115 / 459. Marketplace had 253 viewers per core. |
| | join-storm | cores8 | invalid | Lag 21. |
| | crash-herd | cores32 | **fail** | Recovery p99 2,472 ms against 2,000, at a lag of 6.75. |
| fafc294 | showtime with flags, seeds 1, 2 | cores32 | **fail, fail** | `amplification_exceeded` 46 and 29. Lag 2,000 or more, with 792 and 597 s of steal time. |
| | showtime with flags, seed 3 | cores32 | pass | 112 / 606, lag 4.5. A first frame took 1.10 round trips, and no tap lacked a pass. |
| | showtime of 0.1.0 with its own generator, after each of those | cores32 | aborted, pass, pass | The first ran out of descriptors at a lag of 1,639. Then 182 / 702 and 181 / 697. |
| | showtime with flags, on another machine | cores32 | pass | 111 / 459, lag 3.25. A first frame took 1.03 round trips. |

### Open failures

- **Amplification.** The two failed runs' records were lost with their machine. We do not know whether a relay exceeded the limit, or the
  overloaded generator miscounted. No other run in this table had a violation, at lags of up to 798 ms. One candidate is
  `amplificationMeter`, which counts a proof once, although a relay may grant another credit for a copy that arrives seconds later. That is untested.
- **The herd.** crash-herd at `cores32` failed in a valid run, where 0.1.0 had a recovery p99 of 980 to 1,348 ms.
- **Extra round trips.** The valid showtime runs at `cores32` had 1.00, 1.07 and 1.10 round trips per first frame, and a p99 of 452, 478 and
  606 ms. In the last two the tail grew on every link. At `cores8` the mean stayed at 1.00. In a fourth run, with 1.03, the extra round trips
  were mostly redirects: relays sent 10,721, and 2.3% of taps got one. All refusals in its timeline fell in seconds 26 to 30, when the audience nears its peak.
  We did not find which admission limit caused them.
- **Three alternating runs** against 0.1.0 at `cores32` were tried twice, and gave one valid run of today's code.

### The generator's memory

In showtime at `cores32`, the generator grows to 18 GB before its first collection, and touches only 3 GB before the run. From 45a74f5 on, we
wrote to 48 GB of each new virtual machine first, so that its host would not fault pages in during a run. The next run was valid, and we
took that for the cause. The three after it were invalid, so it is at most one of the causes.

### Stale sends

`stale_send_ms` p99 in split-ownership was 9.8 and 14.8 s, against 0.5 s in 0.1.0. We read the records of a run with `--shrink 3`. Apart from the
paused relay's flows, 3 of 352 samples exceeded 1 s: 14, 33 and 53 s. In each, the new relay stopped within 0.3 s of its approval, and the viewer went on accepting
the old relay's packets until at most 1.9 s before the last one. These are declined speculative resumes, so the long samples are not
wasted egress. The metric is unchanged, and its p99 no longer shows how soon a superseded relay stops.

### The last runs

| Commit | Run | Result |
|---|---|---|
| ba51292 | Session simulation, 100,000 seeds | Pass, in 142 s on 32 cores |
| ba51292's store code | Store simulation, 100,000 seeds | Pass |
| 943dbf5 | The independent recording and check of [promise-check](promise-check.md) | No violation |
| 943dbf5 | showtime, `cores32`, with both flags, alternating | Seed 1: invalid (lag 116 ms), 119 and 870 ms. 0.1.0: pass, 183 and 700 ms. Seed 2: invalid (lag 2 s), with a clean audit. We stopped the series. |
| e4fd8b6 | join-storm, `cores8`, no flags, on an idle 8-core machine | Invalid (lag 1.8 s) |
| e4fd8b6 | operations.toml with only its rolling restart. The nodes started as 0.1.0, and restarted as today's binary. | Pass with 521 viewers: no full handshake, and a longest recovery of 15 ms |
| e8997f1 | soak, 30 minutes, 17,987 viewers, on a busy machine | **Fail**, see below |

The soak's audit found 13,077 tickets and 758 resumes before their quorum, from minute 10 on. The machine's wall clock gained about 50 s on its
monotonic clock, and that build did not yet record the drift. Both counts are 0 with an allowance of 80 s, so every ticket and resume had its quorum, but
this run cannot show their order. The other checks and both limits passed. Between minutes 10 to 15 and 25 to 30, a relay went from 44.9 to 45.3 MiB,
from 117 to 109 goroutines, and from 46 to 43 descriptors.
