# The collapse of `big-night` on 128 machines

One run of 322572a7 at `fleet`, with 600 relays, 129 origins and 20,000 shows ([its table](where-the-time-goes.md)). It played for 20 s, collapsed in all ten regions, and did not recover.
**The fixes below were tested in virtual time, and in the small end-to-end clusters that never trigger them. The run has not been repeated.**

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
and halves it every 30 s. An attempt that has timed out must continue for that, or no late answer is ever seen. **The backoff is not in the product:** there was no time to test it together with the other fix.

## What is left, by expected gain
1. **Repeat the run, with counters sampled every second,** and once without faults. Nothing here shows that the fleet now recovers. Before that, real processes behind a shared packet limit would test the loops together.
2. **Delays above 1 s.** Route links need the backoff above. A media link closes after 1 s of silence, with all its subscriptions, and each feed reopens one at once, outside the budget. Hellos and subscribe records repeat every 50 ms without backoff, a packet each.
   Pings above 500 ms give no evidence of lateness at all. These timeouts should follow a measured round trip.
3. **Hosts** leave an origin after 1 s, however often that has not helped. The timeout should double with each such session. Each reconnection also probes all its gateway URLs over TLS, which were 125 in this run. That is unbounded in the Go publisher, and we did not check `web/`. We do not know how the 95,000 reconnections divide between this, evictions and the faults. [Both are changed since](phone-publisher.md#timeouts-and-probes), without a run at this size.
4. **Viewers** made 445,000 moves, and relays sent 4.2 million redirects. A move from a cut-off relay makes the next relay pull the show, also when its origin is the late one. The SDK's silence timeout of at most 0.5 s is fixed too.
5. **Transit requests** go to all peers of all third regions, which is 24 calls with ten regions of three peers, for one unit of the search budget. Each detour is a further copy from an origin that may be the overloaded machine.
6. **The steady packet rate,** which decides the margin on such machines. An active link sends at least 20 packets a second each way, whatever it carries, and relays held 58,000 links, idle ones included.
7. **Gateways** probe each unreachable relay every 0.5 s with four transmissions, without backoff. They reported 17,600 outages. By arithmetic this is small.
8. The two late states have no metric, and that of the surveys no log message.
