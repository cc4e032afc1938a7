# Simulating a fleet that is short of CPU

## Problem
A region collapsed when its relays lost 40% of their CPU, and no test had shown it. The [session simulation](session-simulation.md) has no CPU time,
gossip or cascade. The cascade's harness has no relays, and the SDK's tests have a model relay. The loop needed all of them at once.

## Design
`internal/relay/fleet_*_test.go` runs two regions of 3 relays, an origin, two gateways' placement, two stores and 228 SDK viewers. Shards, admission, the
overload controller, the cascade, relay links, memberlist, DTLS, SRTP and playout are the product's code. The load tool's scorer judges each viewer.

| Choice | Reason |
|---|---|
| `testing/synctest`, with one goroutine that drives all sans-I/O code every 2 ms | Gossip and the cascade have goroutines and read the clock. The price: a seed fixes the workload and faults, but not the exact run. |
| One viewer stands for 21 | It pays 21 times each cost, and a shard's batches hold 3 instead of 64. A relay with 38 viewers is then brownout's 800. |
| Shows of 1,400/600/200 and 1,000 kbit/s, with audio | The controller's bitrate thresholds are absolute, so a thinner stream would not exercise them. 2,000 kbit/s took 18 s of CPU time a seed, and this takes 14. |
| Work takes effect at once, and delays the next step | A real step takes about 1 ms, so its datagrams leave at almost the time that the sender recorded. |

| Operation | Cost | Derived from |
|---|---|---|
| A send to one address, with its poll | 12 µs | The profile in [forwarding](forwarding.md), at about 20 sends per viewer-second |
| Each datagram in it | 1.5 µs | The same |
| A received datagram | 6 µs | The same, at 7 reports per viewer-second |
| A handshake | 700 µs | A resume's 1 ms, without its gossip |

A relay then uses about 0.37 cores. A CPU has a speed (stolen time) and a quota per 100 ms. The wake-up grid is modelled.

Not simulated: WHEP, hosts' ingest, several shards, the isolation detector, a full uplink, loss between nodes and TCP's retransmission. Gossip and the
store cost no CPU time. A pause holds a node's traffic, but its gossip and cascade timers keep running. The controller ignores a relay with under 16
viewers, which here stand for 336.

## The collapse
`go test ./internal/relay -run TestFleetPlaysThroughBrownout -v -brownout-share S -first-seed N`: 2 relays and 76 viewers get a quota of S times
their use for 25 s. Ranges over seeds 1 to 3. "Before" is 699fa03, and the overload control is that of 4d9740b. The former runs with that version's TCP inbox of 16 batches a step.

| Quota | Impaired seconds, before | With overload control | Audio damage, s/min, before | With | Restarts and resumes tried, before | With |
|---|---|---|---|---|---|---|
| 1.2 | 0% | 0% | 0 | 0 | 12–19 | 8–9 |
| 1.0 | 2–3% | 0–7% | 0.1–0.2 | 0–0.1 | 328–459 | 0–8 |
| 0.8 | 58–87% | 11–17% | 23–36 | 0–0.7 | 1,203–1,692 | 0–28 |
| 0.6 | 94–95% | 6–10% | 43–44 | 0.1–0.6 | 1,336–1,375 | 4–13 |
| 0.4 | 96–97% | 52–63% | 46–48 | 0.8–0.9 | 2,206–2,636 | 3–7 |

Real processes of cc618db had 90.9% at 0.6 in `brownout` at `cores8`. No cost was fitted to that figure.

## Random faults
A seed draws 1 to 3 overlapping faults of 1 to 12 s: a quota or a CPU speed of 30% to 120% of the use, repeated pauses of up to 3 s, a crash with a restart, or a
surge of up to twice a region's audience. Each hits one relay, a show's two roots or a whole region. One viewer of each region is replaced every second.

The checks were written before the first run:

- From 10 to 15 s after the last fault, **every** viewer has the top rendition and no impaired instant. A new viewer has 1.5 s for its first frame, and 5 s to become normal.
- A relay that has used under 70% of its available CPU time in each of the last 5 s neither lowers renditions, refuses joins nor suspends video.

