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

## Idle CPU time
`liverelay dev` on a 32-core AMD EPYC virtual machine, from `schedstat` over 8 to 10 s, for the two relays without the show. One run each.

| % of a core (thread wake-ups/s) | 8 cores | 2 cores, 4% stolen time |
|---|---|---|
| 0.2.0 | 2.7, 2.8 (509, 513) | 2.9, 2.8 (474, 485) |
| With [the wake grid and fewer processors](wake-interval.md), and two pings per survey of a reference | 1.2, 1.0 (127, 98) | 1.7, 1.3 (168, 140) |
| Also the reused buffer, and memberlist's tickers and the seed contacts on the shared phase | | 1.1, 1.2 (120, 137) |

**The goal of 0.5% is missed**, and the last step is close to the noise. A wake-up costs about 90 µs on that machine. About 35 events a second remain: the 100 ms tick, pings,
memberlist's probes, greetings and the stores' keepalives. Halving them means slower failure detection, or a memberlist whose gossip ticker stops while its queue is empty.
