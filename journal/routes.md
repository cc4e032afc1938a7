# Routes: every show's origin on every node

## Problem
At 909628e, each show had a record at three *directory* relays of each region, and each origin sent all its records to all peers on every change and every 5 s.

| Measured at 909628e | Result |
|---|---|
| 10,000 thin shows on 400 relays | 3% of the taps never got a frame. Relays and gateways took 324 cores, and gossip dropped 2,860,000 messages. |
| One start and stop at an origin with 300 hosts, 3 regions | 2.7 MB and 0.9 CPU-seconds |
| A third of 24 relays die | Exactly the shows whose three directory relays had died (4 of 200, 7 of 120, 5 of 120) could not start for 8 s. |
| The same run with a 30-line patch that sends only changed records | The origin's output fell from 31 to 0.9 MB/s. The directory and the periodic full copies remained. |

## Options

| Option | For | Against |
|---|---|---|
| The patch, and more directory replicas | Small | Records still share gossip's queue with failure detection, their liveness is per show, and any fixed set of replicas can die with a zone. |
| A lookup on demand at more replicas | Memory only for the shows in use | One more round trip on the 59 to 74% of taps that hit a cold show, with a timeout for each dead replica. It needs a second mechanism to tell waiting relays of a new origin. |
| Routes in the registry | One mechanism | A host could not start without a quorum. |
| **All routes on every node** | No lookup, and no relay is special to a show | Memory on every node |

**We did not build the lookup on demand.** Its only gain is memory, and a gateway that holds 20,000 routes has 61 to 87 MB resident in all.

## How the tables converge

| Option | Result |
|---|---|
| Each node follows each origin | 62 origins times 587 nodes are 36,000 links, and a region that cannot reach an origin needs a second path. Not built. |
| A stream of deltas with snapshots for a reader that is behind | Every change of upstream costs a snapshot of 2 MB, for all followers of a dead relay at once. Not built. |
| **A version vector per link** | Each end states the sequence up to which it has each origin's changes, and the other sends the rest. The first batch, a delta and a change of upstream are one code path. Any connected graph converges, so the topology needs no agreement, and a loop does no harm. |

An origin's heartbeat is one more step of its sequence, so it travels the same way and can never overtake a change.

The topology is two levels: 16 hubs below the region's first relay. One level would give one relay 400 links; three add a hop for nothing. The ranking is the same for all shows,
so hubs do more work than other relays: at 20,000 shows, the busiest sent 178 MB in 85 s, nearly all while the shows started, and the median relay 10 kB.

**A miss asks nobody.** The first design had a relay ask its upstream once before it concluded that a show has no host. But a viewer without a route already waits on a feed, and the
push that would answer the question starts that feed. The registry says whether the show has ended. So the request could only have repeated the push.

## Generations
A record had a `PositionLimit`, which its origin raised every few seconds, for every show. Now a generation's positions may rise by at most one in 2 ms, so every node computes the
limit from the generation and its age. The next origin starts above that limit and above its own clock. An origin that nears the limit starts a new generation, which ordinary
media never does: Opus has at most 400 packets a second.

## Wrong guesses
- **"A new origin can start before it knows the show's cues."** Its first frames then lacked confirmed cues: 4 of 304, and 6 of 310, in the load tool's audit. It now reads them at any voter first,
  for at most 400 ms, so a start without stores still works.
- **"A relay that hears nothing from the registry may take the show from a standby."** If it had lost only the voters, the registry gave the show back, four times a second. The
  [registry's simulation](registry.md) found it.
- **"An origin's routes are live again when it resumes."** After a pause beyond their lifetime, that revived a show that had ended. It now ends the route, and only new frames start another.

[where-the-time-goes](where-the-time-goes.md) has the runs with 20,000 shows.
