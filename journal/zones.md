# Zones, and trees around slow relays

## Problem
`node.zone` was only a label. With three zones, two thirds of the media between a region's relays crossed a zone, which is billed. A third of the large shows had both roots in one
zone, and a third of the viewers their first alternate in their own. At 20,000 shows on 128 machines, 95% of the slowest first frames were cold shows, which waited 1.4 s for a keyframe.

## Trees
Frames may only flow from a higher rendezvous score to a lower one, which no view of the membership changes. Every option had to keep that rule.

| Option | Result |
|---|---|
| The zone as part of the score | Whole zones are ordered, so the first zone can never pull from the second root. Not built. |
| A root in each zone | Three copies across the backbone, which costs more than a zone's border. Not built. |
| **The highest relay of each zone is its head. The heads form one tree, and each zone another** | One copy enters a zone, and the two roots are two heads. A third zone is one hop deeper. |

The price: the relay of the second score is no longer a root if it shares the first one's zone. When the first dies, it has no higher relay left, and crosses the backbone. Its own viewers
then lack frames for 0.1 s and a new pull, as those of a small show do. The head's other children change to another head.

## Small shows
Most feeds go from an origin to the one relay that has the show's viewers.

| Option | Passes of the origin's region that name a relay in its zone |
|---|---|
| No rule | A third, by arithmetic |
| The publisher goes to the zone of the show's first rank | 73 to 79% in big-night, and 47 to 55% once the lost zone had returned |
| **The show's first primary is in the origin's zone** | All, until that zone's relays are above their share (tested, not counted in a run) |

We built the second first, because it left the viewers' order alone. But a first rank above its share yields to the next one, in any zone, and a publisher that has moved stays where it is.
It also gave a zone with few origins a third of a burst of starts.

Media between relays in Mbit/s, with 150 thin shows and 300 viewers on 24 relays in two regions of three zones, on 4 shared cores. "Off" is the same build with the zones ignored.

| Seed | Off: between zones, within | On |
|---|---|---|
| 4011 | 5.7, 3.0 (65% between) | 2.0, 6.8 (23%) |
| 4012 | 4.8, 3.4 (59%) | Invalid: 14, 9.9 (59%), while a build took the cores |
| 4013 | Invalid: 10, 4.3 (70%) | Invalid: 4.9, 6.5 (43%) |
| 4014 | Invalid: 10, 4.6 (69%) | 2.9, 6.7 (30%) |
| 4015 | Invalid: 7.6, 3.0 (72%) | 2.7, 6.4 (30%) |

What still crosses is the warm alternates, the viewers without a pass, the largest shows, and the searches after a crash. In an overload, the searches dominate.

## Uneven zones
"The first alternate is in another zone" would give a lone relay beside one large zone every crash's whole herd. So zones count only while none has over three quarters of the
serving relays. A small zone then gets at most three times its share. Beside two large zones, a small one is the first alternate only in proportion to its size.

## Slow relays
| Option | Result |
|---|---|
| Remove slow relays from the ranking | Every lower rank shifts, so each change of the signal moves most of a large tree. It is a second mechanism beside the reports of lateness. Not built. |
| **Gossip's mark counts as a report of lateness** | Only that relay's children move. The rules for late parents already make the next rank a root, and give a parent its rank back. |

A search also tries late and suspect candidates last now, where it used to go by rank alone.

## A link before the first pull
We expected only slow machines behind the cold shows. But with 62 origins, a relay often has no link to a show's origin yet, and the handshake is a second round trip across the backbone.
One machine with one origin could not show that. A subscription inside the handshake would need a new protocol. A relay now keeps an idle link to each remote origin with 32 shows.

## Each change alone
First frames of cold shows in ms, off and on side by side on halves of one 32-core VM. All twelve runs were valid. Both workloads are many-shows with 60 joins a second for 22 s, four fifths of them in a region without hosts.

| Workload | Seed (steal, % of the busy time) | Off: p95, p99 | On | Copies into a region: off, on |
|---|---|---|---|---|
| A quarter of that region's 20 relays run for 40 of every 400 ms. Passes avoid them in both. | 4021 (7) | 386, 635 | 334, 404 | 1.31, 1.00 |
| | 4022 (38) | 459, 649 | 437, 653 | 1.29, 1.00 |
| | 4023 (28) | 339, 515 | 250, 364 | 1.35, 1.00 |
| 20 origins with 900 shows, 150 ms away from 30 relays | 4021 (10) | 497, 617 | 352, 487 | 1.00, 1.00 |
| | 4022 (3) | 497, 644 | 369, 501 | 1.00, 1.00 |
| | 4023 (4) | 501, 625 | 393, 471 | 1.00, 1.00 |

The idle links changed the nodes' CPU time by less than 2%. **Neither explains a wait of 1.4 s.** A show on a slow origin stays slow, because only new publishers avoid one, and a move would
interrupt its viewers. The load report now splits the slowest first frames by their origin's machine.

## Resumes at a cold alternate
Outside the origin's region, a small show's only copy dies with its root. The alternate has to cross the backbone, which takes longer than most viewers' round trip, so such a resume
has no media in its first. A warm alternate below the root would not help, and a second root doubles the backbone's traffic, so only a show with a deadline has one.
What could go was the alternate's wait of 100 ms for the dead root: a conditional resume has just found that relay silent, and now tells the feeds.
