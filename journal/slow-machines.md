# Slow machines

## Problem
At full size, the 28 of 125 machines with over 40% stolen time had 93% of the slowest 1% of first frames. `slow-relays.toml` isolates the product's part: 4 of 20 relays get a third of their
CPU time, in one burst every 200 ms, while 1,000 viewers join each second. The previous release had a p99 of 1,029 ms during that fault. The limit is 600, and the goal 500.

We listed the attempts of the slow taps. Unless a row says otherwise, figures are the p99 of seconds 10 to 30 at `cores32`, in ms.

- **Passes kept naming the slow relays.** The overload controller closed them for a few seconds, saw them idle, and opened them again.
- **The hedge had no pass,** so it took 160 ms and two round trips: 540 ms on `cell_weak`, against 262 at a healthy relay.
- **A late flight replaced the hedge that had overtaken it,** because it had the pass. One such tap took 1,875 ms.
- **Some keyframes stalled for over a second** after the handshake, with no recovery meanwhile.

**The floor leaves little room.** 0.57% of all taps take over 500 ms at healthy relays: those on `cell_edge` whose pass names another address. So at most 0.43%, or 86 taps, may be late for a slow relay.

## The signal
| Option | Verdict |
|---|---|
| Stolen time from `/proc/stat`, or the run-queue wait | Not built. Each sees one cause, and neither sees a quota or a stopped process. |
| Round trips of the gateways' probes | Not built. A gateway probes 40 relays a second, so each of 400 every 10 s. |
| The measured capacity | It exists, and gave the 654 and 731 below. An avoided relay is not overloaded. |
| **The shards' pauses, as the mean delay of a request** | Chosen. Shards already measure their pauses, so it needs no timer. A pause of length p in a period T delays a request by p²/2T, so long pauses weigh most. |

The result is compared with the region's median, because a region whose relays all lag has nowhere else to send viewers. Slowness only orders relays. A condition on the others' spare capacity would have
changed with each join, and moved the trees with it. Two pauses never count, or one suspension of a process would.

| First meter: a window of 3 s, a half-life of 5 s, and only gossip | Seed 801 | Seed 802 | Impaired seconds, % |
|---|---|---|---|
| Not used | 654 | 731 | 0.32, 0.31 |
| Used by placement | 548 | 582 | 0.33, 0.38 |
| A slow relay also moves a fifth of its playing viewers each second | 550 | 575 | 0.28, 0.39 |

