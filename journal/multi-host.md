# One scenario on many hosts

## Problem
The target needs about 250 machines of 8 cores. Those at hand exchange packets through user-space tunnels, which carry a few hundred
Mbit/s at an MTU of 1,500 and cost a core for that. A host's 1,600 viewers receive 3.8 Gbit/s. Clocks differ by up to 53 ms, and all
results together may take 64 MiB per download. [full-size](full-size.md) has the runs.

## What may cross hosts
These figures are arithmetic, for 253 hosts.

| Traffic, if nothing is changed | Mbit/s at one host | Decision |
|---|---|---|
| Joins follow the pass | 3,800 | The generator assigns each viewer a relay, and runs it on that relay's host. |
| Only viewers of small shows follow it | 190 | They are assigned too, to the relays that the system's own ranking picks, so the trees keep their shape. |
| A killed relay's 300 viewers use the named alternates | 720 | A sample does. The others get the relays of their host, through a hook in the SDK's engine. |
| One ingest relay sends 100 shows to 21 children each | 4,400 | Each host of region 1 has an ingest relay. Shows get names that hash to it. |
| Trees, gossip and stores | 30 to 100 | Unchanged. |

So the run tests placement only on a sample. Following real redirects from an assigned first contact was rejected: the first second of a
crowd goes to the show's two primary relays, which would fill their hosts' links, and those relays are also the top of the tree.

The first version let 10% of the viewers keep their alternates. That fed on itself. One stall of a host moved them all to other hosts for
good, the tunnel then took another core, and the host stalled again: 220 Mbit/s arrived at a host that had lost no relay. The large
runs use 3 to 4%, and since the first run at `real` only on the relays that a fault kills.

A random tenth of the relays also took two of one host's five, and their 520 viewers overloaded the rest, although a real region would spread
them over all survivors. The seed fixes the targets, so the plan now puts them on different hosts. Which relays die is unchanged.

## No coordinator
Every host plans all 1,900 nodes and draws all 400,000 viewers from the seed, in a few seconds, and keeps its own. It applies every fault to its
copy of the state, and signals only its own processes. Ports follow from the plan. The price is that a target such as `fullest` cannot be resolved.

## An audit without a shared clock
P1 and P2 say that a quorum came *before* a ticket or an approval, with a margin of 1 to 3 ms.

| Option | Result |
|---|---|
| Trust the wall clocks | An error of 53 ms gives false violations, or hides real ones. |
| Check only that a quorum exists | A relay that answers first and stores later passes. |
| Bound the offset by causality, since no grant precedes its request | Needs no traffic. But the bound is as wide as the fastest whole redemption, which is the very lead to detect. |
| Read each store's clock four times a second (chosen) | The bound is one one-way delay wide, about 1 ms. The audit reports only what holds at every offset within it. |

The other checks compare no times. All evidence goes to the merge, so a key, an epoch or a ticket that appears on two hosts is found.

## Small results
Frames are nearly all of a host's records. A host therefore computes the viewers' metrics itself, as histograms with three significant digits for
each filter that the report uses. It keeps only each viewer's audit evidence and admissions, and the merge runs the unchanged audit and the metrics
over relays on those. That takes 140 to 150 bytes per viewer, and up to 900 on an overloaded host, whose viewers resume again and again. The three
hosts of the stores add their histories and disks, at 25 bytes per session.

## Unequal hosts
The slowest host decides whether a run is valid, so hosts have weights.

| Predictor of a host's busy time per viewer, late in a run on 128 hosts | Correlation |
|---|---|
| 4 s of encryption, cache misses and loopback sends on all cores | 0.41 |
| Its own busy time per viewer, stolen time included, 40 s earlier | 0.90 |

The synthetic loop was a wrong guess, perhaps because its cores never sleep, while the generator's wake a thousand times a second.
Later weights come from 10 to 20 s of the scenario itself on each host alone. That was still too weak for 253 hosts: minutes later, hosts with
the same result differed in their busy share by a standard deviation of 14 points, at a mean of 56%.
