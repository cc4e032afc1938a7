# All counts from memory

## Problem

At commit 909628e each `/audience` call asked every relay, and each relay sorted all its feeds to return one. That took 0.35 ms at the caller and
0.6 to 4 ms at each relay: 1.4 CPU-seconds a call at 1,500 relays, or 2,800 cores for 20,000 shows every 10 s. Whether a count was complete was
decided by each node from its own memory of lost members, a file of them, and a vote among the others. That had three known bugs.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Counts in the registry | They would stop without a majority, and be most of its log. |
| Relays push to the stores | Counts work today with all stores dead. |
| Counts in gossip | Bulk data would share a queue with failure detection. |
| Poll each relay twice a second | At 0.35 ms a call, 400 relays take 28% of a core at each caller. |
| **Streams to the nodes that are asked** | |

A node that gets a query follows its region's collectors and the other regions' peers for 5 minutes, so an idle deployment sends nothing. It follows
all of them, and uses the one that misses the fewest relays. That triples the traffic between regions, and needs no failover. The price of
following on demand is a slow first call.

A relay compares its counts with those that it has sent. A peer instead keeps each follower's changes, because it has up to 20,000 shows.

## Collectors

At first every node that was asked followed every node of its region, and the docs advised asking only a few gateways. In `many-shows.toml` with 262 relays and 62 gateways in one region, the load tool
asked most relays for their own feeds, 0.5 s before it killed 20 of them. That query needs no counts, but looked up the relay's name in the roster. So up to 85,000 TLS streams were opened just as the viewers moved.
Following and serving them took 10% of four profiled relays' CPU time over the whole run, and TLS handshakes 10% of the relays' and 14% of the gateways'. We first blamed queries for counts, which that scenario does not make.

A query for one node now looks in gossip first, and opens no stream. For the other queries:

| Option | Why not |
|---|---|
| Forward each query to a collector | Every call then costs the collector its whole answer, up to 20,000 shows. |
| Follow the configured peers of the own region | A deployment of one region has none. |
| Follow every node if no collector answers | All streams would be opened at once during a failure, as in that run. |
| Get the other regions' sums through the collectors too | A third stream leaves no margin within 2 s. |
| **Follow three collectors, chosen from gossip** | |

A node that is followed always follows all nodes itself, so views that disagree add a collector, and never a loop or a third stream. Only such nodes ask the registry for its list each second.
They compute the missing relays once for all followers. With up to three gateways, each gateway is a collector, and behaves as before.

With every node asked, `TestTrafficIsLinearIfEveryNodeIsAsked` measures 10.9 and 27.1 kB/s for regions of 36 and 96 nodes. Without collectors it measures 75 and 527 kB/s.
`BenchmarkGlobalList` through collectors took 36 to 38 ms a call, and 0.41 to 0.48 s for the first.

The price: a node that is no collector lists a new relay as unreachable for up to 1.4 s, and has no counts of its region while all three collectors are silent and still in gossip.
Each collector and peer sends its changes to every node that is asked.

## Completeness

The nodes to follow are the union of gossip, the registry's sessions, and the losses of the last hour in either. So a node that starts during a partition
knows the other side, and a relay that only gossip has lost is simply counted. Stores and gateways get an empty stream, which replaces their probes.
The rule stays: a lost relay counts as dead, unless a gateway or a store is silent too.

The first version judged a store only after its first attempt had a result. A first query then called a count complete while the store was still silent.

## A count of 0

Relays report at different moments. When all viewers of a show moved to a relay that had just been cut off, the old relay reported 0 while the new one's stream had not timed out,
and the count was 0 and complete for 0.6 s. A collector now keeps a show's last sum for that timeout of 1 s before it reports 0. Delaying every decrease would instead count
each moving viewer twice for a second.

## Results

`BenchmarkGlobalList` has 20,000 shows on six relays, all in one process on three shared cores of a 2.8 GHz Xeon. Three runs took 42 to 44 ms a call, and
0.066 to 0.068 CPU-seconds, which include the registry's leader and the test's own checks. The first call took 0.43 to 0.46 s.
In a simulation, 2,500 shows with steady counts add under 10% to the bytes of none. [benchmarks.md](../docs/benchmarks.md#webhooks-counts-and-ends) has the figures of real processes. Hundreds of relays were not measured.