- **Moving the playing viewers gained nothing** in those runs. Their buffers covered the pauses, and a relay that also lacks throughput sheds viewers, [but not its last ones](#the-last-viewers-of-a-slow-relay). The trial set `share` in `shedViewers` to `maxLeavingShare`.
- **We guessed an onset of 1 s, and it took 2.** The long window needed a fourth pause, and gossip from a paused relay is slow. There is now a second window of 1 s, and the relay tells the gateways directly.
- **We guessed that a half-life of 5 s was enough.** Relays returned after 7 to 15 s, and got 14 to 222 taps before they were slow again. Avoiding a healthy relay costs almost nothing while others have room, so it is now 15 s.

## The last viewers of a slow relay
`slow-relays.toml` later failed with 1.75% impaired seconds, and with 0.32% stranded viewers in another run. We suspected the bundles and the delay meter. The records of shrunk runs showed an older cause:

- Most of a slow relay's viewers left within 2 s. The last 5 to 9 stayed for 10 to 20 s, with a picture that was up to 6 s old. The same stranded 4 of 547 in `gray-failures.toml`.
- Below 16 viewers a relay measures no capacity, so it moved nobody. Yet it used its whole quota of 15 to 22 ms a second, and paused for about 400 ms at a time.
- Its hints of 1.5 s kept the viewers from leaving by themselves, and the few frames from detecting a stall.

In the second version, a relay that was slow for its region, had fewer than 16 viewers and paused for 200 ms suggested a move to all of them. The moves need open targets.
**Our first version moved any number of viewers, and also after a wait.** At the onset of a quota on all relays, one can look slow beside the others' older reports. The median damage in
`TestFleetKeepsTheSoundWith30PercentOfItsCPU` then rose from 3.8 to 4.6 s a minute, and 3 of 30 runs failed.
We did not try a lower limit than 16 viewers: it would also degrade the viewers of relays that no move or degradation can help.

| Impaired seconds, % | 909628e | Before | First version | Second version |
|---|---|---|---|---|
| Shrunk sixfold, on 4 cores | 10.2 | 0.85 to 3.8 in 8 runs, median 2.2 | 0.90, 0.70; and 5.6 beside a compiler, with a late generator | 0.61 |
| Shrunk 4.5-fold, with a late generator | | 17 | 9.6 | |
| `cores32` on 16 cores, beside another scenario | | 1.75, 1.4 | 10.7, 2.3, 4.7, all with a late generator | |
| `cores32` | | 0.82, with 0.32% stranded | 0.57, with none stranded | **1.57, with 0.155% stranded** |

The first version also passed `gray-failures.toml` at `cores32`.

### All viewers of a stalling relay
A trace of the second version, with 5 relays on 4 cores, showed that the onset costs more than the last viewers. The fault began at 10.0 s, the relay was slow at 11.0 and overloaded at 11.6. It then moved a fifth of its viewers
at a time, and suspended the video of the others until 13.0. At last it kept 19 viewers, which its measured capacity allowed and the rule for fewer than 16 did not reach.

Now a slow relay moves all viewers after two pauses of 150 ms. It compares its own meter with the region, because waiting for its published lag cost another pause. In the same run, the impaired seconds of its viewers fell from 166 to 41.

The risk is a quota on all relays, where the first relay to notice looks slow. Its viewers' probes then took 40% of the other relay's CPU time. Damaged sound in `TestFleetKeepsTheSoundWith30PercentOfItsCPU`, whose limit is 6 s a minute:

| Variant | Runs | Median, s/min | Highest |
|---|---|---|---|
| Second version | 12 | 2.0 | 4.4 |
| All viewers at once, after one long pause or with viewers in excess | 24 | 3.2 | 5.8 |
| All at once, after two long pauses. We guessed that a quota causes only one, but each round of hints does. | 48 | 2.5 | **7.4** |
| Also only a fifth at once for each open relay | 20 | 2.3 | 3.4 |
| For comparison, no optional moves at all | 20 | 1.6 | 2.7 |
| **A fifth for each open relay, and the [changes for a brownout](deep-overload.md#a-brownout-with-bundles)** | 48 | 1.6 | 3.8 |

All but the first row also end a pause's excuse as soon as the backlog grows. Not built: asking the targets for their lag first, which costs a pause. Fresh reports also differed fourfold between two relays.

| `slow-relays.toml` at `cores32`, seed | Steal, % | Impaired seconds, % (limit 1.5, goal 0.75) | Stranded, % | First frame p99 in the fault, ms |
|---|---|---|---|---|
| 3111, with a trace | 71 | 0.64 | 0 | 550 |
| 3201 | 6.5 | 0.44 | 0 | 465 |
| 3202 | 12 | 0.47 | 0 | 472 |
| 3203 | 9.0 | 0.35 | 0 | 464 |
| 3401, on 70d29e32 | 1.2 | 0.48 | 0 | 465 |
| 3402, on 70d29e32 | 1.5 | 0.61 | 0 | 462 |
| 3403, on 70d29e32 | 3.8 | 0.49 | 0 | 458 |

`gray-failures.toml` at `cores32`, with seed 3301 and 0.06% steal time. Both builds pass.

| | 909628e | 77dfa5ca |
|---|---|---|
| Impaired seconds with a slow relay, % | 0.34 | 0.29 |
| With slow roots | 3.7 | 0.13 |
| With a lossy root | 0.34 | 0.17 |
| With a lossy backbone | 0.41 | 0.24 |
| Resumes per viewer-minute beside the slow relay | 0.40 | 0.39 |
| First frame p99, ms | 464 | 460 |

## Hedges
| Decision | Reason |
|---|---|
| The first hedge has the pass, and goes to the pass's second relay | It saves a round trip. That relay is in another zone, and an entry may be as slow as the first. |
| The first flight gets the Hello | The loser gets a leave and no Hello, so it has no slot, session or record. |
| The loser takes over if its early media gets ahead | We guessed that the first flight was enough. But a slow relay often sends its flight at the end of a burst, and pauses again. With a pause of 2 s and a round trip of 100 ms, the first frame fell from 1,674 to 282 ms. The paused relay then records a short session that ends as moved. |
| Early media that stops before the Grant starts a recovery | In the same simulation without a hedge in flight, 1,178 ms fell to 746. |
| The relay bounds the hedges | Only it knows whether it is busy. A budget in the SDK would not bind, because a crowd's viewers each join once. At first a busy relay only withheld the early media: [stolen-time](stolen-time.md#the-causes-of-the-worse-result) says why it now refuses. |
| A stalled keyframe gets one join at an alternate, without the pass | A continuation with a position gets no early media. A keyframe that has not begun is no evidence: most taps of a marketplace hit a cold show. |
| The delay stays 160 ms | [sdk-join](sdk-join.md) measured 28% more handshakes at 100 ms. |

The cost when nothing is wrong, in virtual time (`go test ./internal/relay -run 'TestFirstFrame$/^pass$' -v -trials 100`, and 150 trials with `-watch 3s`):

| | Before | After |
|---|---|---|
| First frame p50 / p99 / p99.9 | 103 / 445 / 468 | 103 / 445 / 468 |
| Handshakes per join | 1.050 | 1.050 |
| Bytes to a viewer who leaves at its first frame, kB | 104.6 | 108.5 |
| The same on `cell_edge` | 182 | 260 |
| Bytes to a viewer who stays for 3 s, kB | 1,165.1 | 1,165.4 |
| Buffer on `cell_edge` after 3 s, p50 | 632 | 661 |

Only a first tap on a link with over 160 ms drew the second keyframe: a later one knows its round trip. If that viewer leaves at its first frame, the loser's credit stays unvalidated.

**That second keyframe froze the picture,** which these figures did not show. It filled a link of 3 Mbit/s for 250 ms, just when the frames after the first were due, and moved the p95 of `smooth_start_ms` in
`showtime.toml` from 450 to 680 ms. The hedge now names the late relay, and its target sends early media only if that relay is silent or lags. On `cell_edge`, with 400 seeds in virtual time:

| | 909628e | Every hedge gets early media | **Only if the late relay is silent or lags** |
|---|---|---|---|
| Taps with a freeze before their first 2 smooth seconds | 267 | 398 | 268 |
| Smooth start p10 / p30 / p50, ms | 412 / 455 / 917 | 705 / 800 / 1,294 | 412 / 455 / 899 |

The price is up to 12 ms for a hedge, and a second round trip if the late relay runs but the viewer cannot reach it. We did not build a probe from the viewer, which costs every join a request,
nor a later hedge, which delays every tap at a dead relay.

Two versions of the keyframe hedge failed existing tests. On an uplink of 24 kbit/s the repairs were late because of the viewer's own requests, and the hedge added to them: a late Grant now disables it.
After a NAT rebinding, early media had paused for the Hello: the stall now counts from the Grant.

## Results
One valid run each at `cores32` on 7d20a795, which also has the release's other changes. The runs of the previous release (909628e) alternated with them, on the same seed. Steal time was under 2%.

| Scenario, seed | | 909628e | 7d20a795 |
|---|---|---|---|
| slow-relays, 7401 to 7403 | First frame p99 in the fault | 1,029, in an earlier run | 498, **509**, 484 |
| | Handshakes with keys per tap | | 1.01 |
| gray-failures, 7404 | First frame p99 | 467, in an earlier run | 455 |
| join-overload, 7405 | Admitted, % | 47.0 | **45.5** |
| | Attempts per tap in the overload | 4.40 | 4.44 |
| | Admitted first frame p99 | 812 | 788 |
| join-storm, 7406 | First frame p99; p99.9 in the storm | 1,041; 3,044 | 1,085; **4,429** |
| | Relays' CPU-seconds | 201 | **213** |
| brownout, 7407 | Impaired seconds in the fault, % | 6.04 | 5.98 |
| | Damaged audio, ms per minute | 155 | 171 |

All pass their required limits. In gray-failures, 0.58% of the taps took over 500 ms, which is the floor, so 32 more late taps of 7,548 would put its p99 above 500. An earlier run had 552.

**The second window and the longer half-life gained less at `cores32` than elsewhere.** With 5 to 20 relays on 4 cores, passes stopped naming a slow relay after about 1 s, and none returned. In the three runs
above, that still took 2 s, and returning relays got 120 to 290 taps a run. We have not found why. One untested guess: the overload controller empties such a relay after two very long pauses, so the
third, which caps both, is short. Record `liverelay_lag_seconds` of all relays during a run to decide that.

## TCP and retries
In a deep overload, one run had 4.5 attempts per tap and 10,000 TCP connections. The SDK had four ways to that.

| Before | Now |
|---|---|
| From 320 ms of silence, each hedge dialled another relay: 5 in the first second. | Dials are 400 ms to 1.6 s apart, and wait for 1 s on a link that has lately carried UDP. |
| Seven unanswered attempts after a refusal led to TCP. | Only 10 s of silence do. |
| A refusal over TCP, which overtakes the UDP socket's queue, moved all later attempts to TCP. | They return to UDP for 1 s. A viewer without UDP loses that second. |
| Every unanswered attempt was retransmitted for 3 s, and each wait was followed by three attempts. | The latest two without the pass are, and a wait is followed by two. |

One attempt after each wait was too few: a viewer then ignored the only relay with a free slot, which the refusal had named.

**The attempts per tap did not fall in join-overload.** Only simulations show the other three changes: the load tool does not count TCP connections.
