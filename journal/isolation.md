# Isolation: a relay that cannot reach its region

A relay was cut off from all other nodes for 85 s while viewers still reached it. Its viewers froze throughout, new ones joined it, and `/readyz`
answered 200. The only detector, `Feed.IsCutOff`, compared a feed's last frame with the origin's latest announcement. An isolated relay gets no
announcement either, so it concluded that the origin was dead.

The hard part is the opposite error. To one relay, its own isolation looks like the death of everything else, and withdrawing the last working relay
ends the show. Figures are from virtual time (`go test ./internal/cluster/isolation`). An option without a figure was rejected by reasoning.

| Option | Result |
|---|---|
| Isolated once gossip has removed all members | Takes 6 to 11 s, and withdraws the survivor when the other relays die. |
| Isolated without a store quorum | Withdraws a whole region that has lost only its stores, against P2. |
| Isolated when no node's packet has arrived for 1.5 s | Misses a relay that receives but cannot send, and two relays that are cut off together. |
| Ping a fixed number of random relays, and require a majority | In a large region the sample, and so the verdict, changes with every survey. |
| Ping 5 fixed relays, and call witnesses without a majority (chosen, and [later replaced](isolation-under-load.md#five-references-isolated-healthy-relays) by a growing sample) | Decides within 1.7 s, in all 16 partitions of the test as intended. Returns within 1 s. |

- **Witnesses report, and do not only answer.** Otherwise a relay that reaches the stores but no relay is the same as the last survivor.
- **The witness asks for a majority since the survey began.** A first sketch asked whether the other relay was connected. When two relays lose only
  each other, the one that notices later still says yes, and the other withdraws needlessly.
- **A survey counts six rounds and has no deadline.** After a pause of the process, a deadline would have expired with the answers unread. A false
  verdict is costly, because it closes the hosts.
- **Late rounds do not count.** Counting rounds was assumed to cover CPU starvation too, and did not. In the [starved cascade tests](cascade.md#the-check-of-commit-69db021),
  relays took themselves for isolated 18 times in 82 tests. Ignoring each round that ends over 25 ms late gave 0 in 85.
- **An isolated relay keeps its last membership.** Once gossip had removed the others, it would be a region of one relay, and serve again. The same
  list supplies the alternates in its redirects, which SDK 0.1.0 follows like those of a drain.

## One show
A relay that cannot get one show moved its viewers, but admitted new ones and answered their probes with room. It now refuses them. A feed whose three
directory replicas do not answer for 3 s also counts as cut off: before, it waited for a record without end.

## Finding restarted nodes
A DNS seed never equalled a member's address, so every node exchanged its whole state with every address of the name, without end. Seeds are now
resolved first. Two more cases appeared when all relays restart before a gateway misses them:

- The new processes answer the gateway's probes, so it contacts no seed, and they do not know it until memberlist's periodic exchange, after up to 10 s.
  A node now greets its seeds, and a seed joins a sender that it does not know.
- A restarted node counts its incarnation number from 1 again, so memberlist ignores its new description, and the gateway keeps an old certificate
  fingerprint. Descriptions now carry a random number per process. A node that sees two numbers for one name contacts that node.

## Not handled
- A relay that is cut off together with a store or a gateway keeps serving. The SDK's own timeout moves its viewers.
- A relay that starts while it reaches only stores takes itself for the region's only relay.
- ffmpeg cannot be told that its session has ended. Released by an isolated origin, it exits only when its consent expires, after 30 s.
