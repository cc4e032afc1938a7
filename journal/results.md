# Scenario runs at full scale

In order, on 32-vCPU virtual machines with other tenants. `cores8` ran on 8 of the vCPUs, up to four at a time. No run up to release 0.1.0 had a safety
violation. "Invalid" means generator lag over 20 ms. generator-speed.md, forwarding.md, join-storm.md, crash-herd.md and
baseline.md have the runs that compared variants.

The runs [after release 0.2.0](#after-release-020) end with those of [commit 97f287a](#commit-97f287a) and its failures, and those [after release 0.3.0](#after-release-030) follow. The [figures of earlier releases](#figures-of-earlier-releases) have a section of their own.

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

### Failures that were open in 0.2.0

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
| 943dbf5 | The independent recording and check of [promise-check](earlier-promise-checks.md) | No violation |
| 943dbf5 | showtime, `cores32`, with both flags, alternating | Seed 1: invalid (lag 116 ms), 119 and 870 ms. 0.1.0: pass, 183 and 700 ms. Seed 2: invalid (lag 2 s), with a clean audit. We stopped the series. |
| e4fd8b6 | join-storm, `cores8`, no flags, on an idle 8-core machine | Invalid (lag 1.8 s) |
| e4fd8b6 | operations.toml with only its rolling restart. The nodes started as 0.1.0, and restarted as today's binary. | Pass with 521 viewers: no full handshake, and a longest recovery of 15 ms |
| e8997f1 | soak, 30 minutes, 17,987 viewers, on a busy machine | **Fail**, see below |

The soak's audit found 13,077 tickets and 758 resumes before their quorum, from minute 10 on. The machine's wall clock gained about 50 s on its
monotonic clock, and that build did not yet record the drift. Both counts are 0 with an allowance of 80 s, so every ticket and resume had its quorum, but
this run cannot show their order. The other checks and both limits passed. Between minutes 10 to 15 and 25 to 30, a relay went from 44.9 to 45.3 MiB,
from 117 to 109 goroutines, and from 46 to 43 descriptors.

## After release 0.2.0

All ran with `--max-runs 1` on 32-vCPU AMD EPYC machines. Lag is the generator's p99 in ms, and steal is a percentage of the busy time. The runs that compared variants are in
[overload](overload.md#runs), [wake-grid](wake-grid.md), [crash-herd](crash-herd.md#with-overload-control) and [generator-speed](generator-speed.md), which has three invalid showtime runs
and an invalid join-storm run at `cores32`. No scenario below ran on de8c9e6, which restores renditions sooner after a CPU shortage.

### b464267 alternating with 0.2.0, at `cores32`

Each build had its own load tool, and no flags. The relays of b464267 ran at niceness 10. A pair is p50 / p99 in ms.

| showtime | Seed | Status | Steal | Lag | First frame | Unanswered, % | Impaired, % |
|---|---|---|---|---|---|---|---|
| b464267 | 101 | pass | 0.3 | 8 | 115 / 473 | 0 | 0.24 |
| | 102 | pass | 1.2 | 7 | 115 / 469 | 0 | 0.23 |
| | 103 | pass | 0.2 | 5 | 113 / 460 | 0 | 0.21 |
| 0.2.0 | 101 | **fail** | 52.5 | 2,000 | never | 96.2 | 99.5 |
| | 102 | invalid | 0.3 | 751 | 136 / 4,133 | 0.30 | 20.8 |
| | 103 | invalid | 1.0 | 1,262 | 245 / 9,401 | 4.27 | 38.8 |

The failure was `amplification_exceeded` 250, under the audit of 0.2.0, on a host that withheld half of the CPU time. That audit has [false violations](audit.md#false-violations-and-checks-that-were-too-weak)
when a relay answers late. We did not check that these were such.

| join-storm | Seed | Status | Steal | Lag | First frame | From the admitted attempt | Unanswered, % |
|---|---|---|---|---|---|---|---|
| b464267 | 101 | invalid | 0.1 | 24 | 354 / 1,314 | 201 / 846 | 0 |
| | 102 | pass | 0.2 | 16 | 288 / 1,188 | 189 / 831 | 0 |
| | 103 | pass | 0.2 | 17 | 301 / 1,255 | 194 / 839 | 0 |
| 0.2.0 | 101 | invalid | 1.0 | 494 | 500 / 8,172 | 259 / 1,998 | 0.022 |
| | 102 | invalid | 0.0 | 284 | 400 / 2,755 | 221 / 1,276 | 0.003 |
| | 103 | invalid | 0.4 | 458 | 457 / 4,555 | 240 / 1,844 | 0.011 |

| crash-herd | Seed | Status | Steal | Lag | Herd | Recovery | Noticed, % |
|---|---|---|---|---|---|---|---|
| b464267 | 101 | pass | 0.3 | 10 | 5,996 | 0 / 1,700 | 37.8 |
| | 102 | pass | 1.1 | 13 | 5,998 | 0 / 1,754 | 59.3 |
| | 103 | pass | 0.3 | 10 | 5,995 | 0 / 1,663 | 41.0 |
| 0.2.0 | 101 | invalid | 6.0 | 26 | 23 | 124 / 748 | 87.0 |
| | 102 | **fail**, also with a resume of 2 round trips | 0.2 | 12 | 5,997 | 0 / 2,282 | 66.1 |
| | 103 | **fail** | 0.5 | 9 | 5,995 | 0 / 2,433 | 56.1 |

### 46f994f

At `cores8`, four at a time, unless a row names `cores32`. No run had a lag over 4.5 ms or a safety violation. "In the fault" is seconds 10 to 35 of brownout.
Its first frame p99 is "never" when over 1% of the joiners give up.

| Run | Seed | Status | Steal | Peak viewers | First frame p99, ms | Impaired, % | In the fault | Viewers per core |
|---|---|---|---|---|---|---|---|---|
| experience | 101 | pass | 4.1 | 1,154 | 546 | 1.28 |  | 1,006 |
| experience | 102 | pass | 4.1 | 1,151 | 470 | 1.31 |  | 989 |
| experience | 103 | pass | 3.7 | 1,118 | 595 | 1.24 |  | 970 |
| cellular | 101 | pass | 3.6 | 1,152 | 368 | 1.60 |  | 903 |
| cellular | 102 | pass | 3.6 | 1,153 | 420 | 1.77 |  | 934 |
| cellular | 103 | pass | 3.6 | 1,126 | 528 | 1.83 |  | 908 |
| brownout | 101 | pass | 18.0 | 870 | never | 3.57 | 9.6 | 1,292 |
| brownout | 102 | pass | 8.3 | 869 | never | 5.43 | 13.3 | 1,283 |
| brownout | 103 | pass | 1.3 | 885 | never | 5.64 | 14.6 | 1,261 |
| sale-peak | 101 | pass | 1.4 | 907 | 814 | 1.21 |  | 916 |
| sale-peak | 102 | pass | 1.4 | 904 | 824 | 1.27 |  | 903 |
| sale-peak | 103 | pass | 0.8 | 889 | 757 | 1.55 |  | 925 |
| gray-failures | 101 | pass | 16.0 | 1,056 | 992 | 0.61 |  | 721 |
| gray-failures | 102 | pass | 16.1 | 1,078 | 870 | 0.89 |  | 723 |
| gray-failures | 103 | pass | 16.0 | 1,041 | 842 | 0.76 |  | 728 |
| brownout, `cores32` | 101 | pass | 0.1 | 5,453 | never | 6.32 | 17.2 | 1,350 |
| brownout, SDK and load tool of 0.2.0 | 10 | pass |  | 883 | never | 11.89 | 30.4 | 1,138 |
| brownout, WHEP | 10 | **fail** | 0.8 | 899 | 2,953 | 69.23 | 98.8 | 725 |
| split-ownership | 4 | partial | 3.9 | 972 | 815 | 0.40 |  | 980 |
| showtime, `cores32`, `SCHED_IDLE` | 1 | pass | 0.3 | 5,536 | 466 | 0.20 |  | 625 |
| 35 s of brownout at 1.2 | 10 | partial | 0.3 | 852 | 471 | 0.14 | 0.2 | 1,067 |
| 35 s of brownout at 1.0 | 10 | partial | 1.7 | 852 | 476 | 0.26 | 0.3 | 1,118 |
| 35 s of brownout at 0.8 | 10 | pass | 7.8 | 852 | 2,849 | 5.12 | 7.1 | 1,377 |
| 35 s of brownout at 0.6 | 10 | pass | 3.8 | 846 | never | 8.58 | 11.8 | 1,456 |
| 35 s of brownout at 0.45 | 10 | pass | 3.8 | 836 | never | 22.12 | 30.5 | 1,472 |
| 35 s of brownout at 0.3 | 10 | **fail** | 4.0 | 816 | never | 67.99 | 93.5 | 797 |
| 35 s of brownout at 1.2, 0.2.0 | 10 | pass |  | 852 | 460 | 0.13 | 0.1 | 919 |
| 35 s of brownout at 1.0, 0.2.0 | 10 | pass |  | 852 | 495 | 0.15 | 0.2 | 950 |
| 35 s of brownout at 0.8, 0.2.0 | 10 | **fail** |  | 818 | never | 35.60 | 49.0 | 875 |
| 35 s of brownout at 0.6, 0.2.0 | 10 | **fail** |  | 816 | never | 67.85 | 93.4 | 592 |
| 35 s of brownout at 0.45, 0.2.0 | 10 | **fail** |  | 816 | never | 69.92 | 96.2 | 489 |
| 35 s of brownout at 0.3, 0.2.0 | 10 | **fail** |  | 816 | never | 70.12 | 96.5 | 506 |

split-ownership is partial with 291 of the 300 samples that its recovery p99 (1,040 ms) needs. The two partial brownouts had no sample of `resume_round_trips`.
An [earlier run](overload.md#runs) with the SDK of 0.2.0 **failed**, with 0.70 resumes per viewer-minute against 0.5. This one had 0.17.

### 10167fc alternating with 0.2.0

On another machine, each build with its own load tool. A triple is seeds 101, 102 and 103. All 24 runs of 10167fc passed, with at most 0.7% steal. Those of 0.2.0 had up to 5.8% with seed 101,
and at most 0.4% otherwise. crash-herd ran at `cores32` with a full herd, and with the relays of 10167fc under `SCHED_IDLE`. The others had 8 vCPUs each, four at a time.

| Scenario | Metric | 10167fc | 0.2.0 | Status of 0.2.0 |
|---|---|---|---|---|
| crash-herd | Recovery p99, ms | 1,146; 1,641; 1,644 | 2,887; 2,173; 1,763 | **fail** 3 times: each had a resume of 2 round trips |
| | Noticed, % | 23.5; 39.9; 31.9 | 61.8; 63.3; 42.9 | |
| marketplace | Viewers per core | 605; 643; 601 | 280; 290; 314 | pass 3 times |
| | Impaired, % | 0.55; 0.94; 0.94 | 0.64; 1.04; 1.02 | |
| steady | Viewers per core | 1,526; 1,559; 1,557 | 1,216; 1,354; 1,368 | pass 3 times |
| steady, `--gro` | Viewers per core | 2,367; 2,427; 2,310 | 1,761; 1,913; 1,961 | pass 3 times |
| steady, WHEP | Viewers per core | 1,080; 1,141; 1,081 | 947; 984; 1,046 | invalid (lag 115), pass, pass |
| | Impaired, % | 53.0; 40.6; 39.8 | 30.6; 31.6; 32.1 | |
| join-rate, `core1_joins1500` | Joins/s | 1,496; 1,499; 1,495 | 1,049; 1,083; 1,136 | pass 3 times |
| `core1_joins3000` | Joins/s | 1,318; 1,595; 1,650 | 978; 1,145; 1,249 | pass 3 times |
| `core1_joins4000` | Joins/s | 1,216; 1,335; 1,195 | 761; 872; 927 | **fail, fail** on the admitted first frame's p99, pass |

### Ladders and settling, before and after

Three seeds each at `cores8`. The figures of 0.2.0 are from 09d7f57, with other seeds on another machine. Its scorer allowed a speed error of 10%, and today's allows 5.5%.
[sharing](sharing.md#ladders) compares both in simulation.

| | 0.2.0 | 46f994f | Goal |
|---|---|---|---|
| cellular: first frame p99, ms | 601–1,165 | 368–528 | 700 |
| Settled p50, ms | 402–432 | 282–306 | |
| Settled p95, ms | 2,070–2,172 | 779–1,116 | 1,200 |
| Load offered to a bottleneck over its capacity, p95 | 1.05–1.17 | 1.08–1.14 | 1.05 |
| Impaired seconds, % | 1.6–1.8 | 1.6–1.8 | 1.5 |
| Stalls, ms per minute | 481–490 | 449–551 | 300 |
| Damaged audio, ms per minute | 191–235 | 181–212 | 150 |
| Video, kbit/s | 1,732–1,741 | 1,715–1,735 | 1,650 |
| experience: settled p50, ms | 233–253 | 322–342 | 300 |
| Settled p95, ms | 641–922 | 1,476–1,674 | 1,000 |

With simulcast, the p95 of settling halved, but it is still 2.7 to 4.0 s in the crowded cells and 2.4 to 3.7 s on lte_driving. The offered load and the stalls did not improve.
Without simulcast, settling is later, as the simulation of the [speed cap](speed-cap.md) predicted.

### Failures that were open at 10167fc

- **Collapse at 30% of the CPU time.** 93.5% of the seconds were impaired and 73.4% of the attempts unanswered, much as in 0.2.0. We have not analysed that run.
- **WHEP fails brownout,** with 0.198% unanswered against 0.1, and on all four limits on impaired seconds. Half of its seconds are impaired before the fault.
- **WHEP has more impaired seconds in steady** than with 0.2.0: 40 to 53% against 31 to 32%. The stricter speed rule explains it: with one scorer and `--shrink 5`, in one run each, relays of 0.2.0 gave 50.7% and today's 48.0%, nearly all `wrong_speed`.
- **The SDK of 0.2.0 failed one of its last two brownouts,** by resuming too often. The later pass is no evidence of a fix.
- **The herd** passes, but [misses its goals](crash-herd.md) of 1,000 ms and 5%.
- **join-storm at `cores32`** is at the generator's limit, so one run of three was invalid.
- **split-ownership** has no complete run, and `stale_send_ms` p99 is [still 10.3 s](#stale-sends).
- **Not repeated:** the peers, browsers, store, rooflines, showtime's variants and the soak.

## Figures of earlier releases

These were in the manual of 0.2.0. A range covers at least three runs, and bold figures missed their goal. The baseline is commit 48171e4.
"The two flags" are `--gro --node-env GOMAXPROCS=2`. Only 4 of 15 showtime runs at `cores32` were valid.

### What viewers see and hear

Both scenarios play video and audio to about 1,170 viewers at the peak, at `cores8`. All joiners stay to watch. Release 0.2.0 passes both
with three seeds each. Release 0.1.0 failed both, with two seeds each. Bold figures **miss** their goal in at least one run.

`experience.toml` uses the links above, with network changes, a relay that pauses for 200 ms, a crash and an isolated relay.

| | 0.2.0 | 0.1.0 | Goal |
|---|---|---|---|
| Tap to settled playback, p50, ms | 233–253 | 1,959–1,978 | 300 |
| The same, p95 | 641–922 | Never | 1,000 |
| Impaired seconds before the relay is isolated, % | 0.21–0.35 | 7.0–7.7 | 1 |
| Impaired seconds in the whole run, % | 1.1–1.3 | 18.1–18.6 | |
| Viewers who notice their relay's crash, % | **2.0–4.0** | 51–54 | 3 |
| Viewers who notice their network switch, % | 20–28 | 98–100 | 30 |
| Viewers who reconnect during the pause, % | 4.3–8.4 | 30–33 | 10 |
| Damaged audio in the whole run, ms per minute | 231–356 | 7,695–8,001 | |
| Live delay p95, ms | 991–998 | 655–665 | 1,000 |
| Egress over stream, for viewers without a disruption | 1.08 | | 1.15 |

`cellular.toml` plays simulcast over links whose rate varies, with bursty loss, crowded cells and a relay whose uplink shrinks.

| | 0.2.0 | 0.1.0 | Goal |
|---|---|---|---|
| First frame p99, ms | **601–1,165** | 1,659–1,983 | 700 |
| Tap to settled playback, p50, ms | 402–432 | 2,382–2,413 | |
| The same, p95 | **2,070–2,172** | Never | 1,200 |
| Impaired seconds, % | **1.6–1.8** | 22.9–24.4 | 1.5 |
| Stalls, ms per minute | **481–490** | 2,392–2,876 | 300 |
| Damaged audio, ms per minute | **191–235** | 1,029–1,040 | 150 |
| Video, kbit/s | 1,732–1,741 | 1,710–1,714 | 1,650 |
| Load offered to a bottleneck over its capacity, p95 | **1.05–1.17** | 2.29–2.43 | 1.05 |
| Live delay p95, ms | 885–895 | 655–658 | 1,000 |

The smoother playback costs 230 to 340 ms of live delay at p95.

No parameter was tuned to the next two scenarios. `untuned-commute.toml` has a phone encoder with long GOPs, watched on trains.
`untuned-sports.toml` has 50 frames a second, on home lines, policed plans and satellite links. Each column is one run at `cores8`.

| | Commute | With 0.1.0 | Sports | With 0.1.0 | Goal |
|---|---|---|---|---|---|
| First frame p99, ms | 1,155 | 2,174 | 181 | 776 | 1,500 |
| Tap to settled playback, p50, ms | 481 | 6,147 | 192 | 1,834 | |
| The same, p95 | **3,247** | Never | 2,367 | 6,214 | 3,000 |
| Impaired seconds, % | 3.9 | 65.3 | 4.3 | 10.4 | 5 |
| Viewers who notice their relay's crash, % | **16.6** | 98.8 | | | 10 |
| Video, kbit/s | 933 | 987 | 2,715 | 2,777 | 840; 2,450 |
| Load offered to a bottleneck over its capacity, p95 | **1.24** | 1.57 | 0.90 | 1.13 | 1.2 |
| Live delay p95, ms | 1,053 | 1,053 | 868 | 548 | 1,500 |

### First frame

In `showtime.toml`, SDK viewers join for 30 s. Each has a pass that names its correct address. The call that fetches it counts in the time.
Keyframes have 50 to 70 kB, and there is no audio. Most joiners are probes, which leave at their first frame: 97% at `cores32`, whose peak
is 5,500 viewers, and 98% at `cores8`, whose peak is 980.

```sh
bin/liverelay-load run scenarios/showtime.toml --scale cores32 --gro --node-env GOMAXPROCS=2 --output-dir results
```

| Tap to first frame, ms | p50 | p99 | p50 of 0.1.0 | p99 of 0.1.0 |
|---|---|---|---|---|
| `cores32`: 5,000 joins/s, the valid runs of several commits | 110–112 | **452–606** | 181–186 | 697–703 |
| `cores8`: 1,250 joins/s, two runs without the two flags | 111–115 | 453–459 | 177–178 | 691–695 |
| Goal | 115 | 470 | | |

At `cores32`, the generator and the nodes nearly fill the machine. No run was valid without the two flags, and with them most runs were
still invalid from generator lag. Release 0.1.0 needs no flags. Only one valid run alternated with it on one machine: 112 and 606 ms,
between two runs of 0.1.0 with 181–182 and 697–702 ms. Two runs with a lag of 2 s or more **failed** the audit's amplification check,
for a [cause that is not known](#failures-that-were-open-in-020).

| One run at `cores32`, ms | wifi | cell_good | cell_weak | cell_edge |
|---|---|---|---|---|
| p50 | 68 | 113 | 259 | 439 |
| p99 | 244 | 328 | 544 | 859 |

`scripts/showtime-variant.sh VARIANT > variant.toml` writes the variants below. Each row is one run at `cores8` with the two flags.

| Variant | First frame p50, ms | p99 | Settled p50 | p95 | First frame goal |
|---|---|---|---|---|---|
| None | 110 | 453 | 339 | 790 | 115, 470 |
| `no-pass`: no viewer has a pass | 179 | 696 | 427 | 925 | 181, 696 |
| `wrong-address-10`: 10% of the passes name another address | 110 | 461 | 332 | 799 | |
| `wrong-address-20`: 20% do | 111 | 586 | 332 | 798 | |
| `simulcast`: the lowest rendition has 12 kB keyframes | 82 | 299 | 492 | 2,190 | 90, 350 |

### Faults

| Scenario and metric | 0.2.0, one run each | 0.1.0 | Goal |
|---|---|---|---|
| A relay with 6,000 viewers and a store replica crash (`crash-herd.toml`, `cores32`): recovery p50, ms | 0 | 0 | 0 |
| Recovery p99 | **2,472**, which **fails** the limit of 2,000 | 980–1,348 | 1,000 |
| Recovery p99 with 1,000 viewers (`cores8`) | **1,242** | 826–948 | 1,000 |
| Round trips of a resume in these runs, at most | 1 | 1 | 1 |
| Recovery from a network change or outage (`showtime.toml`, `cores32`), p95 | 447 | 328–429 | 500 |

In the crash of a relay with 6,000 viewers, 62% of them notice it.

`split-ownership.toml` passes at `cores8`. Its `stale_send_ms` has a p99 of 10 to 15 s in two runs, against a goal of 200 ms. That metric
also counts a viewer who declines a resume and keeps playing from its old relay.

### Forwarding

`steady.toml` has one 2 Mbit/s show, with loss, feedback, pacing and repair. `marketplace.toml` has 40 shows in two regions, and viewers
who swipe between them. Viewers per core includes the origin's CPU time. Both columns used the SDK of 0.2.0 on the same machine, at `cores8`.

| | 0.2.0 | Nodes of 0.1.0 | Goal |
|---|---|---|---|
| `steady.toml`: viewers per core, with 1,500 viewers | 1,305–1,409 | 1,224–1,297 | |
| Peak resident MiB of their relay | 80–81 | 68–69 | |
| `marketplace.toml`: viewers per core | **261–304** | 190–217, with two of three runs invalid | 2.5 times 0.1.0 |
| Impaired seconds of the two largest shows behind a full backbone, % | 0.5–1.2 | 88–92 | |
| The same for the small shows | 15–22 | 93–95 | |

With many small shows, [waking nearly idle threads](relay-links.md) is the largest cost.

#### A full relay, in 0.1.0

These `steady.toml` figures are of release 0.1.0.

| | 6,000 viewers (`cores32`) | 1,500 (`cores8`) | Baseline, 1,500 | Goal |
|---|---|---|---|---|
| Viewers per core | 1,344–1,496 | 1,245–1,303 | 805–828 | |
| Cores of the viewers' relay | 4.0–4.4 | 1.1–1.2 | 1.8 | 5 for 6,000 |
| Its peak resident kB per viewer, fixed costs included | 31.1–31.9 | 47–49 | 56 | 32 |

`liverelay-load roofline --layout NAME` ran after each of those runs. The goal, 70% at 7 packets per send, was set against the first layout.
The second has the generator's receivers, so it is the like-for-like limit, and against it 70% is **missed**.

| [Roofline layout](../docs/load-testing.md#forwarding-limit) | Viewers per core | Share reached with 6,000 | With 1,500 | Baseline |
|---|---|---|---|---|
| `socket-per-viewer` | 1,605–2,042 | 71–84% | 67–69% | 43–44% |
| `other-core` | 2,169–2,602 | 52–62% | 49–57% | 32–37% |
| `same-core` | 2,445–3,300 | 45–50% | 46–51% | 30–33% |

The kernel's send path takes 62% of the time ([profile](forwarding.md)), and io_uring and AF_XDP are
[no cheaper](send-path.md).

#### How cost grows

These `cost.toml` figures are of release 0.1.0, in viewers per core.

| Viewers (`viewersN`) | 100 | 500 | 1,500 | 3,000 | 6,000 |
|---|---|---|---|---|---|
| One show | 402–648 | 864–1,216 | 1,221–1,530 | 1,277–1,500 | 1,392–1,506 |

| Relay cores (`relay_coresN`) | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| 500 viewers on each | 1,244–1,434 | 1,276–1,456 | 1,312–1,443 | 1,302–1,545 |

| Shows (`showsN`) | 1 | 10 | 100 | 1,000 |
|---|---|---|---|---|
| 1,500 viewers; [each show](show-cost.md) is also ingested and relayed | 1,221–1,530 | 1,026–1,247 | 562–681 | 181–188 |

| At `viewers1500` | Viewers per core |
|---|---|
| Without GSO (`--node-env LIVERELAY_RELAY_GSO=false`) | 567–693 |
| WHEP viewers (`--client whep`) | 845–1,001 |

### Joins

These figures are of release 0.1.0, which has no passes.

```sh
go test ./internal/relay/native -run '^$' -bench 'Join|Resume|Refusal|Roofline' -cpu 1
```

| One core, without system calls or media | Result | Baseline | Roofline | Goal |
|---|---|---|---|---|
| Full handshakes/s, with the token | 3,820–4,030 | 2,610–3,730 | 5,680–6,300 | 2,000 |
| Resumes/s | 7,670–8,270 | 5,640–7,900 | 14,900 | 3,000 |
| A refusal, µs | 4.4–4.5 | 4.4–8.2 | 0.33 | 20 |

The roofline is the public-key operations alone, and one hash for a refusal ([profile](join-cost.md)).

| `join-rate.toml`, with the first keyframe | Joins/s | First frame p99, ms (goal 1,500) |
|---|---|---|
| One core (`core1_joins1500`) | 1,467–1,496 | 687–703 |
| The baseline, likewise | 1,459–1,485 | 687–1,261 |
| One core, overloaded (`core1_joins3000`) | 1,641–2,133 | 843–886 for the admitted attempts |
| One 8-core relay (`core8_joins5000`), using 3.1–3.7 cores | 4,925–4,954 | 688–704 |
| One region (`region_joins10000`) | 9,847–9,881 | 693–708 |

Joins/s leaves out the joins in progress at the end of the 15 s.

### Ticket store

These figures are of release 0.1.0.
Three replicas and the client in one process on 8 vCPUs, with fsync. [ticket-store.md](../docs/ticket-store.md#benchmarks) has the command.
The roofline is the time to write and fsync the records ([profile](store-cost.md)). The peers have no such store.

| | Result | Baseline | Raft | Roofline | Goal |
|---|---|---|---|---|---|
| Million durable redemptions/s | 1.10–1.30 | 1.03–1.25 | 0.85–0.98 | 3.7–10.1 | 0.1 |
| Last answer to 6,000 at once with one replica dead, worst ms | 12–13 | 18–20 | 135–180 | 0.5–0.6 | 100 |
| The same with one replica slow | 13–30 | 28–35 | 124–178 | 0.5–0.6 | 100 |
| Catch-up of 400,000 sessions, s | 0.18–0.21 | 0.27–0.30 | 0.31–0.39 | 0.01–0.04 | 5 |

### Peers

The figures of liverelay are of release 0.1.0.
The same WHEP client, stream and links, over HTTPS, with each server pinned to one core, all at the same time.
[load-testing.md](../docs/load-testing.md) shows how to drive another server. The first three columns are `steady.toml` at `cores8` with
`--shrink 10`: 150 viewers, which every server carries. The others are `compare.toml`: 100 viewers and 25 joins/s.

| | Viewers per core | Peak MiB | Freeze % | Viewers per core with joins | First frame p50, ms | p99 |
|---|---|---|---|---|---|---|
| liverelay: origin and relay | 712–902 | 75 | 0.32–0.53 | 438–497 | 431–444 | 2,062–2,542 |
| SRS 7.0 at -O2 | 357–416 | 90 | 0.34–0.59 | 191–213 | 1,744–1,768 | 4,230–4,374 |
| MediaMTX 1.17 | 257–285 | 673–682 | 0.49–0.70 | 153–172 | 1,801–1,841 | 4,454–5,038 |
| A plain pion/webrtc 4.2 broadcaster | 234–271 | 481–512 | 0.67–1.01 | 161–183 | 1,721–1,753 | 4,046–4,614 |

With the same client, liverelay serves 2.0–2.2 times as many viewers per core as SRS, and 2.3 times with joins, so the goal of
**3 times is missed**. Counting its gateway and three stores too, which share that core, the first column is 570–717. With SDK viewers it is 847–1,039.
SRS was built without its audio transcoder, and its TLS 1.2 costs one more round trip. LiveKit was not run.

## The last runs with overload control

Commit 6c0b8df, on one 32-vCPU machine with under 0.3% steal time, with `--max-runs 1` and four `cores8` runs side by side. Every run was valid.

| Scenario | Seeds | Result |
|---|---|---|
| brownout | 201 to 203 | Pass, with 8.7, 20.6 and 19.1% impaired during the fault |
| gray-failures | 201 | Pass |
| sale-peak | 201, 202 | Pass |
| marketplace, `cores32` | 201 | Pass, with 441 viewers per core |
| experience | 201 to 203 | Two pass. **203 fails:** `resettled_ms` p95 after the partition is 4,015, against 4,000. |
| cellular | 201 to 203 | Two pass. **201 fails:** `bottleneck_load_ratio` p95 is 1.25, against 1.2. Two small WHEP runs shared the machine for its first minute. |

Neither failure was rerun or traced. Since the 5% speed cap, the first metric has had little margin (3,257 to 3,856 ms in three earlier runs). The second comes from the relay's limited
uplink; the crowded cells had 1.13. One suspect is the floor for mild loss in [sharing](sharing.md). A run of split-ownership at `cores32` was stopped before its report.

join-storm at `cores32` ran again on 9eb99a7, with relays under `SCHED_IDLE`, alternating with 0.2.0, which had no valid run. That policy did not give the generator enough margin.

| Seed | Status | First frame p50, ms | p99 | Generator lag p99, ms (limit 20) | Steal, % |
|---|---|---|---|---|---|
| 101 | invalid | 408 | 2,552 | 32.2 | 3.0 |
| 102 | pass | 347 | 1,431 | 19.0 | 0.7 |
| 103 | pass | 278 | 1,169 | 12.8 | 0.1 |

## Commit 97f287a

Seeds 301 to 303 were not used during development. They first ran on 2bba845, where all 15 runs of the first table passed except `gray-failures` with seed 303
([cause and fix](deep-overload.md#failures-and-wrong-guesses)). All machines had 32 vCPUs, and no run had a safety violation.

| `cores8`, four side by side | Status | Steal, % | Metric | 301 | 302 | 303 | Limit |
|---|---|---|---|---|---|---|---|
| experience | 3 pass | 9.4, 0.5, 0.3 | Resettled p95 after the partition, ms | 3,357 | 2,198 | 2,571 | 4,000 |
| cellular | 3 pass | 9.4, 0.5, 0.2 | Bottleneck load p95 | 1.12 | 1.12 | 1.09 | 1.2 |
| brownout | 3 pass | 0.2, 0.2, 0.3 | Impaired with simulcast in the fault, % | 1.2 | 11.8 | 6.4 | 15 |
| gray-failures | 3 pass | 8.0, 7.9, 0.3 | Impaired under slow roots, % | 5.1 | 5.5 | 3.3 | 8 |
| sale-peak | 3 pass | 0.1, 0.3, 0.3 | First frame p99 in the faults, ms | 581 | 573 | 640 | 1,500 |

| showtime at `cores32`: first frame p99, ms (steal, %) | 301 | 302 | 303 |
|---|---|---|---|
| 2bba845 | 466 (3.7) | 454 (1.7) | 464 (0.8) |
| 0.2.0, alternating | invalid | invalid | invalid |
| 97f287a | invalid, with 36% admitted (24) | 452 (0.1) | 461 (0.6) |
| The nodes of 0.1.0 under today's load tool, alternating | invalid (19) | invalid (0.7) | 707 (3.1) |
| 97f287a, on another machine | 476 (0.2) | 456 (2.1) | 457 (0.1) |
| 0.1.0 with its own load tool, alternating | 701 | invalid: 3,333 | invalid: 1,809 |

| Cost, alternating; seeds 301, 302, 303 | 97f287a | 0.2.0 |
|---|---|---|
| Steal, % | 16 to 34; under 1; under 2 | 13 to 39; 10 to 32; under 1 |
| marketplace, viewers per core | 407, 630, 573 | 225, 259, 289 |
| steady | 1,098, 1,576, 1,540 | invalid, 1,088, 1,352 |
| steady with `--gro` | 1,662, 2,367, 2,381 | 1,413, 1,515, 1,894 |
| steady with WHEP | invalid, 1,111, 1,087 | invalid, invalid, 1,001 |
| Joins/s of 1,500 offered | 1,265, 1,496, 1,478 | 852, 1,048, 1,109 |
| Of 3,000 | 1,148, 1,467, 1,452 | invalid, 755, 1,071 |
| Of 4,000 | 1,022, 1,513, 1,277 | invalid, 657, 824 |

- **join-storm** at `cores32` passed three times on 2bba845, with a lag of at most 3.3 ms.
- **marketplace** passed at `cores32`, with 595 viewers per core. **split-ownership** passed at `cores8`.
- **The soak** passed, with a clean audit and none of 26,023 attempts unanswered. Goroutines and descriptors were level, and a relay's heap goal rose from 23 to 26 MiB.
- **Chromium** had a p99 of 897 ms over 300 joins. On 2bba845 it had 1,069 ms, and one `prepare()` timed out before the tap.

### Brownout fails at `cores32`
One run was invalid, at 10% steal time. The other was valid, and failed after the fault: 14.8% impaired (limit 3) and 1,313 kbit/s (limit 1,500). Its relays had used only 0.54 to 0.63 cores
before the fault. Under 120% of that, they kept restoring and degrading viewers. The same oscillation appears at `cores8` with a share of 80%.

A short form ran on the same machine, once per row: 60% for 6 s, and then 120% for 28 s.

| Relays | Cores before the fault | Impaired from 7 s after the 60%, % |
|---|---|---|
| 97f287a | 1.2 to 1.4 | 0.17 |
| 89a4d2d with the faster probes of the gateway | 1.2 | 0.14 |
| 97f287a with `GOMAXPROCS=1` | 0.7 to 0.8 | 8.1 |
| 97f287a, never restoring all viewers at once while throttled | 1.0 | 2.1 |

The result follows the use before the fault, which sets the quota. Our guess: a relay that ran on three threads can save enough under its quota, and one that ran on fewer cannot.
A keyframe then saturates it, and the controller has no stable state just below the full load. These runs neither show nor rule out a regression.

### Crash-herd fails four of six runs
Recovery p99 was 2,107, 1,404 and 1,311 ms on one machine, and 2,194, 2,589 and 2,502 ms on a second, against a limit of 2,000. All herds were full, and the steal time was at most 3%.
We first blamed the steal time, which the second machine disproved. These runs on it have seed 304, and end after 21 s.

| Load tool and SDK | Relays | Viewers who notice, %, one figure per run |
|---|---|---|
| 89a4d2d | 89a4d2d with the faster probes | 58, 75 |
| 89a4d2d | 97f287a | 52, 71 |
| 97f287a | 89a4d2d with the faster probes | **6, 10** |
| 97f287a | 13ff940 | **7** |
| 97f287a | 0324a25 | 39 |
| 97f287a | 97f287a | 54, 40 |
| 97f287a | 97f287a without d84d5c5 (garbage collection) | 62 |
| 97f287a | 97f287a without the sender's part of c9a861b | **8, 8,** 53, **4** |

The outcome has two modes. In the good one, recovery p99 is 0 ms, and at most 130 handshakes are refused, where we looked. In the bad one, 330 to 1,400 are refused, and
18% or more of the resumes take more than the first second. The previous code fails on this machine too.

Six of seven runs with today's SDK and without c9a861b were good, and none with it. But this scenario has no audio, and by reading, that commit then changes nothing. So either the reading is wrong,
or the mode is chance. Repeat that pair before anything else. The good mode nearly meets the goal of 5%.

## After release 0.3.0

These runs at `cores32` alternated with a440b97 on several machines in turn, with `--max-runs 1`. The figures are recovery p99 in ms, whose limit is 2,000.

| crash-herd | Seed | With the [fix](bugs/crash-herd.md) | Steal, % | a440b97 | Steal, % |
|---|---|---|---|---|---|
| First machine, builds with the fix's first version | 401, 402, 403 | 1,165; 1,010; 0 | | **2,653**; **2,318**; not run | |
| | 411, 412, 413 | 1,964; 1,094; 1,408 | | **2,063**; 1,970; 1,595 | |
| Second machine, 3dc3544 | 501 | **2,336**, with a herd of only 2,958 | 21 | **3,497** | 14 |
| | 502 | **2,462** | 10 | **2,404** | 14 |
| | 503 | **3,229** | 21 | lost | |
| Third machine, ac8ea05 | 511 | 1,541 | 13 | **2,177** | 5 |
| | 512 | 1,288 | 2 | 1,441 | 1 |
| Third machine, 6e333f2 | 513 | 1,126 | 2 | 1,488 | 1 |
| Fourth machine, 8c54647 | 601 | invalid: 2,923 | 23 | invalid: 3,480 | 33 |
| | 602 | **2,693**, with a herd of only 4,359 | 1 | invalid: 3,434 | 25 |
| | 603 | **2,863** ([cause](bugs/herd-without-spare-cpu.md)) | 3 | **2,864** | 4 |
| | 621, 625, 626, 627, with herds of 1,821 to 5,311 | **2,548**; invalid twice; **2,575** | 7 to 27 | not run | |
| Fifth machine, f9d08e8 | 604 | invalid: 3,325 | 17 | **2,780** | 1 |
| Sixth machine, 1109347 | 701, 702, 703 | 1,296; 1,065; 1,101 | under 1 | **2,220**; 1,387; 1,319 | up to 1 |
| Seventh machine, bc6fe11 | 721, 722, 723 | 1,267; 1,967; 1,427 | under 1 | **2,595**; **2,803**; 1,879 | 3; 8; 0 |
| Ninth machine, 21a04fd | 811, 812, 813 | **2,737**; 1,786; 1,093 | 3; 6; 2 | **2,765**; **2,391**, with a herd of only 4,821; 1,289 | 9; 8; 1 |
| Tenth machine, 8617230 | 814, 815, 816 | 1,528; 1,222; 1,033 | under 1 | **2,777**; 1,178; 1,278 | 3; 0; 0 |

Seeds 401 to 403 also ran with partial fixes and variants, of which two failed, with 2,046 and 2,126 ms. The failures on the second machine have not been traced:
its records were lost, with the results of the runs of `brownout` that followed.

| Scenario | Seed | Fixed code | a440b97 |
|---|---|---|---|
| brownout | 401, 402 | pass with `GOMAXPROCS=1`; pass | pass; not run |
| | 511, 512 | pass; pass | pass; pass |
| | 601, 602, 603 | invalid, at 50% steal; pass; pass | **fail**; pass; pass |
| | 604 | **fail:** 19.1% impaired with simulcast (limit 15) | **fail:** 15.6% |
| brownout, impaired seconds with simulcast | 721, 722, 723 | 6.8%; **20.6%**; **25.0%** ([trace](bugs/brownout-onset.md)) | 5.3%; 5.6%; 12.8% |
| The same up to second 36, b84a548 on an eighth machine | 722 to 725 | **17.8%**; **18.2%**; 14.2%; 13.1% | 11.8%; 3.4%; 11.4%; 13.3% |
| The whole run, with the [fix](bugs/brownout-onset.md) | 811 to 816 | 7.7%; 6.2%; 2.7%; 11.0%; 6.3%; 6.3% | **20.2%**; 5.4%; 8.3%; **18.8%**; **20.5%**; 11.9% |
| showtime, first frame p99 in ms | 401, 402 | 456; 449 | **6,451**; 447 |
| | 511 | 460 | 462 |
| | 811 | 485 | 459 |
| join-storm, admitted joins' first frame p99 in ms | 511 | 697 | 699 |
| | 811 | 700 | 694 |

Each seed ran on the machine that the first table gives for it, and seeds 511 and 512 with 6e333f2. At `cores8`, cf55818 passed 13 scenarios with seed 421, and join-storm and split-ownership had too few samples in one run.

## With zones, hedges and region failover

Commit 1e0cb5be at `cores32`, seeds 1001, 1002 and 1003, each run once. Steal time is a share of the busy time. In these runs, HTTP to another region's gateway had no backbone delay,
which flatters region-loss's first frames and the hosts' recovery.

| Scenario | Status | Steal, % | Figure | Runs | Limit; goal |
|---|---|---|---|---|---|
| region-loss | pass, pass, pass | 0.1, 0.1, 0.1 | Recovery p95, ms | 887, 1,071, 741 | 2,000; 1,200 |
| slow-relays | pass, pass, **fail** | 0.1, 0.0, 20 | First frame p99 in the fault, ms | 458, 461, **607** | 600; 500 |
| surge-zone | pass, pass, **invalid** | 0.1, 0.1, 52 | Viewers of dead relays who notice (`glitched_pct`), % | **2.64**, 1.61, **43** | goal 2.5 |
| crash-herd | pass, pass, **invalid** | 0.1, 0.1, 31 | Viewers of the dead relay who notice, % | 9.4, **18**, **95** | goal 10 |
| auction | pass, pass, **fail** | 0.1, 0.0, 32 | The same (`glitched_pct`) | 3.5, 5.7, **25** | 15; 5 |
| | | | Live delay p95, ms | 473, 473, 561 | 650; 500 |
| big-night | pass, pass, pass | 0.0, 0.1, 0.7 | Recovery p95 after the zone's loss, ms | 1,640, 1,689, 1,702 | 2,500; 1,500 |
| | | | The same after the region's | 1,550, 1,394, 1,580 | 4,000 |
| fast-start | pass, pass, pass | 0.0, 0.1, 0.0 | First frame p99, ms | 292, 291, 291 | 310; 280 |
| | | | Settled p50 / p95, ms | 142 / 405, 142 / 395, 142 / 392 | 220 / 600; 150 / 450 |

The four runs that did not pass were consecutive, and the only ones with over 1% steal time.

### Alternating with 909628e

2b13953e against 909628e at `cores32`. All runs pass. Steal time was under 3% for showtime and the two join scenarios, and 3 to 35% for the rest, which ran on another machine.

| Scenario, seeds | Figure | 909628e | 2b13953e |
|---|---|---|---|
| showtime, 1011 to 1013 | First frame p99, ms | 476, 1,152, 460 | 480, 463, 459 |
| | `smooth_start_ms` p95 | 457, 843, 449 | **696, 647, 676** |
| join-storm, 1014 | Admitted first frame p99, ms | 698 | 521 |
| join-overload, 1015 | Admitted, % | 52.1 | **44.6** |
| split-ownership, 1021 | Recovery p99, ms | 1,273 | 1,022 |
| experience, 1022 | Impaired seconds, %; first frame p99, ms | 0.30; 463 | 0.16; **508** |
| | `reconnect_pct` in a relay's pause, which counts declined conditional resumes | 5.8 | **99.3** |
| brownout, 1023 | Impaired seconds in the fault, % | 7.8 | 7.2 |
| gray-failures, 1024 | First frame p99, ms | 832 | 456 |

The cause of the lower admitted share is not known.

b34d2bcf has the fixes for the [smooth start](slow-machines.md#hedges) and the [first frame](joins-during-faults.md#passes-and-an-isolated-relay). It alternated with 909628e at `cores32`, once per cell. The two seeds of
experience ran side by side, on 16 cores each. All runs were valid. Steal time was under 0.5%, except for 3.9% in the showtime run of 909628e, which is the only one that failed.

| Scenario, seeds | Figure | 909628e | b34d2bcf |
|---|---|---|---|
| showtime, 1041; 1042 | `smooth_start_ms` p95 | 1,054; not run | 431; 425 |
| | First frame p99, ms | **3,214**; not run | 461; 457 |
| experience, 1022; 712 | First frame p99, ms | 474; 504 | 462; 479 |
| | Impaired seconds up to second 65, % | 0.30; 0.29 | 0.18; 0.18 |
| | Settled p95, ms | 1,499; 1,575 | 1,420; 1,538 |
| | Notice the crash, % | 1.3; 2.9 | 2.3; 2.0 |
| | `reconnect_pct` in the pause ([why it stays](conditional-resume.md#waiting-until-a-pause-is-ruled-out)) | 5.5; 6.8 | **98.3; 99.5** |
| slow-relays, 1045 | First frame p99 in the fault, ms | Not run | 463 |

That showtime run of 909628e is a poor baseline. Its two good runs in the first table had a smooth start of 449 and 457 ms.

### Six scenarios on e98173aa

One run each at `cores32`, alone on 32 cores.

| Scenario, seed | Status | Steal, % | Figures (limit) |
|---|---|---|---|
| big-night, 1031 | **fail** | 14.5 | Impaired seconds 7.7% (1.5), stranded 1.2% (0.3), first frame p99 1,620 ms (1,500). Another run at 21% steal time failed with 5.4% impaired. |
| region-loss, 1032 | pass | 0.2 | Recovery p95 0 ms (2,000), first frame p95 in the dead region 514 ms (1,500) |
| many-shows, 1033 | pass | 3.3 | First frame p99 420 ms (750), impaired 0.05% (1.5) |
| zone-loss, 1034 | pass | 0.1 | First frame p99 in the loss 654 ms (1,500), 3.4% notice it |
| auction, 1035 | pass | 0.1 | Live delay p95 471 ms (650), 97.7% on the deadline (85), 7.6% notice the crash (15) |
| slow-relays, 1036 | pass | 0.1 | First frame p99 in the fault 472 ms (600), impaired 0.64% (1.5) |

### big-night and stolen time

Seed 1031 at `cores32`, in this order. The short runs end at 60 s, before the region's loss. `experiments/stolen-time` took the added share of each core.

| Build | Run | Steal; added, % | Status | Impaired from 30 s, % | Zone's recovery p95, ms |
|---|---|---|---|---|---|
| 1e0cb5be | Whole | 3.6; 0 | pass | 0.06 | 1,932 |
| e98173aa | Whole | 10.3; 0 | pass | 0.06 | 1,656 |
| 1e0cb5be | Short | 37; 20 | invalid | **9.3** | **10,905** |
| e98173aa | Short | 0.05; 0 | pass | 0.05 | 1,690 |
| Before the delay meter | Short | 5.5; 30 | invalid | 0.29 | 1,753 |
| With it | Short | 15.3; 30 | invalid | **4.3** | 1,739 |

The failure follows the stolen time, and the older build has it too, so e98173aa shows no regression. The last two rows had different steal times, and the second a generator that stalled for 1.6 s, so they rank no builds.
[The journal](fleet-collapse.md#stolen-time-and-a-zones-loss) has a comparison on four cores.

With the meter and the bundles of frames, one run each. All but big-night ran in pairs, on 16 cores each.

| Scenario, seed | Status | Steal, % | Figures (limit) |
|---|---|---|---|
| big-night, 1041 | pass | 0.1 | Impaired 0.06% (1.5), recovery p95 1,686 ms after the zone's loss and 1,541 after the region's |
| region-loss, 1042 | **fail**, with a late generator | 18 | Recovery p95 2,955 ms (2,000), stranded 0.44% (0.1), impaired 3.3% (1.5) |
| zone-loss, 1043 | pass | 60 | First frame p99 in the loss 820 ms (1,500), recovery p99 610 ms (2,000) |
| slow-relays, 1044 | **fail** | 0.1 | Impaired 1.75% (1.5), first frame p99 in the fault 477 ms (600) |
| gray-failures, 1045 | **fail** | 0.0 | All printed criteria pass. The reason was not kept. |

slow-relays then ran shrunk sixfold on 4 cores, with seed 1044. It had 0.85 and 2.1% impaired seconds with the meter alone, 2.2 to 3.8% in four runs with one or both of the later changes to links and suspects,
and 1.8% with the meter disabled, at 5% steal time. Every build had the bundles. The slow relays do measure a delay, but the cause was [their last viewers](slow-machines.md#the-last-viewers-of-a-slow-relay).
gray-failures probably failed by [a corrupt frame](bundles.md#a-corrupt-frame), which no criterion shows. region-loss passed on 32 cores at 1.8% steal time, with a recovery p95 of 968 ms: dead nodes give the meter no sample.

## With bundles and guests
`cores32` on an AMD EPYC, one run each. b27f3584 lacks the fixes of [a corrupt frame](bundles.md#a-corrupt-frame) and of [a slow relay's last viewers](slow-machines.md#the-last-viewers-of-a-slow-relay).
The second build is b1ec82c5 with the first fix, and with a broader version of the second than the product has.

| Build | Scenario, seed | Status | Steal, % | Notice, % | Missed (limit) |
|---|---|---|---|---|---|
| b27f3584 | big-night, 2001 | **invalid** | 33 | 88 | Hosts' recovery p95 3,184 ms (3,000) |
| | auction, 2001 | pass | 7.7 | 7.6 | |
| | fast-start, 2001 | **fail** | 15 | | 1 corrupt frame |
| | many-shows, 2001 | pass | 11 | 1.9 | |
| | zone-loss, 2001 | pass | 0.5 | 2.0 | |
| | region-loss, 2001 | pass | 1.8 | 19 | |
| | slow-relays, 2001 | **fail** | 5.4 | | Stranded 0.32% (0.1) |
| | surge-zone, 2001 | pass | 3.7 | **3.5** | The goal of 2.5% |
| | crash-herd, 2001 | **fail** | 15 | 53 | 2 corrupt frames, recovery p99 2,155 ms (2,000) |
| | showtime, 2001 | pass | 9.4 | | First frame p99 1,481 ms (advisory 750), with 19,000 refusals |
| Second | gray-failures, 2001 | pass | 1.6 | | |
| | fast-start, 2002 | pass | 1.0 | | |
| | slow-relays, 2002 | pass | 0.1 | | |
| | crash-herd, 2002 | pass | 3.1 | **31** | The goal of 10%, which one run before the bundles met with 8.3 |
| | region-loss, 2002 | pass | 0.1 | 21 | |
| | big-night, 2002 | pass | 0.1 | 33 | |
| 97bc1385 | slow-relays, 2003 | **fail** | 2.7 | | Impaired 1.57% (1.5), stranded 0.155% (0.1) |
| | crash-herd, 2003 | pass | 0.1 | 5.8 | |
| | gray-failures, 2003 | No result | | | Our time limit of 130 s stopped it. |

The second build's runs had other seeds and less steal time, so they do not prove the fixes by themselves.

Cost, with `--gro`, the [longest pause of 112 ms](recovery-timing.md#the-longest-pause-between-bundles), seeds 2011 to 2013 and at most 1.3% steal time. The joins alternated, and the others ran side by side.

| | 909628e | e26f2be1 | Ratio | Required |
|---|---|---|---|---|
| One show, µs per viewer-second | 464, 452, 459 | 347, 350, 359 | 1.28 to 1.34 times the viewers | 1.6, **missed** |
| Egress over the stream | 1.077, 1.078, 1.078 | 1.044, 1.049, 1.048 | | 1.05 |
| Live delay p50, ms | 879, 883, 846 | 913, 917, 913 | 34, 34 and **67** more | At most 50 more |
| Marketplace, viewers per core | 672, 667, 613 | 920, 918, 861 | 1.37 to 1.40 | 2, **missed** |
| Joins a second at saturation | 2,410, 2,514, 2,250 | 2,864, 2,971, 2,675 | 1.18 to 1.19 | 1.5, **missed** |
| µs per resume | 1,198, 1,147, 1,182 | 1,049, 1,005, 1,299 | 0.88 to 1.10 | 0.65, **missed** |

## Final runs

`cores32` on an AMD EPYC, one scenario at a time, and each seed once. No run was repeated or left out. Bold figures miss a goal.

On 7730276c, every run was valid (lag at most 4 ms) and passed, without a safety violation or a corrupt frame.

| Scenario, seeds | Steal, % | Figures (goal) |
|---|---|---|
| big-night, 5001, 5004, 5007 | 0.1, 0.1, 0.1 | Recovery p95 **1,638, 1,738, 1,717** ms after the zone's loss (1,500), and 1,853, 1,606, 1,714 after the region's (4,000). 33, 30, 40% notice the first, and 84, 82, 48% the second. Impaired 0.06, 0.05, 0.05% (1.5). |
| region-loss, 5002, 5005, 5008 | 0.1, 0.0, 0.0 | Recovery p95 981, 1,084, 885 ms (1,200). 17, 26, 17% notice. First frame in the dead region: p50 251, **860**, 268 ms (500), p95 509, 1,301, 521 (1,500). |
| showtime, 5003 | 0.6 | First frame p99 451 ms (470), smooth start p95 422 ms, live delay p95 **1,013** ms (1,000) |
| fast-start, 5006 | 5.3 | First frame p99 **291** ms (280), settled p50 142 ms (150) and p95 382 (450) |
| join-storm, 5009 | 0.1 | 100% admitted, with 2,683 refusals. Admitted first frame p99 656 ms (1,500), answer p99 344 ms (500) |
| join-overload, 5010 | 0.2 | **61.8%** admitted (90), admitted first frame p99 688 ms (1,000), bystanders' impaired seconds 0.05% (1) |

The slow first frames of region-loss with seed 5005 were not investigated. 909628e did not run beside these. In earlier runs it admitted 42% and [52.1%](#alternating-with-909628e) in join-overload.

764bc47f adds the store's wait for replicas that have a queue. On it too, every run was valid (lag at most 4 ms) and passed, without a safety violation or a corrupt frame. Steal time was under 0.1%.

| Scenario, seed | Notice the crash, % | Figures (goal) |
|---|---|---|
| split-ownership, 5011 | 5.6 | Recovery p99 1,081 ms (3,000), stale send p99 **543** ms (200) |
| auction, 5012 | **7.4** (5) | Live delay p95 470 ms (500), 98% on the deadline (92), impaired 0.45% (0.5) |
| zone-loss, 5013 | 2.0 (5) | First frame p99 in the loss 613 ms (750), full handshakes 0.46% (1) |
| many-shows, 5014 | 1.5 (5) | First frame p99 396 ms (600), and p50 of cold shows **156** ms (150) |
| surge-zone, 5015 | 1.0 (2.5) | First frame p99 449 ms (500) |
| crash-herd, 5016 | 5.4 (10) | A herd of 6,000. Recovery p99 0 ms (1,000), full handshakes 0.28% (1) |
| slow-relays, 5017 | | In the fault: impaired 0.45% (0.75), first frame p99 496 ms (500) |
| experience, 5018 | 1.3 (3) | Impaired up to second 65 0.12% (1), settled p50 **301** ms (300) and p95 **1,353** (1,000), `reconnect_pct` in the pause **99** (10) |
