# Cascade: trees, origin records and re-parenting

Figures are simulated in virtual time by `go test -v ./internal/cluster/cascade`, with round trips of 0.5 ms in a region and 150 ms between
regions, unless they say otherwise. An option without a figure was rejected by reasoning and not built.

## Loop freedom
Relays compute parents from different views of the region, so "lower rank index" is not an order. A path vector in each join
would detect loops, but it is stale as soon as an ancestor re-parents. The order is therefore (origin record, tier, rendezvous
score), none of which depends on membership, and the parent checks it.

The first sketch kept in-region links when the origin changed. That allows a loop: X has the new record and keeps parent P, P
still pulls from the old origin O, and O now pulls from X. So a feed drops every link when its record changes. A host's reconnect
then costs a remote region 300 to 400 ms, most of it two backbone round trips.

The simulated fleet searches for a cycle at every admission, while each relay sees a different half of its region, a quarter of
all pairs are cut and the origin moves. With the order removed, it finds loops under the first seed. With it, none.

## Origin records
| Option | Cost |
|---|---|
| Every record on every relay | Each relay refreshes thousands of records that it never uses. |
| Ask the other regions at the first join | A backbone round trip in the first frame, and polling for a late host. |
| Push to 3 relays per region, and watch those (chosen) | One local round trip. Changes are pushed. |

A relay 4 hops deep has a cold show after 7 ms in the origin's region, and after 304 ms in another.

## Re-parenting
Gossip took 6.5 s to remove a killed relay from 10 real processes, so it cannot be the trigger. Silence is, but it does not say
which ancestor failed. A relay therefore adds links and keeps the old ones, and the most preferred link that delivers wins. A false
alarm costs a handshake and never a frame. The same rule moves links after a membership change, with no gap.

| Case | Longest gap at a relay |
|---|---|
| Any one relay dead | 121 ms |
| The tree converges after gossip removes it | 34 ms, one frame interval |
| Both roots of a remote region dead | 1.0 s |
| Backbone link to the origin's region cut | 1.3 s, through a third region |
| Origin dead, with a standby | 1.9 s |

- **Waiting for a parent that answers.** Without it, a cold start across the backbone looks like a failure, and wakes further
  relays: one viewer drew 2 copies into its region instead of 1, for the same 304 ms.
- **A second candidate in the parent's level** spreads orphans. In regions of up to 40 relays its removal changed no gap. It stays
  because otherwise every orphan of a 400-relay region asks rank 0, which has a child limit. That gain is not measured.
- **Both roots dead misses the 500 ms goal on purpose.** Ranks 2 and 3 wait 700 ms before they cross the backbone. With less, a
  repair on a lossy backbone would add copies.
- **A detour has no place in the order**, because any ranking of regions leaves the highest without one. A transit feed is a second
  feed on a third region's relay that pulls only from the origin, so it sits directly below the origin.

## Failures and wrong guesses
- Transit feeds lingered for 15 s like any other, and left 4 copies entering a region. They now stop with their last child.
- A cold relay started at the latest keyframe. A child that failed over to it lost the frames before a keyframe that fell in
  its gap: 32 in one run. A new child now starts at the earliest keyframe of the last 3 s.
- The simulation models sessions, so it missed a bug that real processes showed. The parent derived a child's restart keys without
  the token's hash. After a pause it dropped the child's leave, and the dead session held a child slot for 30 s.

With real processes on loopback, a paused, killed or drained parent left its subtree's viewers no missing frame and no reconnect.
The playout buffer covered the gap: at most 70 ms between rendered frames, over five runs on a busy machine.

`TestFleet` failed its continuity check in four of five runs with 15 or 30 relays, on an 8-core machine with a load average of up to 150
from other work. Viewers lost frames or reconnected, and each relay opened up to 16 needless links. Gossip declared no live relay
dead, and playback recovered. CPU starvation is the likely cause, but only a run on a quiet machine can confirm that.

## Late parents
Only silence caused re-parenting. When a root's delay rose gradually to 2 s, its subtree stayed 2.1 s behind capture.

| Option | Result |
|---|---|
| Leave a parent whose frames are late | A late host or a clock offset makes every relay leave every parent. |
| Compare with a position in the origin record | Records are 2 to 5 s old, and do not say whether another parent is better. |
| Always pull from two parents | Doubles the traffic between relays. |
| When frames are late, pull from a second parent for 1.2 s (chosen) | The subtree is within 200 ms of capture 4 s after its delay passes 1 s, with no missing frame. |

The comparison needs no clock: the link that is ahead fills the cache, and the other stops counting as delivering. With a host that was 2 s late
for a minute, no relay changed parent, none opened more than 2 additional links, and 2 copies entered the region throughout.
A link with timely audio and late video, as behind a bandwidth limit, counts as late once any track is 500 ms behind the cache.

## The check of commit 69db021
That commit made three fault tests run alone, because CPU starvation can cause the reconnections that they forbid. This check is not by its author.

**Verdict: it eased the tests, and is reverted.** It kept every assertion, but removed load after a failure, and kept no record of that failure. Its
explanation is right: at 0.1.0, each of 15 pauses of a relay for 200 ms or more moved its viewer, and none of 3 pauses for 100 ms. But running in
parallel does not starve them that much. Each cell is the failures of the three original tests, run together on 2 cores of an otherwise idle VM.

| Busy loops on the same 2 cores | 0 | 2 | 8 | 32 |
|---|---|---|---|---|
| 0.1.0 | 0 of 30 | 0 of 30 | 1 of 30 | 1 of 30 |
| With isolation and the new playback | 0 of 30 | 0 of 30 | 0 of 30 | 6 of 27 |
| Also with moves timed by the buffer, and without late survey rounds | | 1 of 29 | 0 of 30 | 15 of 85 |

The load exposed two faults that the tests hid when they ran alone:

- A starved relay took itself for [isolated](isolation.md).
- The failure with 2 loops: the first origin answered late, so the host went to the second. The gateway then sent the standby to the second too, where it
  protected nothing. Gateways now learn every show's origin, and keep the standby away from it. The table predates this fix.

At 32 loops the tests fail more often than at 0.1.0. In the last row, 14 of the 15 are missing frames that begin in the first check after the join,
mostly without a reconnection. The new playback's skip to the live position is the likely cause, but that is not confirmed. A relay that stalls for 600 ms still loses its viewers, as it should.

## Not handled
A region's first root has only the origin as a candidate, so it keeps a late backbone link. Its children move to the second root.
A late link keeps carrying the show, because its frames are how the child sees it recover.
