# The collapse of `big-night` on 128 machines

One run of 322572a7 at `fleet`, with 600 relays, 129 origins and 20,000 shows ([its table](where-the-time-goes.md)). It played for 20 s, collapsed in all ten regions, and did not recover.
[Real processes behind a packet limit](#one-delay-for-all-timeouts) reproduce the collapse. [Later runs](#the-repeated-runs) survived the surge and the zone, and showed three further causes. With those fixed, [a run on 256 machines](where-the-time-goes.md#big-night-at-fleet-seed-4002) met all required limits.

## Timeline
The sources are each machine's progress lines, the first time of each log message at each node, and the final counters of the 570 relays and origins that still answered. There is no time series of any counter, and no profile.
The final counters also cover the warm-up and up to 45 s after the end, so they give proportions and no rates.

| Time, s | Event |
|---|---|
| -50, 11 to 20 | Single machines stall. Their 3 nodes call themselves isolated, and relays in most regions cannot get some shows. Each episode ends by itself. |
| 20 to 25 | The surge: 21,000 viewers become 44,000. The generator's p99 lag exceeds 200 ms on 27 machines, up from 2. |
| 24 | A zone of region 1 dies, with a tenth of all origins. Every region pulls shows from those. |
| 25 to 30 | The generator's packets peak at 4.3 million a second, from 2.4. 60 machines lag. By 29 s, half of the relays **in every region** have reported a show as cut off. |
| 30 to 35 | 84 machines lag, and the packets fall to 3.1 million a second, with more viewers. Isolation verdicts reach a tenth of their final 628 nodes, sooner in the small regions than in region 1. |
| 35 to 50 | Gateways stop reaching relays. The packets fall to 2.6 million. Half of those nodes have evicted their clients by 51 s. |
| 50 to 150 | The surge has long ended, and the packets stay at 2.4 to 3.4 million. Round trips between the worst machines have a p99 of 2 to 3 s. |

So the machines saturated first, and the verdicts followed. **No protocol had to spread the fault:** the surge was in all regions, and the regions shared machines. We cannot tell how much the zone's loss added,
or whether these machines can carry 50,000 viewers at all.

## The loops
This section has the first fixes. One delay meter has since replaced their two detectors.

All have one cause. A fixed timeout that was chosen for a dead peer also fires for a late one, and the reaction is more traffic.

| Loop | Evidence in the run | State |
|---|---|---|
| 1. A parent that is silent for 100 ms is a suspect. With all parents suspect, each relay is its own root and pulls from the origin. | 4.25 million subscriptions, and 103,000 open at the end for 42,000 viewers. 58% of the pulled bytes came from other regions. | Fixed |
| 2. A route link that is silent for 0.7 s is replaced, with a further candidate every 200 ms. Each link carries all changes again. | 72 GB of routes. The median relay sent 75 MB, against 10 kB in a [healthy run](routes.md). | [Fixed for busy hubs](large-region-regression.md), and reduced for a late network |
| 3. A survey whose answers take over 50 ms grows, up to the whole region five times a second. Answers after 500 ms count as none, and the relay evicts. | 60 million gossip packets of all kinds. 2,194 verdicts. Of the nodes' samples, 620 of 628 were "partitioned". | Fixed while some answers take 100 to 500 ms |
| 4. An evicted host, or one without feedback for 1 s, starts a new generation. Every node gets its routes, and every feed subscribes again. | 115,000 connections for 20,000 shows | Only the evictions |

### Parents
`TestLateNetworkAddsNoSubscriptionsAndNoCopies`, here with 60 shows, where every link delivers for 50 ms of each 600. The figures are for 6 s, once the state is steady.

| | Subscriptions opened | Bytes between regions, over those of a timely network |
|---|---|---|
| Before | 1,020 to 1,480 | 20.8 |
| A relay whose parents are mostly intermittent waits 1 s for a datagram and 2 s for a frame, and ignores lateness | 0 | 2.2 |
| It also counts a parent's frames that are up to 2 s behind the cache | 0 | 1.0 |

The budget of 20 searches a second did not prevent this: it limits the rate, but each search left a lasting copy. Without the last step, the copies of the onset stayed, because a parent is always behind its own source.
The evidence is two gaps that *ended*, at 8 parents and half of all. A dead parent, one pause of the relay itself, a slow minority and a single show cannot give it.

The price: two deaths in that state cost a gap of 3.4 s. A relay whose own network is late no longer sends its viewers away for late frames, only for missing ones. The onset still opens 1,900 subscriptions instead of 7,900.

### Surveys
`TestLateNetworkIsolatesNobodyAndAddsFewPings` has 41 relays for 40 s. Pings take 120 ms, and at a quarter of the relays over 700 ms for 3 of each 8 s.
Before, 10 relays evicted 5 times each, and a relay got 67 pings a second. Now none evicts, and it gets 16. A partition in such a network takes about 13 s to detect instead of 1.7.

- **The false verdicts needed an assumption.** With calls as late as pings, the simulation had the pings but no verdict, because the indirect probes timed out too. So its calls bypass the queue.
  The run supports that only indirectly: memberlist logged 6,273 times that TCP worked while UDP did not.
- **Our first version never detected a partition in a late network.** Gossip removed the other side before the fourth failure, and the rest was a majority. The first failure now retains the members.

### Routes
We simulated 30 relays in four regions, where each node's queue is 1 s for one second of three. Against a timely network, the old links sent 2.1 times the bytes. With 78 relays they sent 3.9 times, and the tables did not converge.
The fix for busy hubs, in an earlier revision, gave 1.6 times with 30 relays. A backoff gave 0.7: a follower doubles a margin on its timeouts, from 0.2 to 1.6 s, whenever a candidate that it had given up answers,
and halves it every 30 s. An attempt that has timed out must continue for that, or no late answer is ever seen. We dropped [that backoff](../experiments/route-backoff) for the delay meter, which gives 0.88.

## One delay for all timeouts
`E2E_PACKET_LIMIT=1 go test ./e2e -run TestFleetRecoversFromAPacketLimit` runs 51 nodes in three regions, 50 shows and 100 viewers on four cores. All packets pass one queue of 0.5 s, which `tc tbf` drains at 0.7 times the
steady demand for 10 s, and then at 1.3 times. The exploring runs also sampled counters outside the queue, which made those factors about 0.75 and 1.38.

**With the fixes above, the fleet stayed collapsed to the end in every run.** The load was not media: two thirds of the packets were TCP between nodes. These are calls or dials a second, of all nodes:

| Loop | Steady | At its peak, before | After |
|---|---|---|---|
| Isolation: indirect probes and their calls | 0 | 1,370 | 220, in the first 5 s |
| A node whose stores are 1.5 s late polls 16 random members a second for revocations, each on a new connection | 0 dials | 236 | 46 |
| Route links | 0 dials | 169 | Under 3 on average |
| Registry streams | 0 dials | 110 | 48 |
| Transit requests | 0 | 66 | Under 3 on average |

A handshake that timed out was repeated at once, so none finished, and they took the cores too.

| Option | Result |
|---|---|
| A backoff in each component | It needs a failure first, and a new connection is the cost. A longer timeout for a dead peer also delays its return. |
| Gaps on media links, or memberlist's pings, as evidence | A standing queue has no gaps, and memberlist drops an answer after 500 ms. |
| The median round trip of gossip echoes, as one delay per node (chosen) | It is 0 in a timely network. It costs 16 packets a second per node, 3% of this fleet's. [The manual](../docs/overload.md#a-late-network) lists what follows it. |

Each row adds to the one before, and is one run. In the first four, the audience grew by a third during the run.

| Change | Packets sent into the overload, over the steady ones | Relays that evicted | Under 5% impaired, s after the relief |
|---|---|---|---|
| Before | 1.05, on saturated cores | Some | Never in 30 |
| The meter, and all timeouts follow it | 1.33 | 3 | Never; 8% after 24 |
| Two fixed sources of revocations, three failed surveys, and a deferred removal of members | 1.2 | 5 | 16 |
| Further echoes while a round's answers are missing | 1.2 | 0 | Never: no publisher had left, so the demand stayed |
| The same with a constant audience | 1.2 | 0 | 20 |
| A link sends only every 40 to 50 ms while the delay is above 0 | 0.98 | 0 | 12 |

We had expected congestion control to relieve the queue. It limits bytes, and a congested link sent twice the packets: audio, notices and each small budget of the pacer left at once.

**The test passed only 1 of its 4 runs.** The old code failed it with 1.37 times the packets, evictions, and all viewers impaired at the end. The new code sent 1.00 to 1.05 times, evicted nobody, and had a clean audit.
But it recovered after 12 s once, and otherwise needed 26 s or more, where the test allows 20. With [large batches in a late network](#a-queue-tripled-the-packets), it passed 3 of 4.

### Stolen time and a zone's loss
big-night's failures [at 14 and 21% steal time](results.md#big-night-and-stolen-time) look like the same loops. The fleet above lost a zone during a surge, while `experiments/stolen-time` took half of each core for 10 s, and then a quarter.

| Two runs each | Before | With the meter |
|---|---|---|
| Seconds with over 5% of the viewers impaired | 18, 16 | 4, 10 |
| Recovery p95 after the zone's loss, s | 12.5, 7.8 | 2.7, 5.3 |

Two more causes of searches showed there. A link reports a packet's frames before its keepalive, so the frame that ended a gap made its own parent a suspect. The simulation reports them in the other order.
A relay's timers also fired before it had read the datagrams of its own pause. Fixing both cut the subscriptions opened a second from 55 and 39 to 32 and 19, at a share of 30%. Recovery p95 was 3.2 and 3.4 s against 2.6 and 2.3.

## The repeated runs
Both had the delay meter. The surge and the zone's loss no longer spread, and about 2 relays were isolated at the worst time, where 628 nodes had been. The region's loss overloaded the two regions that took its crowd, and no others.

| All machines | 20b34c6d, seed 3003, 128 machines | 03903576, seed 3004, 140 machines |
|---|---|---|
| First frame p99, ms: before the surge; until the region's loss | 549; 2,020 | 732; 1,430 |
| Recovery p95, s: the zone; the region | 3.6; 24 | 3.0; 35 |
| Affected viewers who were stranded, % | 19 | 15 |
| Recovery of the hosts, p95, ms | 3,591 | 1,951 |
| Posts whose first attempt failed, %: before the surge; in all | 4.9; 71 | 96; 42 |
| Calls between nodes before the surge, MB/s | 77 | 51 to 62 |
| Violations: cues lost; events lost; false ends | 1; 2; 1 | 3; 0; 0 |

### Every end reached every poll
In the first run, the stores' cores tripled at time 0, when the backend began to end shows and ban users, 19 times a second. Each such write ended the long polls of all nodes at their three stores, and those between 30 stores and 30 peers.
Stores without a voter sent 0.4 to 2.3 MB/s each. A wrong guess: the counts, whose readings begin at the same time.

The writer calls every member itself, so the polls only repair and renew the lease. They now begin at least 250 ms apart, and 1 s between regions. In `TestPollsDoNotGrowWithTheWrites`, a write causes 21 polls and pushes instead of 113.
A poll after such a pause is held for less time, so the lease's margin is the same. **Each write still costs every relay and gateway a call and an fsync,** and their disks were busy a fifth of the time. Only one writer per region could combine more.

### All hosts went to the nearest region
Two regions with 21 of the 105 remaining origins got all 4,000 hosts of the dead one, and one of them then had four times its own. A publisher knows only an ordered list of gateways.

| Option | Outcome |
|---|---|
| The publisher draws among its further gateways | It cannot tell another zone of its region from another continent. Not built. |
| A gateway refuses hosts from other regions once it has grown by half | Each refusal costs a round trip, and it would need every region's load. Not built. |
| **The backend draws each seller's second region** | The sizing guide now asks for it, and the load tool does it. In the second run, each region's hosts grew by 21 to 54%, and their recovery fell from 3,591 to 1,951 ms. |

### A queue tripled the packets
Viewers fill the nearest regions to 75% of their spare `relay.capacity`, which these machines' networks could not carry. The relays there then sent 130 to 190 datagrams a second per viewer, against about 30 elsewhere, and stayed saturated to the end.
A long round trip ends the bundles, so each audio frame takes a packet, and heavy loss adds a copy and repairs to each. In virtual time, for 64 kbit/s of video with audio, as the mean of five seeds:

| Packets a second (video frames of 30) | 60 ms, 1% loss | 250 ms, 10% | 600 ms, 10% | 600 ms, 30% | 600 ms, 50% |
|---|---|---|---|---|---|
| Before | 29 (29) | 75 (29) | 128 (27) | 165 (25) | 191 (10) |
| **Large batches, as for a relay that lacks CPU time** | 15 (29) | 35 (29) | 42 (28) | 66 (26) | 141 (11) |
| Those, without optional parity, and repairs wait for their batch | 15 (29) | 28 (29) | 35 (26) | 59 (12) | 79 (6) |

A relay now selects large batches while its network is late. The last row lost too many frames. A rule in each session, from its own round trip or loss, would also hit single viewers on distant links, and has no hint that keeps them from resuming.
At 2 Mbit/s, the batches change the packets by under a fifth.

### The violations
| Violation | Cause | State |
|---|---|---|
| A show had neither `show.live` nor `show.ended` | It was the second of its name, lasted 3 s, and its end reached the overloaded registry before its first report. | Fixed, unless a third show of the name is already live |
| A show ended 4 s after its restart | The first attempt of the earlier `/end` had timed out, and took effect 14 s after it was sent, through a saturated region. | Left. The gateway cannot tell it from a new end. |
| Three viewers missed a confirmed cue | The host had just connected, and its origin goes on air after a short wait even if the registry has not answered. | Left: going live needs no quorum. |
| One viewer fired a cue 40 ms after a frame that had to follow it | Its region was saturated. We did not trace it. | Left |

## What is left, by expected gain
1. **Regions accept viewers that their network cannot carry.** The measured capacity covers a relay's CPU time and its uplink's bytes, and no limit on packets that it shares with others.
2. **The slow recovery with little headroom.** In one such run, bans that missed the stores were broadcast, and then written and pushed by every member: 300 calls a second, and twice the polls. The ticket store got 150 calls a second instead of 10,
   which we have not traced. Viewers that had moved needed 1.4 times the subscriptions and twice the links afterwards.
3. **The viewers do not degrade in proportion.** At 0.7 of the demand all of them freeze, because each of a frame's hops passes the queue. No priority protects some shows.
4. **Stalls of single machines** raise no delay while most peers are timely. Relays then still search at several hundred subscriptions a second in big-night.
5. **Loss without delay,** as behind a policer, and a late path between two timely regions extend no timeout. Stores measure no delay. The SDK's silence timeout is fixed.
6. **The steady packet rate,** which decides the margin on such machines. An active link sends at least 20 packets a second each way, whatever it carries.
