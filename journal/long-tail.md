# Thousands of small shows

## Problem
Most shows have fewer viewers than their region has relays, and most taps hit a show that the region does not carry. At 909628e, 2 viewers cost 1.5 to 1.7 copies into a region and 20 cost 2.
Each live show cost its origin a heartbeat every 50 ms, watched or not, and each feed stayed 15 s after a swipe. `many-shows.toml` at `cores32` failed, with 1.76 copies and 912 CPU-seconds
for the whole run (seed 701, 2% steal).

## Trees

| Option | Result |
|---|---|
| Two roots for every show | The old cost. |
| One root, and the same tree below it | A relay of low rank pulls through relays that have no viewers. |
| Every relay pulls from the root | A show that all relays need at once would take all the root's child slots before it counts as large. |
| **The root as a shortcut, up to `fan_out` children, and the large tree behind it** | 1.00 copies. A show grows into the large tree without a change of the rule that prevents loops. |

A show with a deadline keeps two roots, because its viewers have no time for a new pull across the backbone.

**The price is a cold alternate.** In two runs with 20,000 shows, 46% and 21% of the resumes in small shows brought no media in their first round trip. A warm alternate for every show would double the feeds of most. It starts at 8 viewers
on a relay, where it adds an eighth to their traffic.

Each feed used to find out by itself that a relay was dead, with 120 ms for each dead candidate. A relay now shares that knowledge between its feeds for 15 s, and the next ranks take a suspect's role.

## The origin
An unwatched show has no heartbeats, and is looked at twice a second instead of ten times. The watched ones share one timer. A show of 30 frames a second needs no heartbeat at all.
**We did not measure these changes one by one.** The runs below have all of them.

## Runs of many-shows at `cores32`, while the design changed
One shared VM, whose steal time is given as a share of the busy time.

| Seed | Steal | Result | Cause, and what changed |
|---|---|---|---|
| 701 | | Fails: recovery p95 2,285 ms. First frame p99 382 ms; 525 CPU-seconds. | The origin refused hosts at `relay.max_hosts` 1,024 while it was idle. 976 went to serving relays, and the fault killed their shows. The limit now follows the measured load, under a default of 4,096. |
| 702 | 39% | Invalid | The first measure was the share of time in which shards were busy, which counts stolen time. It is CPU time now. |
| 706 | | Invalid: the machine stalled. 471 CPU-seconds. | |
| 708 | | Fails: recovery p95 1,708 ms. 525 CPU-seconds. | In the burst of starts, the gateway's hedge of 150 ms moved hosts to serving relays. It now waits 1 s before it leaves the origin-only relays. |
| 709 | 32% | Invalid, and collapsed | All feeds were late at once, and each searched for a better parent: 655,398 subscriptions instead of 4,462. Small shows now share 20 searches a second. |
| 710 | 21% | Passes. First frame p99 684 ms; 541 CPU-seconds. | |
| 711 | 55% | Invalid | |

## Against 909628e, alternating
Each row is one machine of 32 cores. CPU-seconds are those of all surviving nodes, from their start.

| Seed | 909628e | This design | Its steal, % of the busy time |
|---|---|---|---|
| 811 (df68ece8) | Did not start | Invalid, collapsed; 751 | 77 |
| 812 | Invalid, collapsed; 1,098 | Invalid; first frame p99 2,196 ms; 594 | 68 |
| 813 | Invalid, collapsed; 1,003 | Invalid; 509 ms; 555 | 39 |
| 831 (7691cb3c) | Invalid, collapsed; 1,206 | Invalid: the generator stalled for 2 s at the fault; 491 | 29 |
| 832 | Fails; 843 ms; 877 | Passes; 407 ms; 494 | 18 |
| 833 | Invalid, collapsed; 1,246 | Invalid: collapsed while 41% of the cores were stolen, and then recovered; 668 | 25 |
| 841 (729a0cc5) | Invalid, collapsed; 1,387 | **Passes; 415 ms; 435** | 0.1 |
| 842 | Fails; 1,082 | **Passes; 368 ms; 437** | 0.1 |
| 843 | Fails; 9,608 ms; 1,079 | **Passes; 394 ms; 445** | 0.1 |

Seed 822 ran alone, with a profile, and collapsed with 40% of the cores stolen at the fault. On the quiet machine the ratio is 0.40, but 909628e's figure includes its overload. In its healthiest run, the ratio is 0.56.
The generator stalled near the fault in several runs. Its garbage collection is a suspect that we have not tested.

**The scenario's recovery limit holds only while its hosts stay on the origin-only relay,** which its fault does not kill. A killed origin costs its viewers the host's timeout of 1 s and its reconnection.

## Admission of hosts

| Option | Result |
|---|---|
| A fixed count | 1,024 was too low for thin shows, and far too high for a small machine with real ones. |
| Refuse once the relay is overloaded | Too late: a host's media begins after its admission, so a burst is admitted whole. |
| **Scale the present count by the measured load** | The limit is compared with the slots in use, so it covers hosts that do not send yet. Below 16 hosts, or at a light load, the measure is mostly fixed costs, and is not used. |

## Cut-off shows
The set was a Bloom filter of 32 bits, which matched 22% of all other shows once it held 10. It is now a list of up to 60 hashes of 32 bits, which matches 1 in 70 million.
