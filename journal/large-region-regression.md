# The collapse of the route links in a large region

## Problem
The first run of full-size at `region` (400 relays, 125 machines) with the [route table](routes.md) was far worse than 909628e.

| | 909628e | With the route table |
|---|---|---|
| First frame p99, ms | 459 on quiet machines | 2,360 |
| Cores of relays; of gateways | 107; 4 in the steady phase | 187; 15 over the whole run |
| Control traffic of a relay, kB/s | 64, estimated | 736 |

## What the records show
- **Gossip was 49 kB/s of the median relay's traffic, and node RPC 692.** Gateways and origins sent as much.
- **20 relays had 6 to 23 GB resident, and took about 2 cores each before the first viewer.** The median relay had 129 MB. Four ran out of their 20,000 descriptors.
- **17 of the 20 are among the first 25 in the routes' ranking:** the hubs, and their successors. They include the origin whose show never played, and relays on four of the five machines with the slowest first frames. The fifth had 15% steal time and a late generator.
  `Table.Find` shares the table's mutex with the links. The only gossip queues that overflowed after time 0 were those of such relays.
- **The run was contaminated.** Some machines started their nodes while others still ran big-night, with the same keys, ports and region name. Gossip removed the 250 former members about 25 s after the start,
  over 30 s before time 0. Their routes stay for an hour, so this run of 50 shows probably had big-night's thousands. No record has the tables' sizes.

## Cause
The keepalive of a link was a batch, which needs the table. A new link counted only from its first batch, which can be the whole table.

1. A hub that encodes thousands of routes for each of its followers is silent for 700 ms, or for 200 ms on a new link.
2. Each follower then opens a link to another candidate every 200 ms, up to 35, and retries each of them every 2 s. Every new link asks for the missing routes again.
3. A link that has ended still waits for the table's mutex, several times, and stays a peer until then. Each route and heartbeat costs time per peer, so the hub gets slower, and never recovers.

A large table reaches a region in this way whenever the region restarts or returns from a partition, so the contamination only supplied the trigger.

## Changes
- Keepalives bypass the table, and a follower waits for a candidate that has sent one. The cost: a hub whose table were deadlocked would keep its followers.
- All links of a node wait in one queue for encoding, decoding and the table, which an ended link leaves. They take at most one core.
- A follower retries one candidate at a time: every 200 ms, or every second while it has a link to a higher rank.
- If all 16 hubs fail, their followers spread over the next 16 relays. They all took the 17th.

The reproduction ran real exchanges in one process, in real time on 8 cores, on the in-memory network without TLS. One node got 15,000 routes of 300 origins at once. Each row is one run.

| Nodes | Code | All tables complete | Sent, MB | Goroutines | Resident, GB | CPU-seconds |
|---|---|---|---|---|---|---|
| 100 | Before | Within 3 s | 129 | 698 | 1.3 | 11 |
| 200 | Before | Not after 25 s | 1,177 | 54,725 and rising | 12.3 | 187 |
| 200 | After | Within 3 s | 173 | 1,796 | 2.0 | 16 |

The changes were measured only together. `overload_test.go` tests the keepalives, the retries and the spreading in virtual time.

## Wrong guesses
- **"The lag in the load table flaps, and gossip grows with it."** Gossip was below the estimate for 909628e.
- **"The former members keep the region in a gossip storm."** Nearly all pings for their names had ended 30 s after the start.
- **"The simulations cover 400 relays."** In virtual time computing is free, so no hub was ever busy.

## Unproven
- **full-size has not run again.** That the hubs explain the keyframe waits is an inference from their machines, and steps 1 to 3 come from the code and the reproduction, without a profile of a hub.
- In the last 30 s, the median relay that was no hub took 0.38 cores, where 909628e's mean was 0.30. The median gateway took 0.04 and origin 0.09, which bounds the retries' part. The rest is unexplained, and the machines' steal times differed.
- The other three relays, and three gateways with 9 to 14 GB, may have had the addresses of big-night's hubs. That was not checked.
- The reproduction shares 8 cores among all nodes, so its threshold says nothing about that of a fleet.

## The 165 cores of the second run
With that fix, full-size took 165 relay cores, and 156 in its steady phase, where 909628e's run had 107. **I found no change of the product that explains it.** All figures below are from one Intel Xeon virtual machine, side by side on four cores.

| One relay with 300 viewers of full-size's show, µs per viewer-second | 909628e | The other |
|---|---|---|
| 909628e with `--gro` | 875 | 610 |
| The code of the second run, built with cgo | 886 | 941 |
| With [huge pages](show-cost.md#each-change-alone), without cgo and before the bundles | 836 | 754 |

- **The two fleets match the first row.** 156 cores are 975 µs per viewer, and 107 are 670. The second run had no `--gro`. During the joins its relays spent 1.2 times as long in the kernel as outside, and the first run's 0.85 times.
  The first run's command and processors were not recorded, so whether it had `--gro` or faster machines is open.
- **A build with cgo** costs about 6%, because it has no timer slack. How the second run's binary was built is not recorded either.
- **The region's size does not explain it.** A gateway, which has the same gossip and routes as a relay, took 0.03 cores in the steady phase of both runs. In a region of 80 real relays with 180 viewers who came and went,
  a relay took 2.4% of a core, and 3.2% with 909628e.
- **The start of the fleet is in the 165.** The median gateway took 0.13 cores for the first 60 s after 575 nodes had started at once, and each relay about 0.1 more than its viewers need. That is about 20 of the 165.
  It lasts as long as memberlist needs to repeat all descriptions. With 240 members in one process, 13% of that time went into parsing known descriptions, and 10% into sorting members. Both are removed, and that region was quiet about 6 s sooner.

The goal of 60 cores is 375 µs per viewer. It has not been shown, and needs `--gro` or a network card, because loopback's segmentation alone takes about 265.
