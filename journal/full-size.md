# The whole show on many machines

## The question

Written before the first run. **Do the promises hold with a 400-relay region's gossip, trees and store traffic, when 150,000
joiners stay?**

One 32-core machine cannot answer it. Its largest run had 7,600 viewers and 150 relays, 97% of its "5,000 joins/s" left at their
first frame, and no two relays had ever run on separate kernels. These grow only with the fleet or with viewers who stay:

- gossip among more than 400 members, and their start at one moment;
- a tree with 20 parents of 20 children each, of which a tenth die at once;
- 400 store clients with 5,000 issues a second, then 16,000 redemptions within a second on two replicas, and a third replica that
  must fetch 160,000 sessions;
- anything rare. A fault that hits one viewer in 100,000 never shows among 7,600.

The steps are the scales of `full-size.toml`. Each gets a prediction from the one before. [multi-host](multi-host.md) describes the set-up.

## Prediction for `real`
Written before the run, from `region` and the ten-region trial: 253 hosts of 1,590 viewers need 370 cores for relays, 590 for the generator,
12 for gateways and 4 for stores. A host needs at most 3.5 GiB, and sends 60 Mbit/s to others, or up to 250 with an ingest relay.

## Every run
Hosts with viewers have 8 cores. Every audit was clean, though run 1 lacked a store's history. Only `real` had its prediction written down in
advance; the earlier steps were sized from the viewers per host that the step before had carried.

| | Scale, hosts with viewers | What changed | Status | Worst lag p99, ms | First frame p99, ms | Impaired | Cores: relays, generator |
|---|---|---|---|---|---|---|---|
| 1 | `cores32`, 4 | One host got its command after the start time. | invalid | 4.5 | never | 41% | |
| 2 | `cores32`, 4 | 4 workers a host | invalid | 105 | 510 | 0.18% | 5.9, 11.2 |
| 3 | `rehearsal`, 14 | 6 to 8 workers | invalid | 1,362 | 9,300 | 13% | 24, 47 |
| 4 | `region` shrunk 16 times, 14 | A cheap test of 400 relays | invalid | 187 | 640 | 2.0% | 36, 29 |
| 5 | `rehearsal`, 13 | The [cheaper generator](generator-speed.md), `--gro`, [shared links](relay-links.md), weights | invalid | 26 | 467 | 0.38% | 17, 31 |
| 6 | `region`, 128 | At most one killed relay per host, remote share 0.4% | **pass** | 9.3 | 462 | 0.20% | 139, 232 |
| 7 | `cores32`, 4 | Weights from the scenario itself, remote share 0.3% | **pass** | 4.8 | 454 | 0.19% | 4.4, 8.3 |
| 8 | `rehearsal`, 13 | The same | **pass** | 4.8 | 461 | 0.17% | 16, 31 |
| 9 | 24,000 viewers in ten regions, 15 | The same | **pass** | 7.5 | 465 | 0.19% | 20, 36 |
| 10 | `real`, 253 | The same | invalid | 121 | 573 | 0.80% | 349, 592 |
| 11 | `real`, 253 | Flatter weights, memory touched beforehand, one thread per relay in region 1 too, remote resumes only from killed relays | invalid | 734 | 592 | 2.26% | 331, 592 |

Each run used the newest build, so no change was timed by itself.

## The answer
For one region, yes. In run 6, 16,320 viewers resumed within one second on two replicas, each in one round trip, and 3.5% of those hit noticed.
A replica used 0.4 cores and 150 MiB for 160,000 sessions, and a relay 0.34 cores and 93 MiB. The only missed goal was the p95 of live delay, at 1,020 ms.

For the whole target, safety held and the rest is not shown. The prediction of the means was right within 12%, except for the stores' 5.2 cores.
The mistake was to plan by the mean: the median host lagged 4 ms and had 0.21% impaired seconds, as in run 6, but 17 and then 22 hosts fell behind.
Many of those lost 20 to 40% of their time to other tenants for a while. A relay that then stalls sends its viewers to its neighbours on the same
cores, and their handshakes and backlogs keep the host overloaded. 2,048 cores were the most available. At the 1,250 viewers per host of run 6, the
target needs 2,600.

## What broke
- **Nodes that start together missed each other.** With 8 members, one still lacked another after 4 s. memberlist repairs that only in its periodic
  exchange. Nodes now compare a digest of their views once these stop changing. With the periodic exchange off, in one process and one run each, 100
  members converged in 3.0 s instead of 6.8, and 300 in 6.9 s instead of 27. Before, 1 of 6 runs with 24 members had not converged after a minute.
  The 578 members of run 6 were ready in 11 s.
- **Trees reshuffled at every removal.** Gossip removed the 40 dead relays of run 6 one by one, and each removal shifted the ranks. The run opened
  29,000 subscriptions, and 600 viewers resumed needlessly at that moment. A feed now keeps a serving parent until the topology has been constant for 1.5 s.
- **Traffic between hosts doubled for 15 s after the crash.** The likely cause is the set-up: a small show's viewers resumed at a low-ranked relay of
  their host, which took the show for a large one, so every relay pulled it ahead.

## Still open
- **Two slow roots starve their region.** In run 11, both roots of the large show in region 10 were on one overloaded host. The region's seven other hosts
  had 28 to 37% impaired seconds, two of them with a generator that kept up. Roots that are slow but alive are not replaced.
- **15 of 128,281 resumes at `real` took two round trips.** None followed the crash, and the 11 of run 10 were all on overloaded hosts. The reduced results do not
  show why. A relay's thread may have been preempted between its answer and its first packet.
- The changes before run 11 were a wrong guess, or were lost in the difference between two sets of machines.

## The second round
Written before its runs. They have two questions that one machine cannot answer.

