# Isolation surveys and gossip on busy and idle relays

## A slow relay called itself isolated
In both of two runs of `gray-failures.toml`, the relay with half its CPU time declared itself isolated 4 s into the fault, for 1.4 and 1.8 s, and evicted viewers.
Its timers were on time, so the survey's rounds counted. memberlist logged that TCP probes worked while UDP probes failed in both directions: the gossip socket's reader was over a second behind.

memberlist's transport allocates 64 KiB for each datagram. The likely cause is that this makes the reader wait for the throttled garbage collector, which no trace has confirmed.
Our own transport reuses one buffer, and a round that ends with an undelivered datagram no longer counts. In two further runs no relay was isolated, and that region's relays logged no failed UDP probe.
Only the buffer can explain the second result. Impaired seconds behind the slow roots fell from 7.0 and 7.3% to 4.0 and 3.5%, but other changes landed between those runs.

Not built: counting an answer over TCP hides a wrong gossip key, and a ping to oneself fails together with the network.

## Everyone pinged the same five
By arithmetic, each reference relay answered 800 pings a second in a region of 400. A relay now pings four random relays, and the references only if one of those is silent for 50 ms.
Each relay then answers 8 a second on average, and a reference 12. The 50 ms are part of the first round, so a survey takes as long as before.

The price is that a sample can lie wholly inside a partition. That is impossible for up to four relays. For a tenth of a region it delays 1 relay in 10,000 by 0.5 s, and for half of it 1 in 16.

## Five references isolated healthy relays
In `many-shows.toml` on 128 virtual machines with a median of 18% stolen time, 20 of a region's 262 relays were killed. 61 healthy relays then called themselves isolated, and 12 origins evicted 4,300 publishers.
By arithmetic, a quarter of all samples held a dead relay, and fell through to the five references, each of which sent 25,000 more packets than other relays. The one with a profile used 88% of a core, mostly for its shows.
A reference that answered a prober's call but not the pings proved a partition, and each failed survey caused up to 90 more calls to the references.

The references also logged 4,435 times that memberlist's handler queue was full of suspect messages. We first suspected our delegate's lock. But a suspect message calls no delegate, and
memberlist fills every ping with pending broadcasts, so the references probably got far more gossip than their starved handler could take. `publishTopology` took 1 to 2% of a node's CPU time.

| Option | Result |
|---|---|
| A second sample of fixed size before the references | With a third of the relays dead, a fixed share of the surveys still falls through, so the references' load grows with the region. Three slow references still evict those relays. |
| Coalesced calls at a prober | Removes calls, but neither the pings nor the false proof. |
| Ping all relays after any silence | Exact, but each relay gets pings in proportion to the region. |
| A sample that grows until it is conclusive, and no references (chosen) | See below. |

A sample passes with two standard deviations above half: 4 of 4, 12 of 16, 40 of 64. Only the whole region can fail a survey, so a relay that reaches most of it never evicts.
Indirect probes wait until the sample is as clearly silent, or complete. Figures are from `go test -v ./internal/cluster/isolation`, in virtual time, and from one run of it with 786 relays.

| | Before | After |
|---|---|---|
| Pings a second at the busiest relay, a tenth of 262 (786) dead | 172 (518) | 23 (23) |
| The same with a third dead | 286 (838) | 101 (111) |
| 20 of 262 dead, and the three lowest IDs drop pings for 2 of each 3 s: false verdicts; calls in 5 s | 187; 22,700 | 0; 0 |
| The five lowest IDs are cut off from 95 other relays | The 95 evict. | The five evict. |

- **A proof is never a sample.** Our first design let a passed sample answer a prober. If neither side has a majority, one in ten samples passes on each, and both sides would evict.
  A probed relay therefore pings the whole region, unless its own survey just has. Concurrent calls share those pings.
- **A relay that starts in a partition** knows only five registered relays of the other side, which its own side would outvote. Until gossip has met one of them, only they count.
  It does not register until then: its first survey knows only its own side, and in 3 of 8 simulated starts it took its own registration for the connected side.
- **A returning relay** gets answers from the whole region, and exchanges state with at most three of them at a time. Its exchanges with silent seeds do not count towards those: with three such seeds, they delayed its return from 0.2 or 0.3 s to between 0.7 and 2.2 s, in three runs each.

The price: with a third dead, every relay gets 100 pings a second until gossip removes the dead, which is about 1% of a core at the 55 µs that one cost in that run. A relay without a majority pings every silent relay five times a second.
If more than half of a region dies or is cut off, each store still gets two probes per survey from each relay without a majority. A side of almost half needs up to three more rounds, and passes one survey in ten instead of one in 16.

## Idle CPU time
`liverelay dev` on a 32-core AMD EPYC virtual machine, from `schedstat` over 8 to 10 s, for the two relays without the show. One run each.

| % of a core (thread wake-ups/s) | 8 cores | 2 cores, 4% stolen time |
|---|---|---|
| 0.2.0 | 2.7, 2.8 (509, 513) | 2.9, 2.8 (474, 485) |
| With [the wake grid and fewer processors](wake-interval.md), and two pings per survey of a reference | 1.2, 1.0 (127, 98) | 1.7, 1.3 (168, 140) |
| Also the reused buffer, and memberlist's tickers and the seed contacts on the shared phase | | 1.1, 1.2 (120, 137) |

**The goal of 0.5% is missed**, and the last step is close to the noise. A wake-up costs about 90 µs on that machine. About 35 events a second remain: the 100 ms tick, pings,
memberlist's probes, greetings and the stores' keepalives. Halving them means slower failure detection, or a memberlist whose gossip ticker stops while its queue is empty.
