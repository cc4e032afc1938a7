# Trees that follow lateness, and links that tell loss from congestion

## Problem
A parent that stuttered kept resetting its children's silence timers, so a region never left two slow roots. The first root had no alternative to its own link.
Any loss above 15% counted as a full link and ended the video. In `gray-failures.toml`, 0.2.0 impaired 2.1, 19.7 and 74% of region 2's seconds under slow roots,
40% loss on one root's link, and 20% loss on the backbone. The first figure was low only because its SDK stampedes.

## Who is late
A frame's age includes the host's delay and a clock offset. A comparison of two parents removes both, but across the backbone it adds a copy whenever a host is late.
So the parent measures its own hop, from its kernel's receive time to each transmission. That one signal covers its CPU, its pacer and repairs, and only the relay below the fault acts.

Loop freedom needs a fixed order of the roots, so the first cannot pull the second's feed. It pulls the second's transit feed, which ranks above both and only ever comes from the origin.
Trying that after 1 s of silence delayed the retry of an ended subscription, and made a gap of 1.9 s where 1.4 s is allowed. It now waits 2 s.

`gray-failures.toml` at `cores8`, with four jobs side by side on a 32-core AMD EPYC virtual machine. The parts were not run apart there.

| Region 2, impaired seconds, % | Seeds | Slow roots | One lossy link | Lossy backbone | First frame p99, ms |
|---|---|---|---|---|---|
| Lateness and repairs | 11, 12 | 7.0, 7.3 | 0.4, 0.3 | 0.3, 0.3 | 1,181, 1,204 |
| Also [no false isolation](isolation-under-load.md), with 4% stolen time | 11, 13 | 4.0, 3.5 | 0.5, 0.2 | 0.4, 0.3 | 1,122, 1,047 |

Every run ended with 2 copies. These four runs had no overload control yet, and failed region 1's limit on resumes.

## Random loss
A full buffer delays what it does not drop, so loss without 8 ms of queue is repaired. A policer has no queue either, but repairs drive its loss above 55%.
Not suspending is not enough, because each repair costs a round trip. `go test ./internal/cluster/relaylink -v -run HeavyRandom -seeds 8`, 8 shows, % of seconds with a frame over 600 ms late:

| | 20%, 40 ms | 20%, 150 ms | 40%, 40 ms | 40%, 150 ms |
|---|---|---|---|---|
| Each repair once | 0 | 53 | 11 | 100 |
| The first twice, later ones six times (kept) | 0 | 0 | 0 | 0.2 |

A threshold of 50% instead of 55% impaired a single show at 40% loss, and did not help behind a policer. There the links offer a median of 1.07 times the capacity
(at most 1.12 in 8 seeds), and 10.7% is impaired, as behind a queue. The policer's test was first written with the queue's limit of 1.05, and then got 1.15. It [has 1.05 again](bugs/eased-link-limits.md).

## Lower renditions on a full link
The real runs are `marketplace.toml` at `cores8` with seed 8, and with renditions of 600 and 200 kbit/s added to the sellers. One run each.
The simulation is `-run LowerRenditions -seeds 8`, at 80% and a third of the demand. It has no viewers, and counts a second as good if any rendition is complete.

| Impaired seconds, % | Simulated | Real, sellers | Real, two largest shows |
|---|---|---|---|
| Suspend the show (0.2.0) | 10.9, 31.9 | 19.8 | 0.5 |
| End one rendition after another | 3.9, 15.2 | **27.2** | 2.2 |
| Announce, request a keyframe, hand over to the lowest | 4.2, 14.0 | | |
| Also the two changes of the next section (kept) | 3.5, 11.2 | | |

The first design improved the simulation and harmed the viewers. It touched nearly twice as many of them, and each froze until its relay had waited 1 s for the missing rendition.
The kept design has no run at that scale yet. With 16 shows, a fifth of the viewers and a shorter run, on a shared 8-core machine, sellers had 12% impaired seconds against 44% with 0.2.0,
and the two largest shows 0.3% in both. Those are single runs with under 40 samples, and their faults began at 4 and 10 s.
Holding a reduction for 10 s leaves about a third of the simulated backbone unused.

## One link locked another out
With the wake grid, a relay's shards send at the same instants in a fixed order. In three shrunk runs, the two largest shows had 22 to 27% impaired seconds behind a full backbone,
against 0.3% with 0.2.0. A trace showed one link filling the queue, and the other at its minimum rate of 0.5 Mbit/s. An overloaded link now skips two of three polls at random, which gave 0.3% in one run.

That raised the simulation at a third of the demand from 38.5 to 42.2%, because its fixed order had favoured the link with the largest show. No variant below repaired that.
The threshold overshot because links kept repairing the frames of shows that they had already suspended. Those repairs now wait, which gives 34.7% over 8 seeds. Two of them still exceeded 40%, until [a later fix](bugs/eased-link-limits.md).

## The controller at a third of the demand
The test's limit of 40% impaired has no margin: with 30 seeds, the links of 0.2.0 have a mean of 38.5% and fail 10 times.

| Variant | Mean, % | Failures |
|---|---|---|
| Before the two changes above | 37.9 | 7 |
| `LAG=600`: skip video after 0.6 s instead of 1 s | 37.3 | 8 |
| `FULL=2`: on a congested link, a standing queue is an overload | 36.7 | 4 |
| `SLOW=4`: a high threshold rises more slowly | 37.3 | 13 |
| The last two together | 33.7 | 1 |

None was kept. The last would also be slower to protect audiences of thousands, and would take a longer route for an overload. No test covers either yet.
