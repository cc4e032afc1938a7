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