1. **Does the system place 80,000 viewers on 400 relays at 5,000 joins/s, and move them when 40 relays die?** In run 6 the generator placed 99.6% of the viewers, and hid dead
   relays from them. On one machine, gossip has no delay and 20 relays are the limit. `fleet.toml` with `--remote-share 1` leaves every choice to the system.
2. **Do the promises hold with 400,000 viewers, now that a slow host no longer sustains its own overload?** `real` starts only if `rehearsal` is valid with 1.3 times its viewers
   per host. Both use `--gro`, a remote share of 0.3% and [background viewers](generator-speed.md), predicted at 60 to 65%.

| Scenario and scale | Hosts with viewers | Viewers per host | Predicted busy cores | Basis |
|---|---|---|---|---|
| fleet, `rehearsal` | 20 of 6 cores | 400 | 62 of 120, tunnels included | A host of 2 cores with one relay and 200 viewers was 77% busy. |
| fleet, `region` | 200 of 6 cores | 400 | 620 of 1,200 | The same. |
| full-size, `rehearsal` with 4% more viewers | 10 of 8 cores | 2,080 | Relays 16, generator 24, of 80 | One host's load without joins took 1.36 and 2.22, and ingest, backbone and gossip add to that. |
| full-size, `real` | 253 of 8 cores | 1,589 | Relays 300, generator 450, of 2,024 | The same per viewer. Run 10 had 349 and 592. |

Three more hosts run the stores.

### The rehearsals
Both passed at the first attempt, with every advisory limit and a clean audit, at commit 71d1b07. They ran at the same time on separate hosts.

| | fleet | full-size, 66% background viewers |
|---|---|---|
| Viewers at the peak | 8,102 | 20,772 |
| Cores: relays, generator | 5.1, 8.2 | 12.7, 20.0 |
| Worst host's lag p99, ms; highest steal time | 4.5; 54% | 6; 24% |
| First frame p99, ms | | 460 |
| Impaired seconds | 0.06% | 0.31% |
| Viewers hit by the crash who noticed | 1.2% of 828 | 1.5% of 1,622 |
| Redirected; highest load over the mean | 0%; 1.11 | |
| Resumes with only keepalives in their first round trip | 1 of 933 | 14 of 1,466 |
| Events that hit background viewers | | 4 |

The prediction for full-size was a fifth too high. The tunnels' cores were not measured. Clocks differed by up to 121 ms, and their bounds were at most 4.1 ms wide.

### The runs at `region` and `real`
Every audit was clean.

| Scenario | Commit | Set-up | Status | Worst lag p99, ms | First frame p99, ms | Impaired | Cores: relays, generator |
|---|---|---|---|---|---|---|---|
| fleet | 093911c | 2 workers a host | invalid: five clocks 262 to 424 ms off, and one host with 75% steal lagged. One of 10,882 resumes took two round trips. | 35 | 319 | 0.07% | |
| fleet | de8c9e6 | Clocks set before the run, 3 workers | **pass** | 9.8 | 317 | 0.06% | 61, 87 |
| full-size | de8c9e6 | Clocks set before the run | invalid: one clock 372 ms off | 7.5 | 454 | 0.36% | 272, 417 |
| full-size | de8c9e6 | Clocks corrected every 10 s | invalid: one host lagged | 23.8 | 453 | 0.37% | 271, 417 |

- **The answers.** The system places 80,000 viewers and moves those of 40 dead relays. At 400,000, no required limit was missed, and the 17 to 22 lagging hosts of 0.2.0 became 0 and 1.
- **Clocks.** We took the error for an offset from boot, and set each clock once. One host was 9 ms off then, and 372 ms off within four minutes. The rehearsal's 121 ms had been a warning,
  and correcting the clocks throughout from the first run would probably have saved it.
- **The second round trip** has no known cause, because reduced results hold no packets. Between the runs the SDK stopped sending a second resume to a relay that had refused it, which the
  generator can miscount ([crash-herd](crash-herd.md)). It did not recur in 37,681 samples.
- **Cost.** The relays took 271 cores, against the predicted 300, the goal of 220, and 340 for 0.2.0. We took no profile at this size.
- **Balance.** After the crash, the fullest relay of fleet had 1.4 times the mean, against 1.11 in the rehearsal. That was not investigated.

### The passing runs
All on commit 97f287a, with each clock corrected whenever it was 40 ms off. Every audit was clean, and every run met every required limit.

| Scale | Hosts with viewers | Background viewers | Status | Worst lag p99, ms | First frame p99, ms | Impaired | Noticed the crash | Cores: relays, generator |
|---|---|---|---|---|---|---|---|---|
| `rehearsal` with 4% more viewers | 10 | Yes | pass | 4.3 | 460 | 0.31% | 1.1% | 12.9, 19.6 |
| `real` | 253 | 69% | invalid: one host lagged | 39.5 | 454 | 0.38% | 5.7% | 277, 411 |
| `real` | 247 | 69% | **pass** | 9.5 | 452 | 0.35% | 2.8% | 267, 400 |
| `region` | 123 | None | **pass** | 5 | 460 | 0.21% | 1.6% | 94, 195 |

- **A check of the steal time beforehand predicted nothing.** Under four busy loops for 3 s, no host had over 10%. In the run, the lagging host's steal time was 82% of its busy time, and twelve more had over 28%.
- **The second run used the same machines,** with a weight of 0 for the six that had lagged most. Nothing else changed. In the earlier pair of runs, one host went from 2% to 55% of steal time, so
  this pass was partly luck. With 256 shared hosts, one slow host in a run is usual, and the rule of 20 ms applies to each.
- **A slow host now harms mainly its own viewers.** That host had 2.4% impaired seconds. In run 11, one slow host gave its whole region 28 to 37%.