`TestFleetChecksDetectEachDefect` makes each of them fail, by a fault that does not end or that the monitor does not see.

## Results
The goal is no failure in 1,000 seeds. [Margins](#margins) has the latest sweep. At first, seeds 1 to 1,000 had 8 failures at 71d1b07. They took 3.9 hours of CPU time on 32 cores. In no seed was a
viewer impaired or without a first frame after the limit.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 405, 736, 813 | Lower renditions for 1 to 2 s beyond the 5 s of spare CPU | One saturated sample of 100 ms prolongs the rendition hold. | Fixed below. 736 had a second cause. |
| 242, 482 | The same | A limit eased but stayed, so the capacity grew by at most 22% a second. | Fixed below |
| 538 | The same | A herd arrived as pauses ended. The relay was too busy to probe, and kept a capacity of 14 while it carried 65 viewers. | Fixed below |
| 812, 985 | One viewer has a lower rendition 11 to 14 s after pauses of over 2 s | In 812, the sender took its own stalls for a slow link. The first guess, a doubled upgrade delay, was wrong: it stayed at 4 s. 985 did not fail again. | Fixed below |

Of the first six, only 405 and 482 failed again when traced. The other causes come from runs of those seeds that passed narrowly, and from an earlier failure of 242.

An earlier sweep of seeds 1 to 305 had 3 failures:

| Seed | Cause | State |
|---|---|---|
| 63 | The player allowed the next change to fast playback after exactly 10 s, which is heard as a third swing within 10 s. | Fixed: 10.5 s. |
| 242 | Between short pauses, the capacity grew by 3% a second, and a half-idle relay kept lower renditions for 7 s. | Shortened: 22% a second once keyframes cause no saturation of 300 ms. Brownout's impaired seconds went from 7.9% to 8.7% at 0.6, and from 8.1% to 8.5% at 0.8 (6 seeds). |
| 209 | One viewer lost 10 ms of sound, at a relay that was 78% busy. | Cause unknown, and not seen again. The guess was repeated loss of one packet, but 6% loss, or 3% at such a relay, damaged no audio. |

**Faster restoration costs more than it gains.** [A patch](../experiments/faster-restoration/README.md) for the first three causes passed 3 runs of each of the six seeds.
But a relay cannot tell an eased limit from a steady one without trying, and each failed attempt is seen. Mean impaired seconds in the brownout, over 12 seeds:

| Variant | Quota 0.8 | Quota 0.6 |
|---|---|---|
| **Unchanged (ae83330)** | 6.7% | 8.9% |
| The hold needs 300 ms of saturation | 9.9% | |
| The fast probe under a limit, below 55% busy | 11.0% | |
| Waits under 150 ms do not slow the probe | 10.0% | |
| The capacity is at least 85% of a punctual load | 6.5% | |
| All four | 13.8% | 12.4% |

Single runs differ by up to 10 points, so the rows of single parts are uncertain. The fourth part seems free, but its gain was not measured alone.

### Restoration without that cost
| Change | Evidence |
|---|---|
| After 3.5 s without 300 ms of saturation, a relay under 75% busy ends the hold, and its capacity is at least the demand. Waits of 40 to 110 ms, which an exhausted quota causes, prevent that for 2.2 s. | The slow seeds had stolen time or pauses, where idle time is real. A longer wait cancels the exception, because the pauses of 134 ms in 242 also appeared as 74 ms. |
| The capacity is at least 85% of a punctual load. | The fourth part above. |
| A train with a send gap 50 ms beyond the pacer's is only a lower bound of the link. | In 812, estimates of 30 Mbit/s links fell to 0.5 Mbit/s. The lowest in 6 runs is now 3.7. |
| A hidden queue needs a second of regular reports, and more than two lost datagrams. | Unread reports raised a new path's RTT to 525 ms. One or two random losses then limited it to 180 or 290 kbit/s, and the top rendition took 12 s. |
| Fast playback of under 200 ms does not start the swing interval if another follows. | 2 of 11 runs of 812 had a third swing. Passing runs showed such brief starts. No failing run was traced. |

Mean impaired seconds in the brownout, whose standard error over 24 seeds is about 1 point:

| Variant | Seeds | Quota 0.8 | Quota 0.5 |
|---|---|---|---|
| Unchanged (093911c) | 24 | 8.6% | 15.5% |
| The first two changes, without the exception for a quota | 12 | 9.2% | 17.5% |
| **All five** | 24 | 7.4% | 15.9% |

With all five, 242 passed 6 runs, 812 passed 3, and 405, 482, 538, 813 and 985 one each. **736 failed 4 of 11.** Under a CPU speed of 0.24, its relays are 80% to 90% busy by
their own clocks, and saturated for 400 ms, while the monitor already counts spare CPU. They would have to restore 1.1 s after the fault, and take 3 s. The guess that the tick of 2 ms
lengthens the busy time was wrong: see [Margins](#margins).

## Mistakes in the simulation
| Mistake | Symptom | Correction |
|---|---|---|
| A second in which a limit began counted as spare CPU, by its mean | 3 of 18 seeds failed for degrading at the onset | 250 ms without idle time also ends the spare CPU. |
| A handshake was one block of 15 ms, three to a step | With a quota, one step looked like a pause, and handshakes had 21 times their share | It is charged over as many steps as 21 real ones take. |
| The use before a fault was measured over half a GOP | "60%" was about 50% for some seeds. With the previous row: up to 48% impaired | It covers a whole GOP. |
| `membership.Join` began to wait for a tick | The simulation's clock fell 0.6 s behind the cascade's | Blocking calls run in goroutines, and a difference of the clocks panics. |

## The model relays remain
No test could move here without becoming weaker.

| Model | Why it stays |
|---|---|
| `native/viewer/relay_model_test.go` | Its tests drop one chosen datagram, count round trips exactly and read the engine's private state. They also need relays that misbehave on demand: stale alternates, or probe answers without the show's activity. A run of this simulation is not repeatable to the datagram. |
| `cluster/cascade/simulated_fleet_test.go` | Its trees have up to 400 relays and three regions. It sets each node's view of the membership, and checks for a forwarding loop at every admission, from the managers' private state. |

Behaviour that depends on several components belongs in this simulation, and not in a new feature of those models.

## The second sweep
With the five changes above (the controller of de8c9e6), 999 of seeds 1 to 1,000 passed, in one run each. In seed 895, four relays crash and the other three
have 13% of their speed. One viewer then kept a lower rendition for 11.3 s after the faults, against the limit of 10 s. Seed 736 passed this time.

## Margins
A failure in 1,000 runs gives one trace for three hours of CPU time, and could not be repeated. Two changes made the tail visible:

- **Each seed logs its margins:** the time until the last viewer is normal (limit 10 s), and the longest degradation after a relay was last busy. The second is checked on
  a grid of 1 s, so it fails from between 4 and 5 s.
- **A patched standard library makes a seed repeatable,** also on another machine and with more logging. Seeding our own
  code could not fix the order of maps, timers and goroutines. Through `go test -overlay`, the runtime's hash keys became constants, and its random numbers, `select` order and
  `crypto/rand` became functions of the virtual time. Each seed ran alone, with `GOMAXPROCS=1 GOGC=off`. The patch modifies one Go release's source, so it is not kept here.

A seed did not get cheaper, and takes 7 to 12 s of CPU time. Its profile is flat: the viewers take 49%, the emulated links 19% and the shards 16%.

These causes come from traces of the seeds nearest the limits:

| Seeds | Seconds | Cause | Change |
|---|---|---|---|
| 373 | 9.4 | A large batch lost its audio, two reports were lost, and the repair then waited for the next batch. | A repair waits only if the loss is reported within 300 ms. A draining buffer reports the loss a third time. |
| 569, 692 | 8.8, 6.6 | The same with one lost report, and a buffer that was still low after a resume | Repairs of audio never wait. |
| 367, 443, 7 | 8.3 to 8.8 | The player took the end of a suspension for a full link, and lowered its target for 5 s. The return to it was a third swing. | The hint tells the player of the suspension. The limit on swings applies in both directions. |
| 223, 387, 230 | 7.0 to 8.7 | A restarted relay had a lower rendition first. The resumed viewers' downgrade then delayed the upgrade by 4 s. | Only a downgrade for the path delays it. |
| 461, 895 | 7.2 | A viewer waited out a retry-after, which could reach 15 s. An untraced run of 895 had no sound for 12.2 s. | It is at most 4.5 to 6.5 s. |
| 420, 9, 434 | 6.3 to 7.7 | Two outages passed for a host's bursts. When the raised target expired, the player skipped. | A pause that loses audio is no burst. One skip makes a second one likelier for only 1.5 s. |
| 736 | 5.2 with spare CPU | At a speed of 0.24, one step took 50 ms, which passed for a quota's wait. The relay and the monitor agreed on about 65% busy. | Such a wait is ignored while the other work also takes twice its CPU time. |
| Many | 3.5 with spare CPU | The fixed wait of 3.5 s | 3 s, or 2.2 s under 60% busy |
| 920, 650, 9 | 920 failed | A feed resumed with a second of frames. Their capture times made them late at once, and a relay that was 43% busy suspended its video. | Lateness counts from a frame's arrival. A long sample counts twice only if all of it was saturated. |

The lower rendition of 895 in the second sweep did not recur, so its cause is not proven. The shorter retry-after means up to 1.8 times the retries in a deep
overload. Its cost in joins per second was not measured.

The brownout, as means over 40 seeds, or 30 in the last two rows. The standard error of the impaired seconds is 0.5 to 1 point.

| Variant | Impaired at 0.8 | At 0.5 | Audio damage at 0.8, ms/min | At 0.5 |
|---|---|---|---|---|
| Unchanged (89a4d2d) | 8.9% | 16.2% | 145 | 380 |
| The changes to suspension, swings, late reports, upgrades and the retry-after | 8.6% | 16.3% | 13 | 116 |
| Those, and restoration after 3.2 s even under an exhausted quota (rejected) | 10.5% | 17.1% | 15 | 117 |
| **Those, and the two changes to restoration** | 9.0% | 16.8% | 14 | 118 |
| With the [deep overload](deep-overload.md) changes (f4a8b8f) | 3.5% | 10.9% | 1 | 33 |
| **And the remaining changes above** | 4.3% | 11.3% | 3 | 35 |

A third report on every path failed 7 of 40 seed sets of the shared cell, against 4 without it. So only an overloaded relay gets one.

Two slow cases remain:

- A region whose relays all restart learns remote shows only from their origins' next announcement, after up to 5 s.
- A herd's handshakes can saturate a relay for 4 s after the fault. Its viewers may then return through the middle rendition (seed 90: 8.4 s).

### The sweeps
Each seed ran once. A time limit ended all sweeps but the second, and their unfinished seeds are not counted.

| Code | Seeds | Finished | Failed | Longest time to normal | Longest degradation with spare CPU |
|---|---|---|---|---|---|
| 89a4d2d | 736, 895, and from 1 | 529 | 0 | 9.4 s | 3.7 s |
| Part of the changes | The 200 slowest, and 530 to 1,500 | 1,166 | 1 (seed 920) | 8.8 s | 3.8 s in the others |
| 2a83021 | The 300 slowest, and from 1,501 | 1,002 | 0 | 7.3 s | 3.7 s |
| 7cd607c | 736, 895, 920, and from 3,001 | 978 | 0 | 6.3 s | 4.6 s |

The 4.6 s are seed 3879, and 3548 had 4.0 s. Both have repeated pauses of 40 to 110 ms, which pass for a quota's waits, and those prevented the restoration for as long as
they lasted. They now delay it only until 4 s. Both seeds then take 3.9 s. Over 30 seeds, the brownout's impaired seconds went from 3.3% to 3.6% at 0.8, and from 9.7% to
10.2% at 0.5, each within one standard error. The sweeps above precede this change.

On 97f287a, in an ordinary build, **all 1,000 unused seeds from 5,001 to 6,000 passed** in one run each. The longest time to normal was 6.4 s, and the longest degradation with spare CPU 3.9 s.
