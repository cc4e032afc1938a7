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

No node is elected. One that gets a query follows its region and the other regions' peers for 5 minutes, so an idle deployment sends nothing. It follows
all peers of a region, and uses the one that misses the fewest relays. That triples the traffic between regions, and needs no failover. The price of
following on demand is a slow first call, and 160,000 streams if a load balancer spreads queries over all 400 relays of a region.

A relay compares its counts with those that it has sent. A peer instead keeps each follower's changes, because it has up to 20,000 shows.

## Completeness

The nodes to follow are the union of gossip, the registry's sessions, and the losses of the last hour in either. So a node that starts during a partition
knows the other side, and a relay that only gossip has lost is simply counted. Stores and gateways get an empty stream, which replaces their probes.
The rule stays: a lost relay counts as dead, unless a gateway or a store is silent too.

The first version judged a store only after its first attempt had a result. A first query then called a count complete while the store was still silent.

## Results

`BenchmarkGlobalList` has 20,000 shows on six relays, all in one process on three shared cores of a 2.8 GHz Xeon. Three runs took 42 to 44 ms a call, and
0.066 to 0.068 CPU-seconds, which include the registry's leader and the test's own checks. The first call took 0.43 to 0.46 s.
In a simulation, 2,500 shows with steady counts add under 10% to the bytes of none. Real processes with hundreds of relays were not measured.
