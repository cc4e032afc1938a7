# Where the time goes

One table after each big change, to choose what to speed up next. Every load run writes its own as `time-table.md`, and
[metrics.md](../docs/metrics.md#where-the-time-goes) defines the rows. The machines are shared, so only alternating runs on one of them compare. Times are in ms.

## How it is measured

The first tables below came from three scripts beside the load tool: one exported the taps, one sampled each machine, and one joined them. They needed a
second download from every machine, and knew nothing of a run on one. The tool now samples the kernel's counters itself, and carries each join and resume in
its result.

| Question | Options | Choice |
|---|---|---|
| Which machines count? | All; those with a valid generator; those with little steal time | All, and again those under 15% steal. A generator also lags when the product collapses and clients retry, so selecting by validity would hide the product's failures. |
| Control traffic | The kernel's count of a process's writes; the emulated network's proxies; the nodes' counters | The nodes' counters for gossip and RPC. Writes include logs and disks, and the proxies see nothing within a region. Bytes between regions come from the proxies. |
| Clocks that drift by 1.5 ms a second | Set them before the run; step them throughout; follow the first machine in the generator | The last two. Stepping helps only the nodes, because the generator's times are monotonic. Its estimate changes by at most 0.5%, since a jump in the capture times would count as a stall. |
| Evidence for a lost cue | Every frame; a checkpoint before each cue and every 5 s | Checkpoints. The cue's post and its viewers are on different machines, and all frames do not fit into a result. A cue must be present for 27 s, so a checkpoint falls into that time. |

## At 909628e, on 128 machines
400 relays on 125 hosts of 8 cores, and 3 hosts for the stores. One run each. **All four were `invalid`:** other tenants took a sixth of the median host's cores, and over 40% on a fifth of the hosts,
whose generators then lagged. *Quiet* hosts are the 53 to 61 with under 15% stolen. No audit found a violation.

| | full-size, `region` | surge-zone, `region` | many-shows, `shows2000` | many-shows, `shows10000` |
|---|---|---|---|---|
| Load | 160,000 viewers, 5,000 joins/s | 160,000, 25,000 joins/s | 20,000 on thin streams | The same |
| First frame p50 / p99, all hosts | 113 / 721 | 121 / 3,110 | 137 / 927 | 352 / never |
| The same, quiet hosts | 108 / 459 | 112 / 474 | 108 / 749 | 337 / never |
| **Limit** | 99 / 427 | 99 / 427 | About 130 / 400 | The same |
| A host's own p99: half, 90%, last | 466, 645, 5,356 | 492, 1,489, never | 758, 1,422, never | never |
| Its last first frame after the last tap: half, 90%, last | 243, 556, 4,152 | 436, 2,650, 9,542 | | |
| Its p95 resume after the crash: half, 90%, last | 584, 1,017, 2,269 | 681, 1,250, 10,288 | 589, 844, 11,935 | 4,151, 9,089, 24,613 |
| Viewers of dead relays who notice: all hosts; quiet hosts | 17%; 4.5% | 23%; 9.4% | 9%; 6% | 99%; 98% |
| Steady cores: relays, gateways, stores | 107, 4, 2 | 129, 9, 2 | 80, 24, 8 | 239, 85, 8 |
| Dropped gossip messages | | | 49,000 | 2,860,000 |

The limit of a first frame is one round trip with its jitter, and the keyframe at the link's rate, for the link at that percentile. For a cold show, which 59 to 67% of the taps hit, it is an estimate that adds one backbone round trip.

| One request in full-size, mean | Pass | Round trip | Jitter, queue, lost requests | Keyframe and retries | Total |
|---|---|---|---|---|---|
| Typical (p45 to p55) | 3 | 54 | 16 | 40 | 113 |
| Slowest 1% of the quiet hosts | 3 | 197 | 62 | 318 | 580 |
| Slowest 1% of all | 131 | 89 | 201 | 1,384 | 1,804 |

| % of the cores during the joins, mean of the hosts | Relays computing | Relays in the kernel, mostly sending | Gateways | Generator | Tunnels and other | Stolen | Idle | Relay threads waiting for a core |
|---|---|---|---|---|---|---|---|---|
| full-size | 5.4 | 4.6 | 0.9 | 17 | 1 | 23 | 48 | 34 |
| surge-zone | 9.1 | 6.5 | 2.2 | 23 | 2 | 24 | 34 | 79 |
| many-shows, `shows10000` | 13.9 | 5.8 | 11.5 | 9 | 13 | 20 | 27 | 130 |

In full-size, relays used no disk. A store took 12% of its host's cores, and its disk was busy 23% of the time.

**Why the last were last.**
- **One show: slow machines.** The 28 hosts with over 40% stolen had 93% of the slowest 1%. Their viewers were slow too, and could not leave the host, so slow-relays.toml isolates the product's part.
  On quiet hosts, 97% of the slowest 1% are on the 200 ms link, where only a smaller keyframe helps. With a ladder, p99 is already 293.
- **A crash: waiting.** The resume is sent after 355 and admitted after 511, at p50. Admission takes 78 beyond the round trip, or 144 when a third of the relays die.
- **Many shows: the design.** Quiet hosts did as badly as the others. Every fact about every show was broadcast to every node.

## At 909628e, on one machine of 32 cores
One valid run each, with 6 to 20% steal time. auction and fast-start ran without the fields for deadlines, decoders and GOPs per rendition.

| Scenario at `cores32` | Result |
|---|---|
| many-shows | Fails. First frame p99 944; recovery p95 3,293; 41% notice the crash; 1.7 copies per region. All nodes: 633 CPU-seconds. |
| zone-loss | Fails. First frame p99 6,146 in the 8 s after the loss; recovery p99 8,674. |
| region-loss | Fails. Recovery p95 5,774; new viewers' first frame p50 1,389. |
| slow-relays | Fails. First frame p99 1,029 during the fault. |
| auction | Fails. Live delay 908 at p50 and 975 at p95. |
| fast-start | First frame p99 293. Settles in 312 at p50 and 641 at p95. |
| surge-zone | Passes. First frame p99 457; 3.3% notice; recovery p99 1,227. |
| join-overload | Passes, and admits 42% of the taps. |

| Alternating, seeds 601 to 603 (steal, %) | 909628e | a440b97 |
|---|---|---|
| showtime, first frame p99 | invalid and collapsed (30); 455 (6); 455 (7) | 446 (5); 455 (7); 452 (3) |
| crash-herd, recovery p99 | **2,316** (37); 0 (2); 1,103 (2) | 1,256 (14); 0 (1); 1,099 (1) |
| Its viewers who notice, % | 51; 11; 20 | 30; 12; 17 |

## With routes and the registry, on 128 machines
The question for this cluster: does anything still grow with the shows at 20,000 shows on 400 relays? One machine of 32 cores holds 2,000 shows on 28 relays, so it shows
neither the hubs with 400 followers, nor a route table, a registry and an origin's sessions at ten times the size. 128 machines are the baseline's size, and the fewest whose generators keep up.

Two runs of many-shows at `shows20000`, with the hosts all in one region, on 62 origins. **Both were `invalid`,** because generators on machines with much steal time lagged. No audit found a violation.

| | 909628e, 10,000 shows | 6c580e27, seed 801 | 579d8652, seed 802 | Goal |
|---|---|---|---|---|
| Steal of the median machine, % | About 17 | 18 | 9 | |
| First frame p50 / p99, all machines | 352 / never | 173 / 2,727 | 152 / 897 | |
| The same, under 15% steal | 337 / never | 162 / 2,969 | 147 / **808** | p99 600 |
| Impaired seconds, %: all; under 15% steal | 35 | 7.5; 6.9 | 2.1; 1.4 | 1.5 |
| Viewers of dead relays who notice, %: all; under 15% steal | 99; 98 | 95; 94 | 18; 13 | |
| Cores of all nodes | 332 | 135 | **105** | 150 |
| Verdicts "isolated"; hosts that they evicted | | 61; 4,326 | 18; 1,697 | |

**The first run broke at the fault, and not on the shows.** Half a second before it, the load tool asked most relays for their feeds, and each such query opened a stream to every node. Then a third of all
isolation surveys met a dead relay and went to the five reference relays, which fell behind, and healthy origins evicted their hosts. [isolation-under-load](isolation-under-load.md) and
[viewer-counts](viewer-counts.md) have the fixes. The two runs differ in both fixes and in their steal time, so neither gain is known by itself. A wrong guess: we first blamed count queries, of which the scenario makes none.

The second run:

| Where the time goes, ms | all machines | under 15% steal |
|---|---|---|
| Machines; taps; viewers of dead relays | 128; 32656; 1002 | 87; 22452; 733 |
| Steal, %: half of the machines, 90%, last | 9.0, 35, 58 | 5.0, 12, 15 |
| First frame: p50, p99 | 152, 897 | 147, 808 |
| Its limit: p50, p99 | 73, 304 | 72, 304 |
| A machine's own p99: half, 90%, last | 764, 1884, never | 745, 1418, never |
| Its last first frame after the last tap: half, 90%, last | 109, never, never | 122, never, never |
| Resume sent after a relay's death: p50, p99 | 343, 1195 | 344, 618 |
| Admitted: p50, p99 | 464, 1894 | 462, 948 |
| From sent to admitted, beyond the round trip: p50, p99 | 61, 446 | 59, 186 |
| A machine's own p95 admission: half, 90%, last | 591, 995, never | 591, 841, never |
| Viewers of dead relays who notice, % | 18 | 13 |
| Cores: relays, gateways, stores; generator | 94, 7.79, 3.06; 91.6 | 63.4, 5.15, 1.01; 60 |
| All nodes: cores; CPU-seconds | 105; 4718 | 69.5; 3129 |
| Between regions, Mbit/s: media, control | 652, 8.85 | 492, 4.97 |
| Control traffic of a relay, kB/s: mean, highest | 56.3, 348 | 55.9, 348 |
| Control traffic of a gateway, kB/s: mean, highest | 34.4, 51.7 | 34.9, 51.7 |
| Control traffic of a store, kB/s: mean, highest | 164, 785 | 321, 785 |
| Dropped gossip messages | 90 | 73 |

| One first frame, mean ms | pass | round trip | jitter, queue, lost requests | keyframe and retries | total | never served % | cold show % | no pass % | redirected or refused % | most common link |
|---|---|---|---|---|---|---|---|---|---|---|
| Typical (p45 to p55), all machines | 3.2 | 73 | 30 | 45 | 151 | 0.0 | 69 | 0.0 | 0.0 | cell_good 45% |
| Slowest 1%, all machines | 21 | 82 | 260 | 1510 | 1874 | 15 | 90 | 2.1 | 2.8 | cell_good 37% |
| Typical (p45 to p55), under 15% steal | 2.5 | 66 | 27 | 50 | 146 | 0.0 | 73 | 0.0 | 0.0 | cell_good 49% |
| Slowest 1%, under 15% steal | 4.4 | 90 | 116 | 1381 | 1592 | 13 | 95 | 0.9 | 0.4 | cell_good 38% |

| % of the cores | relays computing | relays in the kernel | gateways | stores | generator | other | stolen | idle | relay threads waiting | disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| Joins (0 to 10 s), all machines | 6.3 | 3.5 | 0.9 | 0.0 | 8.7 | 11 | 13 | 57 | 18 | 0.0 |
| Joins (0 to 10 s), all machines without relays | 0.0 | 0.0 | 0.0 | 12 | 3.5 | 10 | 25 | 49 | 0.0 | 62 |
| Joins (0 to 10 s), under 15% steal | 6.4 | 3.2 | 0.9 | 0.0 | 8.4 | 13 | 6.0 | 63 | 8.4 | 0.0 |
| Joins (0 to 10 s), under 15% steal without relays | 0.0 | 0.0 | 0.0 | 12 | 2.0 | 11 | 0.9 | 74 | 0.0 | 43 |
| relay_kill (28 to 31 s), all machines | 6.8 | 3.7 | 1.0 | 0.0 | 9.7 | 12 | 14 | 52 | 18 | 0.0 |
| relay_kill (28 to 31 s), all machines without relays | 0.0 | 0.0 | 0.0 | 16 | 3.8 | 11 | 25 | 44 | 0.0 | 62 |
| relay_kill (28 to 31 s), under 15% steal | 7.0 | 3.4 | 1.0 | 0.0 | 9.3 | 14 | 5.3 | 61 | 9.1 | 0.0 |
| relay_kill (28 to 31 s), under 15% steal without relays | 0.0 | 0.0 | 0.0 | 20 | 3.1 | 14 | 8.7 | 54 | 0.0 | 56 |
| Steady (15 to 28 s), all machines | 6.6 | 3.7 | 0.9 | 0.0 | 9.2 | 12 | 15 | 53 | 18 | 0.0 |
| Steady (15 to 28 s), all machines without relays | 0.0 | 0.0 | 0.0 | 13 | 3.7 | 10.0 | 27 | 47 | 0.0 | 64 |
| Steady (15 to 28 s), under 15% steal | 6.7 | 3.3 | 0.9 | 0.0 | 8.8 | 13 | 6.5 | 61 | 7.6 | 0.0 |
| Steady (15 to 28 s), under 15% steal without relays | 0.0 | 0.0 | 0.0 | 12 | 2.5 | 11 | 10 | 65 | 0.0 | 52 |

| Why the last were last | taps | first frame p99 | % of the slowest 1% | stolen % | idle % | relay threads waiting % | generator lag p99 | nodes hit by faults |
|---|---|---|---|---|---|---|---|---|
| machine 70 | 294 | 2289 | 13 | 56 | 13 | 142 | 174 | 0 |
| machine 6 | 219 | never | 8.9 | 43 | 20 | 125 | 66.8 | 1 |
| machine 107 | 245 | 2778 | 6.7 | 54 | 27 | 45 | 147 | 0 |
| machine 118 | 307 | 5613 | 3.1 | 30 | 25 | 43 | 8.75 | 0 |
| machine 98 | 226 | 5978 | 2.4 | 51 | 17 | 104 | 37.8 | 0 |

**Why the last were last.** Machines are 53% idle, so the tail is no lack of cores. 95% of the slowest first frames on quiet machines hit a cold show, and spent 1,381 of their 1,592 ms waiting for the keyframe. p99 was the same before and
after the fault (809 and 813 ms). The likely cause is an origin or root on a slow machine, which a viewer's own quiet machine does not avoid: all 18 verdicts "isolated" came from six machines, which are among the eight whose generators lagged most.
The record does not name a tap's origin, so that is unproven.

**What grows with the shows.** A gateway with 20,000 routes took 0.06 cores. An origin took 0.7 cores for 320 thin shows in the first run, of which 79% was in its shards and 21% in system calls: that is the cost of packets, and not of the control plane.
On one 32-core VM, a relay that carries no show cost the same at 200 and at 4,000 steady shows, over 30 s in two alternating runs each:

| Shows | Share of a core, % | Gossip and RPC sent, bytes/s | Resident, MiB |
|---|---|---|---|
| 200 | 2.19, 2.11 | 3,569, 3,593 | 50, 50 |
| 4,000 | 2.10, 2.15 | 4,004, 3,559 | 52, 52 |

## With zones, hedges and region failover, on 128 machines
The questions for this cluster: does big-night hold at `fleet`, where 10 regions, 20,000 shows, 5,000 cues a second and the loss of a zone and a region meet? And do the hedges and the avoidance of slow relays
shorten full-size's tail on machines that really are slow? One machine holds a twentieth of the first, and its relays all lose the same time.

One run each of 322572a7, on 125 machines of 8 cores and 3 for the stores. **Both failed.** Two of big-night's generators ran out of file descriptors and left no result.

### big-night at `fleet`, seed 1101
It collapsed in two independent ways. The registry had no stable leader from the warm-up on ([registry-at-fleet-size](registry-at-fleet-size.md)). Media played for 20 s, with a first frame p99 of 936 ms,
and broke down in all regions after the surge and the zone's loss ([fleet-collapse](fleet-collapse.md)). The same scenario passes at `cores32`, so neither shows on one machine.

| Where the time goes, ms | all machines | under 15% steal |
|---|---|---|
| Machines; taps; viewers of dead relays | 126; 177597; 12946 | 113; 159441; 11042 |
| Steal, %: half of the machines, 90%, last | 5.4, 15, 34 | 4.7, 10, 14 |
| First frame: p50, p99 | 1887, never | 1846, never |
| Its limit: p50, p99 | 123, 331 | 123, 331 |
| A machine's own p99: half, 90%, last | never, never, never | never, never, never |
| Its last first frame after the last tap: half, 90%, last | never, never, never | never, never, never |
| Resume sent after a relay's death: p50, p99 | 1697, 16454 | 1696, 16454 |
| Admitted: p50, p99 | 3166, 24939 | 3144, 24988 |
| From sent to admitted, beyond the round trip: p50, p99 | 861, 17042 | 852, 17042 |
| A machine's own p95 admission: half, 90%, last | 14644, 20445, 66121 | 14902, 20445, 66121 |
| Viewers of dead relays who notice, % | 99 | 99 |
| Cores: relays, gateways, stores; generator | 260, 48, 10.1; 179 | 237, 43.9, 10.1; 160 |
| All nodes: cores; CPU-seconds | 318; 47697 | 291; 43704 |
| Between regions, Mbit/s: media, control | 2824, 965 | 2596, 906 |
| Media in a region, Mbit/s: between zones, within them | 422, 382 | 391, 358 |
| Control traffic of a relay, kB/s: mean, highest | 647, 3977 | 645, 3977 |
| Control traffic of a gateway, kB/s: mean, highest | 305, 1704 | 302, 1704 |
| Control traffic of a store, kB/s: mean, highest | 796, 2281 | 796, 2281 |
| Dropped gossip messages | 198250 | 190924 |

| One first frame, mean ms | pass | round trip | jitter, queue, lost requests | keyframe and retries | total | never served % | cold show % | no pass % | redirected or refused % | most common link |
|---|---|---|---|---|---|---|---|---|---|---|
| Typical (p45 to p55), all machines | 117 | 65 | 551 | 1175 | 1909 | 0.0 | 66 | 4.2 | 64 | cell_good 45% |
| Slowest 1%, all machines | - | - | - | - | - | 100 | 90 | 5.7 | 63 | cell_good 45% |
| Typical (p45 to p55), under 15% steal | 102 | 65 | 541 | 1160 | 1867 | 0.0 | 67 | 4.0 | 64 | cell_good 45% |
| Slowest 1%, under 15% steal | - | - | - | - | - | 100 | 89 | 3.3 | 61 | cell_good 40% |

| % of the cores | relays computing | relays in the kernel | gateways | stores | generator | other | stolen | idle | relay threads waiting | disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| Joins (20 to 26 s), all machines | 12 | 5.6 | 3.5 | 0.0 | 16 | 18 | 9.7 | 36 | 55 | 25 |
| Joins (20 to 26 s), all machines without relays | 0.0 | 0.0 | 0.0 | 41 | 6.3 | 22 | 10 | 20 | 0.0 | 71 |
| zone_kill (24 to 27 s), all machines | 13 | 6.1 | 5.5 | 0.0 | 19 | 18 | 7.9 | 30 | 89 | 20 |
| zone_kill (24 to 27 s), all machines without relays | 0.0 | 0.0 | 0.0 | 40 | 6.0 | 22 | 8.9 | 23 | 0.0 | 72 |
| region_kill (90 to 93 s), all machines | 20 | 6.1 | 7.2 | 0.0 | 22 | 21 | 6.3 | 18 | 162 | 14 |
| region_kill (90 to 93 s), all machines without relays | 0.0 | 0.0 | 0.0 | 42 | 3.7 | 25 | 4.6 | 25 | 0.0 | 63 |
| Steady (32 to 90 s), all machines | 23 | 8.4 | 6.1 | 0.0 | 20 | 21 | 6.5 | 15 | 190 | 19 |
| Steady (32 to 90 s), all machines without relays | 0.0 | 0.0 | 0.0 | 44 | 4.0 | 24 | 6.9 | 21 | 0.0 | 65 |

### full-size at `region`, seed 1102
**This run does not compare with the baseline.** Each machine started its nodes as soon as its own big-night had ended, with the same keys, ports and region name, while other machines still ran the earlier nodes.
The two fleets' member lists mixed. [large-region-regression](large-region-regression.md) separates what that explains. Give each queued scenario its own keys. No audit found a violation.

| Where the time goes, ms | all machines | under 15% steal |
|---|---|---|
| Machines; taps; viewers of dead relays | 128; 149673; 13836 | 117; 136507; 13127 |
| Steal, %: half of the machines, 90%, last | 4.6, 15, 26 | 4.0, 10, 15 |
| First frame: p50, p99 | 110, 2359 | 110, 2327 |
| Its limit: p50, p99 | 98, 413 | 98, 413 |
| A machine's own p99: half, 90%, last | 457, 1348, never | 456, 1134, never |
| Its last first frame after the last tap: half, 90%, last | 251, 1043, never | 248, 979, never |
| Resume sent after a relay's death: p50, p99 | 165, 743 | 164, 751 |
| Admitted: p50, p99 | 345, 944 | 344, 949 |
| From sent to admitted, beyond the round trip: p50, p99 | 121, 274 | 121, 273 |
| A machine's own p95 admission: half, 90%, last | 419, 545, 1438 | 425, 539, 1438 |
| Viewers of dead relays who notice, % | 5.7 | 5.4 |
| Cores: relays, gateways, stores; generator | 187, 14.9, 1.71; 209 | 171, 13.7, 1.71; 189 |
| All nodes: cores; CPU-seconds | 204; 18368 | 187; 16790 |
| Between regions, Mbit/s: media, control | 0, 0 | 0, 0 |
| Media in a region, Mbit/s: between zones, within them | 0, 3031 | 0, 2738 |
| Control traffic of a relay, kB/s: mean, highest | 736, 2291 | 746, 2291 |
| Control traffic of a gateway, kB/s: mean, highest | 732, 1420 | 734, 1420 |
| Control traffic of a store, kB/s: mean, highest | 222, 237 | 222, 237 |
| Dropped gossip messages | 2289 | 2086 |

| One first frame, mean ms | pass | round trip | jitter, queue, lost requests | keyframe and retries | total | never served % | cold show % | no pass % | redirected or refused % | most common link |
|---|---|---|---|---|---|---|---|---|---|---|
| Typical (p45 to p55), all machines | 3.3 | 55 | 16 | 37 | 110 | 0.0 | 0.0 | 0.0 | 0.0 | cell_good 98% |
| Slowest 1%, all machines | 26 | 78 | 103 | 2837 | 3044 | 4.3 | 0.0 | 0.0 | 28 | cell_good 42% |
| Typical (p45 to p55), under 15% steal | 3.1 | 55 | 15 | 37 | 110 | 0.0 | 0.0 | 0.0 | 0.0 | cell_good 99% |
| Slowest 1%, under 15% steal | 9.5 | 77 | 62 | 2679 | 2827 | 4.8 | 0.0 | 0.0 | 17 | cell_good 42% |

| % of the cores | relays computing | relays in the kernel | gateways | stores | generator | other | stolen | idle | relay threads waiting | disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| Joins (0 to 30 s), all machines | 12 | 9.0 | 2.8 | 0.0 | 16 | 8.0 | 8.2 | 45 | 39 | 0.0 |
| Joins (0 to 30 s), all machines without relays | 0.0 | 0.0 | 0.0 | 9.9 | 3.9 | 15 | 8.8 | 62 | 0.0 | 37 |
| relay_kill (50 to 53 s), all machines | 9.0 | 11 | 1.0 | 0.0 | 24 | 7.3 | 4.7 | 46 | 37 | 0.0 |
| relay_kill (50 to 53 s), all machines without relays | 0.0 | 0.0 | 0.0 | 5.8 | 3.8 | 7.2 | 1.3 | 82 | 0.0 | 15 |
| Steady (58 to 90 s), all machines | 7.3 | 9.3 | 0.6 | 0.0 | 23 | 6.8 | 5.2 | 51 | 21 | 0.0 |
| Steady (58 to 90 s), all machines without relays | 0.0 | 0.0 | 0.0 | 5.6 | 3.9 | 5.2 | 3.9 | 81 | 0.0 | 3.9 |

| Why the last were last | taps | first frame p99 | % of the slowest 1% | stolen % | idle % | relay threads waiting % | generator lag p99 | nodes hit by faults |
|---|---|---|---|---|---|---|---|---|
| machine 55 | 1194 | 5295 | 15 | 5.4 | 13 | 112 | 15.2 | 0 |
| machine 20 | 1194 | 7020 | 12 | 15 | 43 | 80 | 148 | 1 |
| machine 72 | 1197 | 7779 | 11 | 9.6 | 21 | 101 | 27.2 | 0 |
| machine 101 | 1198 | 2728 | 9.0 | 4.9 | 28 | 87 | 9.75 | 0 |
| machine 116 | 1198 | 5238 | 8.6 | 1.2 | 21 | 72 | 8.5 | 0 |

### full-size again, alone
The question for this cluster: has the main job regressed, apart from that mixture? Only 400 relays show it.

One run of ba787170, with the route links' fix, seed 1103, on other machines. It was `invalid`, and no audit found a violation. All machines together missed the limits of impaired seconds (4.5%),
recovery (p99 31 s), full handshakes (1.4%) and stranded viewers (3.8%).

| | 909628e | ba787170 | Goal |
|---|---|---|---|
| First frame p99, ms: all machines; under 15% steal | 721; 459 | 1,192; **469** | 450 |
| Viewers of dead relays who notice, %: all; under 15% steal | 17; 4.5 | 27; **9.9** | |
| Resume admitted after the crash, p50, ms | 511 | 562 | |
| Relay cores | 107 | **165** | 60 |

| Where the time goes, ms | all machines | under 15% steal |
|---|---|---|
| Machines; taps; viewers of dead relays | 128; 149132; 14358 | 76; 89467; 8283 |
| Steal, %: half of the machines, 90%, last | 12, 31, 64 | 8.2, 13, 15 |
| First frame: p50, p99 | 113, 1192 | 109, 469 |
| Its limit: p50, p99 | 97, 413 | 97, 413 |
| A machine's own p99: half, 90%, last | 477, 807, never | 467, 583, 615 |
| Its last first frame after the last tap: half, 90%, last | 289, 579, never | 241, 440, 574 |
| Resume sent after a relay's death: p50, p99 | 196, 1845 | 173, 553 |
| Admitted: p50, p99 | 562, 2397 | 523, 953 |
| From sent to admitted, beyond the round trip: p50, p99 | 258, 807 | 274, 619 |
| A machine's own p95 admission: half, 90%, last | 657, 1066, 3178 | 610, 892, 1066 |
| Viewers of dead relays who notice, % | 27 | 9.9 |
| Cores: relays, gateways, stores; generator | 165, 10.4, 1.68; 252 | 96, 6.22, 0.543; 145 |
| All nodes: cores; CPU-seconds | 177; 15901 | 103; 9251 |
| Between regions, Mbit/s: media, control | 0, 0 | 0, 0 |
| Media in a region, Mbit/s: between zones, within them | 0, 2938 | 0, 1783 |
| Control traffic of a relay, kB/s: mean, highest | 71.6, 108 | 71.3, 96.9 |
| Control traffic of a gateway, kB/s: mean, highest | 66.8, 70.9 | 67.2, 68.8 |
| Control traffic of a store, kB/s: mean, highest | 192, 196 | 0, 0 |
| Dropped gossip messages | 2640 | 1138 |

| One first frame, mean ms | pass | round trip | jitter, queue, lost requests | keyframe and retries | total | never served % | cold show % | no pass % | redirected or refused % | most common link |
|---|---|---|---|---|---|---|---|---|---|---|
| Typical (p45 to p55), all machines | 4.1 | 54 | 16 | 39 | 113 | 0.0 | 0.0 | 0.0 | 0.0 | cell_good 96% |
| Slowest 1%, all machines | 121 | 73 | 156 | 2687 | 3036 | 3.4 | 0.1 | 1.8 | 95 | cell_good 41% |
| Typical (p45 to p55), under 15% steal | 2.9 | 55 | 15 | 36 | 109 | 0.0 | 0.0 | 0.0 | 0.0 | cell_good 99% |
| Slowest 1%, under 15% steal | 11 | 188 | 72 | 321 | 592 | 0.0 | 0.0 | 0.1 | 4.0 | cell_edge 90% |

| % of the cores | relays computing | relays in the kernel | gateways | stores | generator | other | stolen | idle | relay threads waiting | disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| Joins (0 to 30 s), all machines | 7.1 | 8.6 | 1.8 | 0.0 | 19 | 5.1 | 19 | 41 | 56 | 0.0 |
| Joins (0 to 30 s), all machines without relays | 0.0 | 0.0 | 0.0 | 8.7 | 7.0 | 10 | 41 | 33 | 0.0 | 53 |
| Joins (0 to 30 s), under 15% steal | 7.2 | 8.3 | 1.8 | 0.0 | 18 | 6.3 | 10 | 49 | 27 | 0.0 |
| relay_kill (50 to 53 s), all machines | 7.1 | 11 | 0.5 | 0.0 | 29 | 5.8 | 15 | 33 | 75 | 0.1 |
| relay_kill (50 to 53 s), all machines without relays | 0.0 | 0.0 | 0.0 | 7.0 | 5.7 | 6.9 | 26 | 54 | 0.0 | 32 |
| relay_kill (50 to 53 s), under 15% steal | 6.9 | 10 | 0.5 | 0.0 | 28 | 7.3 | 8.2 | 41 | 46 | 0.1 |
| Steady (58 to 90 s), all machines | 5.9 | 9.7 | 0.4 | 0.0 | 28 | 6.0 | 12 | 40 | 49 | 0.0 |
| Steady (58 to 90 s), all machines without relays | 0.0 | 0.0 | 0.0 | 5.8 | 6.6 | 6.2 | 30 | 51 | 0.0 | 21 |
| Steady (58 to 90 s), under 15% steal | 5.6 | 9.3 | 0.4 | 0.0 | 27 | 7.4 | 5.0 | 48 | 21 | 0.0 |

| Why the last were last | taps | first frame p99 | % of the slowest 1% | stolen % | idle % | relay threads waiting % | generator lag p99 | nodes hit by faults |
|---|---|---|---|---|---|---|---|---|
| machine 32 | 1192 | 5369 | 21 | 64 | 7.0 | 202 | 856 | 1 |
| machine 15 | 1192 | 4678 | 18 | 19 | 18 | 197 | 206 | 1 |
| machine 39 | 1192 | 6168 | 17 | 45 | 17 | 154 | 199 | 1 |
| machine 93 | 1193 | never | 12 | 48 | 7.7 | 213 | 296 | 0 |
| machine 124 | 1192 | never | 8.4 | 39 | 12 | 185 | 168 | 0 |

**The route links were quiet:** a relay's control traffic was 72 kB/s instead of 736. The first frame on quiet machines is within 14% of its limit.

**Why the last were last.** 95% of the slowest first frames were refused or redirected, on machines whose relays waited for a core. The generator keeps 99% of its viewers on their own machine, so this run cannot show what avoiding a slow relay gains.

**Two results are worse.**
- Relays took half as many cores again. The generator's share also rose, from 17 to 19% during the joins, and processors differ between machines, so only alternating runs on one cluster can separate the product's part.
  On one machine, [the builds differ by at most 6%](large-region-regression.md#the-165-cores-of-the-second-run).
- A resume leaves 160 ms sooner but is admitted no sooner. Admission took 274 ms beyond the round trip on quiet machines, and 121 in the previous run, of which a part is the conditional resume's deliberate wait. Here the stores' machines lost 26% of their time during the crash.

## With bundles and the delay meter, on 128 machines
The questions for this cluster: do the fixes for [the collapse](fleet-collapse.md) and for [the registry](registry-at-fleet-size.md) hold in big-night at `fleet`? What do the main job's relays cost with bundles?
And what makes a cold show's first frame late at 20,000 shows? None of the three shows on one machine.

A second cluster, with 15 machines for the stores, asks whether the registry and the failover hold once the voters have machines of their own.

One run each of 20b34c6d. All were `invalid`, because a few generators lagged, and big-night also failed: [fleet-collapse](fleet-collapse.md#the-repeated-runs) has both its runs. The other two are in the next table.
In many-shows, the taps whose origin and relay were both on machines under 15% steal had a p99 of 577 ms. Those with a slower origin had 786, and were a third of the slowest 1%. So a slow origin is a cause, as we had guessed.

## With the fixes for the fleet, on 256 and 128 machines
The questions for this cluster: does the target of 400,000 viewers on 1,500 relays still hold, and on how many cores? Does big-night recover from the region's loss with its fixes, on machines that can carry twice the packets?
Half of the machines then repeat the three runs that have goals.

A last cluster of 128 machines asks whether surge-zone still falls back to full handshakes once a call may wait for a working store.

Each figure is one run, and **every run of this release was `invalid`**: in the last six, on 3 to 19 machines, the generator lagged. No audit found a violation. The machines have 8 cores of an AMD EPYC, and reach each other through tunnels with an MTU of 1,500.
Runs with 2 Mbit/s used `--gro`. A second figure is for the machines under 15% steal. The runs of 909628e had three to fifteen times the median steal time, so only such second figures compare, and those roughly.

| Run | Commit, seed | First frame p99, ms | Its limit | Notice the crash, % | Full handshakes, % | Relay cores | All nodes' cores | Goal |
|---|---|---|---|---|---|---|---|---|
| full-size, `region` | 909628e | 721; 459 | 427 | 17; 4.5 | | 107 | 113 | 450 ms on 60 relay cores |
| | 20b34c6d, 3001 | 459; 453 | 414 | 3.5; 3.1 | 0.03 | 77 | 84 | |
| | 7dc3c6ac, 4003 | 592; **451** | 413 | 8.0; 2.3 | 0.08 | **80** | 88 | |
| full-size, `real` | 97f287a | 452 | | 2.8 | | 267 | 279 | 160 relay cores |
| | 7dc3c6ac, 4001 | 461; 460 | 414 | 13; 13 | **4.9** | **205** | 218 | |
| surge-zone, `region` | 909628e | 3,110; 474 | 427 | 23; 9.4 | | 129 | 140 | 470 ms, and 3% notice |
| | 7dc3c6ac, 4004 | 570; 462 | 414 | 27; 25 | 34 | 111 | 124 | |
| | 43dceb45, 4006 | 583; 463 | 412 | 21; **16** | **3.2** | 119 | 130 | |
| many-shows, `shows20000` | 20b34c6d, 3002 | 665; 605 | 291 | 8.6; 7.2 | 0.3 | 66 | 73 | 600 ms on 150 cores |
| | 7dc3c6ac, 4005 | 777; **707** | 312 | 33; 29 | 0.5 | 69 | 77 | |
| big-night, `fleet`, 256 machines | 7dc3c6ac, 4002 | 663; 658 | 314 | 31; 31 | | 121 | 149 | Its limits: all 13 required ones are met |

### The main job: full-size at `region`, seed 4003

| Where the time goes, ms | all machines | under 15% steal |
|---|---|---|
| Machines; taps; viewers of dead relays | 128; 149716; 14389 | 122; 142529; 13290 |
| Steal, %: half of the machines, 90%, last | 1.1, 6.3, 67 | 0.9, 4.4, 14 |
| First frame: p50, p99 | 107, 592 | 107, 451 |
| Its limit: p50, p99 | 98, 413 | 98, 413 |
| A machine's own p99: half, 90%, last | 452, 517, 5810 | 452, 478, 609 |
| Its last first frame after the last tap: half, 90%, last | 238, 407, never | 237, 402, 673 |
| Resume sent after a relay's death: p50, p99 | 176, 2112 | 172, 345 |
| Admitted: p50, p99 | 359, 3294 | 353, 652 |
| From sent to admitted, beyond the round trip: p50, p99 | 119, 847 | 119, 254 |
| A machine's own p95 admission: half, 90%, last | 450, 567, never | 446, 551, 1108 |
| Viewers of dead relays who notice, % | 8.0 | 2.3 |
| Cores: relays, gateways, stores; generator | 80, 5.97, 1.75; 201 | 75.3, 5.62, 1.75; 190 |
| All nodes: cores; CPU-seconds | 87.7; 7893 | 82.6; 7438 |
| Between regions, Mbit/s: media, control | 0, 0 | 0, 0 |
| Media in a region, Mbit/s: between zones, within them | 0, 2164 | 0, 2075 |
| Control traffic of a relay, kB/s: mean, highest | 50.5, 84.7 | 50.5, 84.7 |
| Control traffic of a gateway, kB/s: mean, highest | 46.8, 50.2 | 46.8, 50.2 |
| Control traffic of a store, kB/s: mean, highest | 196, 208 | 196, 208 |
| Dropped gossip messages | 1641 | 1287 |

| One first frame, mean ms | pass | round trip | jitter, queue, lost requests | keyframe and retries | total | never served % | cold show % | no pass % | redirected or refused % | most common link |
|---|---|---|---|---|---|---|---|---|---|---|
| Typical (p45 to p55), all machines | 1.9 | 55 | 14 | 37 | 107 | 0.0 | 0.0 | 0.0 | 0.0 | cell_good 100% |
| Slowest 1%, all machines | 96 | 139 | 174 | 652 | 1061 | 0.5 | 0.2 | 2.0 | 33 | cell_edge 55% |
| Typical (p45 to p55), under 15% steal | 1.9 | 55 | 14 | 36 | 107 | 0.0 | 0.0 | 0.0 | 0.0 | cell_good 100% |
| Slowest 1%, under 15% steal | 2.2 | 199 | 56 | 312 | 569 | 0.0 | 0.3 | 0.0 | 0.0 | cell_edge 99% |

| % of the cores | relays computing | relays in the kernel | gateways | stores | generator | other | stolen | idle | relay threads waiting | disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| Joins (0 to 30 s), all machines | 5.0 | 3.1 | 1.0 | 0.0 | 15 | 4.7 | 3.3 | 69 | 4.5 | 0.0 |
| Joins (0 to 30 s), all machines without relays | 0.0 | 0.0 | 0.0 | 11 | 4.0 | 17 | 4.8 | 63 | 0.0 | 36 |
| Joins (0 to 30 s), under 15% steal | 5.0 | 3.1 | 1.0 | 0.0 | 15 | 4.9 | 1.9 | 71 | 1.5 | 0.0 |
| relay_kill (50 to 53 s), all machines | 5.3 | 3.7 | 0.4 | 0.0 | 23 | 6.0 | 3.6 | 61 | 9.4 | 0.0 |
| relay_kill (50 to 53 s), all machines without relays | 0.0 | 0.0 | 0.0 | 6.6 | 4.1 | 7.7 | 1.9 | 80 | 0.0 | 16 |
| relay_kill (50 to 53 s), under 15% steal | 5.3 | 3.7 | 0.4 | 0.0 | 23 | 6.3 | 2.0 | 62 | 5.9 | 0.0 |
| Steady (58 to 90 s), all machines | 4.4 | 3.1 | 0.3 | 0.0 | 22 | 5.2 | 3.5 | 66 | 5.9 | 0.0 |
| Steady (58 to 90 s), all machines without relays | 0.0 | 0.0 | 0.0 | 5.4 | 3.9 | 6.1 | 1.5 | 83 | 0.0 | 1.4 |
| Steady (58 to 90 s), under 15% steal | 4.3 | 3.0 | 0.3 | 0.0 | 22 | 5.4 | 1.5 | 67 | 1.6 | 0.0 |

| Why the last were last | taps | first frame p99 | % of the slowest 1% | stolen % | idle % | relay threads waiting % | generator lag p99 | nodes hit by faults |
|---|---|---|---|---|---|---|---|---|
| machine 22 | 1196 | 5810 | 46 | 67 | 7.3 | 279 | 610 | 1 |
| machine 42 | 1200 | 765 | 2.1 | 27 | 38 | 36 | 132 | 1 |
| machine 89 | 1197 | 604 | 0.9 | 0.5 | 87 | 0.6 | 3 | 0 |
| machine 117 | 1198 | 609 | 0.9 | 3.1 | 84 | 0.5 | 3 | 0 |
| machine 3 | 1198 | 595 | 0.8 | 4.4 | 62 | 1.7 | 3.25 | 1 |

**Why the last were last.** On quiet machines the first frame is within 10% of its limit, and the slowest 1% are on the 200 ms link. One machine that lost two thirds of its time had 46% of the slowest first frames.
Its viewers, whom the generator keeps there, probably also are why all machines together missed the limits of recovery and of stranded viewers.

### The target: full-size at `real`, seed 4001
402,200 viewers on 1,500 relays, of whom 67% were background viewers.

| Where the time goes, ms | all machines | under 15% steal |
|---|---|---|
| Machines; taps; viewers of dead relays | 256; 150174; 11062 | 251; 147134; 11062 |
| Steal, %: half of the machines, 90%, last | 1.4, 6.3, 35 | 1.3, 5.4, 15 |
| First frame: p50, p99 | 108, 461 | 108, 460 |
| Its limit: p50, p99 | 98, 414 | 98, 414 |
| A machine's own p99: half, 90%, last | 458, 572, 1123 | 458, 527, 1123 |
| Its last first frame after the last tap: half, 90%, last | 211, 360, 801 | 211, 359, 801 |
| Resume sent after a relay's death: p50, p99 | 181, 289 | 181, 289 |
| Admitted: p50, p99 | 522, 1271 | 522, 1271 |
| From sent to admitted, beyond the round trip: p50, p99 | 276, 812 | 276, 812 |
| A machine's own p95 admission: half, 90%, last | 862, 942, 1264 | 862, 942, 1264 |
| Viewers of dead relays who notice, % | 13 | 13 |
| Cores: relays, gateways, stores; generator | 205, 5.88, 6.66; 384 | 200, 5.75, 6.66; 376 |
| All nodes: cores; CPU-seconds | 218; 19619 | 213; 19162 |
| Between regions, Mbit/s: media, control | 1933, 5.94 | 1933, 5.9 |
| Media in a region, Mbit/s: between zones, within them | 0, 5501 | 0, 5354 |
| Control traffic of a relay, kB/s: mean, highest | 28, 109 | 28, 109 |
| Control traffic of a gateway, kB/s: mean, highest | 24, 44.8 | 24, 44.8 |
| Control traffic of a store, kB/s: mean, highest | 60.4, 170 | 60.4, 170 |
| Dropped gossip messages | 1394 | 1394 |

| One first frame, mean ms | pass | round trip | jitter, queue, lost requests | keyframe and retries | total | never served % | cold show % | no pass % | redirected or refused % | most common link |
|---|---|---|---|---|---|---|---|---|---|---|
| Typical (p45 to p55), all machines | 2.1 | 55 | 14 | 37 | 108 | 0.0 | 0.0 | 0.0 | 0.0 | cell_good 100% |
| Slowest 1%, all machines | 4.7 | 195 | 59 | 328 | 587 | 0.0 | 0.3 | 0.0 | 1.7 | cell_edge 96% |
| Typical (p45 to p55), under 15% steal | 2.1 | 55 | 14 | 37 | 108 | 0.0 | 0.0 | 0.0 | 0.0 | cell_good 100% |
| Slowest 1%, under 15% steal | 3.4 | 197 | 56 | 326 | 583 | 0.0 | 0.3 | 0.0 | 1.0 | cell_edge 97% |

| % of the cores | relays computing | relays in the kernel | gateways | stores | generator | other | stolen | idle | relay threads waiting | disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| Joins (0 to 30 s), all machines | 6.4 | 4.1 | 0.4 | 0.0 | 19 | 5.9 | 2.9 | 63 | 3.6 | 0.0 |
| Joins (0 to 30 s), all machines without relays | 0.0 | 0.0 | 0.0 | 18 | 4.7 | 19 | 4.0 | 55 | 0.0 | 68 |
| Joins (0 to 30 s), under 15% steal | 6.4 | 4.0 | 0.4 | 0.0 | 19 | 5.9 | 2.5 | 64 | 2.5 | 0.0 |
| relay_kill (50 to 53 s), all machines | 6.5 | 4.4 | 0.3 | 0.0 | 20 | 5.6 | 2.6 | 64 | 6.5 | 0.0 |
| relay_kill (50 to 53 s), all machines without relays | 0.0 | 0.0 | 0.0 | 13 | 5.3 | 11 | 4.0 | 67 | 0.0 | 14 |
| relay_kill (50 to 53 s), under 15% steal | 6.5 | 4.4 | 0.3 | 0.0 | 20 | 5.7 | 2.2 | 64 | 6.1 | 0.0 |
| Steady (58 to 90 s), all machines | 6.0 | 4.0 | 0.2 | 0.0 | 19 | 5.6 | 2.6 | 65 | 3.4 | 0.0 |
| Steady (58 to 90 s), all machines without relays | 0.0 | 0.0 | 0.0 | 12 | 5.3 | 10 | 4.5 | 68 | 0.0 | 3.6 |
| Steady (58 to 90 s), under 15% steal | 6.0 | 4.0 | 0.2 | 0.0 | 19 | 5.6 | 2.1 | 66 | 1.8 | 0.0 |

| Why the last were last | taps | first frame p99 | % of the slowest 1% | stolen % | idle % | relay threads waiting % | generator lag p99 | nodes hit by faults |
|---|---|---|---|---|---|---|---|---|
| machine 219 | 602 | 683 | 2.5 | 35 | 29 | 80 | 41.2 | 0 |
| machine 18 | 603 | 1123 | 1.8 | 0.7 | 41 | 44 | 41.8 | 1 |
| machine 243 | 593 | 689 | 1.8 | 24 | 47 | 52 | 31 | 0 |
| machine 151 | 607 | 603 | 0.9 | 5.4 | 78 | 1.1 | 4 | 0 |
| machine 224 | 591 | 622 | 0.8 | 0.2 | 55 | 0.4 | 3.75 | 0 |

**The target holds for the first frame, and not for the resume:** 4.9% of the reconnections were full handshakes, where 1% is the limit. In the second of the crash, 2,941 viewers joined again and 8,693 resumed.
That fits [the store's deadline](crash-herd.md#a-herd-at-the-store), which surge-zone showed more clearly. We did not trace it in this run, and did not repeat the run with the fix.

### big-night at `fleet`, seed 4002
56,150 viewers and 20,000 shows, on 241 machines and 15 for the stores. The limit of a first frame leaves out prepared shows, so the median is below it.

| Where the time goes, ms | all machines | under 15% steal |
|---|---|---|
| Machines; taps; viewers of dead relays | 256; 277592; 14467 | 249; 269734; 14243 |
| Steal, %: half of the machines, 90%, last | 2.0, 8.0, 54 | 2.0, 6.9, 15 |
| First frame: p50, p99 | 48, 663 | 48, 658 |
| Its limit: p50, p99 | 116, 314 | 115, 313 |
| A machine's own p99: half, 90%, last | 569, 945, 1397 | 567, 945, 1397 |
| Its last first frame after the last tap: half, 90%, last | 130, never, never | 130, never, never |
| Resume sent after a relay's death: p50, p99 | 171, 1772 | 171, 1769 |
| Admitted: p50, p99 | 536, 2015 | 534, 2015 |
| From sent to admitted, beyond the round trip: p50, p99 | 322, 611 | 321, 610 |
| A machine's own p95 admission: half, 90%, last | 604, 991, 2277 | 604, 991, 2277 |
| Viewers of dead relays who notice, % | 31 | 31 |
| Cores: relays, gateways, stores; generator | 121, 17.4, 11.1; 174 | 116, 16.8, 11.1; 168 |
| All nodes: cores; CPU-seconds | 149; 22379 | 144; 21626 |
| Between regions, Mbit/s: media, control | 1998, 230 | 1941, 223 |
| Media in a region, Mbit/s: between zones, within them | 243, 337 | 235, 330 |
| Control traffic of a relay, kB/s: mean, highest | 93.6, 1345 | 92.8, 1345 |
| Control traffic of a gateway, kB/s: mean, highest | 46.6, 196 | 47.2, 196 |
| Control traffic of a store, kB/s: mean, highest | 559, 3670 | 559, 3670 |
| Dropped gossip messages | 3663 | 3607 |

| One first frame, mean ms | pass | round trip | jitter, queue, lost requests | keyframe and retries | total | never served % | cold show % | no pass % | redirected or refused % | most common link |
|---|---|---|---|---|---|---|---|---|---|---|
| Typical (p45 to p55), all machines | 2.6 | 32 | 14 | 6.5 | 56 | 0.0 | 43 | 0.0 | 0.0 | wifi 75% |
| Slowest 1%, all machines | 29 | 114 | 213 | 779 | 1135 | 3.1 | 78 | 4.1 | 7.5 | cell_edge 35% |
| Typical (p45 to p55), under 15% steal | 2.6 | 32 | 14 | 6.5 | 55 | 0.0 | 43 | 0.0 | 0.0 | wifi 76% |
| Slowest 1%, under 15% steal | 28 | 115 | 209 | 776 | 1127 | 3.0 | 78 | 3.9 | 7.4 | cell_edge 35% |

| % of the cores | relays computing | relays in the kernel | gateways | stores | generator | other | stolen | idle | relay threads waiting | disk busy |
|---|---|---|---|---|---|---|---|---|---|---|
| Joins (20 to 26 s), all machines | 4.6 | 2.0 | 1.1 | 0.0 | 9.1 | 14 | 4.2 | 65 | 3.5 | 12 |
| Joins (20 to 26 s), all machines without relays | 0.0 | 0.0 | 0.0 | 11 | 3.3 | 13 | 6.5 | 66 | 0.0 | 46 |
| Joins (20 to 26 s), under 15% steal | 4.6 | 2.0 | 1.1 | 0.0 | 9.0 | 14 | 3.5 | 66 | 3.1 | 12 |
| zone_kill (24 to 27 s), all machines | 5.2 | 2.3 | 1.3 | 0.0 | 9.8 | 15 | 4.3 | 63 | 4.6 | 12 |
| zone_kill (24 to 27 s), all machines without relays | 0.0 | 0.0 | 0.0 | 10 | 3.2 | 13 | 6.4 | 67 | 0.0 | 41 |
| zone_kill (24 to 27 s), under 15% steal | 5.1 | 2.2 | 1.3 | 0.0 | 9.7 | 15 | 3.4 | 63 | 3.8 | 12 |
| region_kill (90 to 93 s), all machines | 6.2 | 2.4 | 1.4 | 0.0 | 10 | 15 | 3.0 | 61 | 5.7 | 10 |
| region_kill (90 to 93 s), all machines without relays | 0.0 | 0.0 | 0.0 | 8.9 | 3.0 | 12 | 3.6 | 73 | 0.0 | 31 |
| region_kill (90 to 93 s), under 15% steal | 6.2 | 2.4 | 1.3 | 0.0 | 10 | 15 | 2.4 | 62 | 5.0 | 9.9 |
| Steady (32 to 90 s), all machines | 4.5 | 2.0 | 0.9 | 0.0 | 8.8 | 14 | 3.6 | 66 | 2.8 | 14 |
| Steady (32 to 90 s), all machines without relays | 0.0 | 0.0 | 0.0 | 9.8 | 3.3 | 12 | 4.1 | 71 | 0.0 | 32 |
| Steady (32 to 90 s), under 15% steal | 4.4 | 2.0 | 0.9 | 0.0 | 8.8 | 15 | 2.9 | 66 | 2.3 | 13 |

| Why the last were last | taps | first frame p99 | % of the slowest 1% | stolen % | idle % | relay threads waiting % | generator lag p99 | nodes hit by faults |
|---|---|---|---|---|---|---|---|---|
| machine 47 | 1059 | 1322 | 2.3 | 15 | 52 | 23 | 111 | 1 |
| machine 100 | 1326 | 993 | 1.9 | 36 | 33 | 11 | 11 | 5 |
| machine 29 | 1212 | 964 | 1.7 | 1.9 | 66 | 6.1 | 4 | 5 |
| machine 80 | 1250 | 951 | 1.6 | 2.2 | 67 | 1.1 | 3.5 | 5 |
| machine 62 | 1324 | 1291 | 1.6 | 1.8 | 49 | 13 | 23.2 | 0 |

| All machines | Result | Limit |
|---|---|---|
| First frame p99, ms: before the surge; in it; until the region's loss | 506; 534; 517 | 750; 900; 1,500 |
| Recovery p95, ms: the zone; the region; the hosts | 1,820; 2,100; 1,672 | 2,500 (goal **1,500**); 4,000; 3,000 |
| Stranded viewers; impaired seconds from 30 to 90 s, % | 0.06; 0.52 | 0.3; 1.5 |
| 747,025 posts: p99 before the surge, ms; first attempts that failed, % | 410; 2.2 | 500; 5 |
| Webhooks, p95, ms; the slowest reading of all counts, ms | 330; 989 | 5,000; 1,000 |

**The fixes and the doubled machines came together,** so this run does not show that the fixes suffice on 128. The relays' network was rarely late, so it hardly tested the large batches.
Four of five of the slowest first frames hit a cold show, and 13% a show without an origin, whose host was still failing over.

### many-shows was worse the second time
In seed 4005, the network of the hosts' region became late 2 s before the crash, by about 100 ms on average, and 1,385 viewers resumed in that second. One machine had lost two thirds of its time throughout.
The load tool asks the relays for their feeds at about that moment, with 25 MB/s of calls, which the first run had too. Relays in a late network now give their viewers a silence timeout of 700 ms,
which may be why so many noticed the crash. **We could not separate the machines from the changes.** It missed the limits of impaired seconds, recovery and stranded viewers also on the quiet machines.

## What stands between the system and its limits
No run met all its goals, so we doubled no load. big-night on half the machines is the closest to that, and there the packet rate of the machines' network broke first.

| Figure | Distance | What is in the way | The measurement |
|---|---|---|---|
| First frame of one large show | 1.09 times the limit | The keyframe on the 200 ms link. Only a smaller one helps. | 312 of the slowest 1%'s 569 ms; 291 ms with a ladder |
| First frame among 20,000 shows | 2.1 to 2.3 times | A cold show waits for its origin, which can be slow or far | 94% of the slowest 1% are cold, and wait 0.7 to 1.1 s for the keyframe |
| Relay cores | 1.3 times the goal | [The kernel and the cipher](cost-floor.md), and each relay's fixed cost at 270 to 400 viewers | 41% of a relay's time is in the kernel |
| A zone's herd | Admission takes 420 ms beyond the round trip | One store works off 64,000 redemptions in 0.35 to 0.6 s. Alone, it does 441,000 a second. | [Its history](crash-herd.md#a-herd-at-the-store) |
| Ends and bans | 19 a second keep each machine's disk 14% busy | Each is a call and an fsync at every relay and gateway | 60 MB/s of calls in big-night |
| Posts | 5,000 a second fit a quiet leader, and not one on a slow machine | One leader carries all, and never moves | [2.0 to 2.3 cores](registry-at-fleet-size.md#a-queue-before-the-leader) |

### 2,000,000 viewers, as an extrapolation
Five times the target, in the same ten regions, with 600,000 viewers in the largest.

- **Cores.** Both sizes of full-size took 0.5 relay cores per 1,000 viewers, which gives about 1,000 cores with segmentation offload, and before headroom. Fewer and fuller relays would take less: one with 600 viewers on a core gives 760.
- **Egress** is 4.4 Tbit/s, which needs about 300 fully used links of 14 Gbit/s. The network sets the number of machines.
- **The first limit is a region's ticket store.** A zone of the largest region holds 200,000 viewers. At the measured rate, their resumes take 1.3 to 2.3 s, and a call waits for at most 0.75 s. So many would make a full handshake. Smaller regions or a partitioned store would avoid that.
- **The registry and the routes** grow with the shows and the nodes, and not with the viewers. The 588 relays of the sizing guide are fewer than these runs had.
