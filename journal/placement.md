# Placement: two primaries, or everywhere

## Problem
A viewer reaches a random entry relay, and a redirect costs a round trip. Small shows should stay on few relays, which needs
redirects. A large show should have under 10% of its joins redirected, and no relay above 1.25 times the mean.

Under 10% means that over 90% of the relays must admit the show, so widening a show step by step redirects most joins at every
step but the last. A show therefore has two states: on its 2 highest-ranked relays, or everywhere. The primaries see all of a small
show's joins, so either can tell the region that it has become large. No per-show counts are gossiped.

## Each mechanism alone
Simulated in virtual time, by removing one mechanism from the final code. "Crowd" is `TestCrowd` (regions of 40 and 20 relays,
6,000 joins in 30 s, beside 30 small shows). "Storm" is 50,000 joins in 10 s on 60 relays: through 4 entry relays it is
`TestCrowdThroughFourEntryRelaysIsBalanced`, and through all it is that test with `entryCount` 0.

| Mechanism | Workload | Without | With |
|---|---|---|---|
| Concentrating small shows | crowd | 259 feeds for 27 shows, 2% of their joins redirected | 47 feeds, 89% redirected |
| The notice that a show is large | crowd | 98% redirected, fullest relay 1.49 times the mean | 3.7%, 1.17 |
| Predicting 10 s ahead from the join rate | crowd | 9.7% redirected | 3.7% |
| Discounting the relay's own last second | storm, all entries | 39.7% redirected | 3.8% |
| The limit of 1.15 times the mean | storm, 4 entries | 7.08 times the mean | 1.19 |
| A relay's own burst adds to its slack, and not to that limit | storm, 4 entries | 1.22 to 1.28 with routes (8 runs), by the phase of the entries' last burst | 1.14 (12 runs) |
| The less loaded of two random targets | storm, 4 entries | 1.28 times the mean | 1.19 |

The discount matters because a relay compares its present count with a mean that is a second old. During a storm every relay
then finds itself above the mean, and they redirect to each other.

Concentration trades a round trip for feeds. In a region of up to 16 relays it is off: a show can have at most 16 feeds there.

## Failures and wrong guesses
- The first limit allowed a fixed 150 viewers above the mean, to cover stale counts. At a mean of 104, random arrivals alone
  reached 1.32 times the mean. Replacing the fixed slack with 16 viewers plus the discount gave 1.19, and raised redirects from 2.0%
  to 3.0%. It made the 4-entry storm worse, from 1.13 to 1.22. Small regions keep the fixed slack, to keep redirects out of the
  first-frame tail, so below a mean of 400 to 600 viewers per relay they can exceed 1.25.
- The small fleet then passed, and 1,500 relays did not: 1.78 times a mean of 98, with 8.0% redirected. Primaries still had the 150
  viewers of slack, and the discount on top. On a 560-relay subset without the discount for primaries, a slack of 150 gave 1.24 and 8.3%
  redirected; a slack of 32 gave 1.26 and 5.4%, for 9% more feeds. Both were at a mean of 65, where 16 viewers are already 25%. The
  final values are 32 for primaries and 12 for the rest. At 1,500 relays they give 1.20 and 6.7%, with 5,293 feeds in the largest region
  instead of 4,825. They were tuned on the one seed that was run.
- Alternates were drawn by spare capacity, and a draw that hit an excluded relay took the next one. That neighbour inherited the
  whole weight: a relay with 25% of the room got 53% of a herd. Drawing again brought every share within 1.5 points.
- A small show's four alternates were its four highest ranks in every answer. With a third of 36 relays dead (zone-loss, seed 703), one
  viewer lost its relay, those four and its four entries, and knew no other address. The last alternate is now drawn anew for each check, and
  the SDK keeps two earlier ones. Six alternates instead of four die together about a twentieth as often.

## No redirect before the first frame
Concentration cost 99% of a small show's joins a round trip in a region of 400 relays. `TestFewJoinsAreRedirectedBeforeTheirFirstFrame
-full-scale` has 4,000 joins of 401 Zipf-distributed shows in 30 s, then 150,000 joins of one show in 30 s. One seed; handshakes cost nothing.

| | Small shows: redirected, moved later, feeds | Large show: redirected, moved later | Fullest relay over the mean |
|---|---|---|---|
| Neither | 99.4%, 0, 637 | 2.1%, 0 | 1.15 |
| The pass names the show's relays | 13.9%, 0, 615 | 0.5%, 0 | 1.03 |
| The entry admits, and moves after 2 s | 0, 99.4%, 2,373 | 0, 1.9% | 1.15 |
| The same through 4 entries | 0, 99.5%, 1,543 | 0, 99.3% | 1.16 |
| Both (chosen) | 0, 26.3%, 622 | 0, 0.3% | 1.04 |

- I expected passes alone to suffice, and at 30 relays they do (0.0%). At 400 a relay often disagrees with the gateway, probably because
  gossiped counts are older there.
- Without passes, deferral costs a resume per join and 3.7 times the feeds, because an entry keeps each show for 15 s after its viewer has left.
- The first version still redirected at once from the show's origin. With the origin among 4 entries, that was 24.9% of the joins.
- A small region keeps its immediate redirects. They come only from the origin or an overloaded relay.

On 17 real relays, four of six viewers were moved, and none froze.

## Cost
`BenchmarkPlacement`, 400 relays, one run on a busy machine: `PlaceViewer` takes 0.4 µs for a large show, and 9 µs for a small one,
for which it ranks the region. `PickAlternates` takes 0.7 and 6 µs.

## Load gossip
memberlist's node metadata would carry a count in a message of several hundred bytes, retransmitted about 12 times by every
node. By arithmetic, 400 relays that change once a second would each send over 1 MB/s, so that was not built. Counts are 16-byte
entries, and each node sends the recently changed ones to one random member every 100 ms. The cost is at most
160 bytes/s per relay of the region, and nothing while counts are constant.
