# The whole show on many machines

## The question

Written before the first run. **Do the promises hold with a 400-relay region's gossip, trees and store traffic, when 150,000
joiners stay?**

One 32-core machine cannot answer it. Its largest run had 7,600 viewers and 150 relays, 97% of its "5,000 joins/s" left at their
first frame, and no two relays had ever run on separate kernels. These grow only with the fleet or with viewers who stay:

- gossip among more than 400 members, and their start at one moment;
- a tree with 20 parents of 20 children each, of which a tenth die at once;
- 400 store clients with 5,000 issues a second, then 16,000 redemptions within a second on two replicas, and a third replica that
  must fetch 160,000 sessions;
- anything rare. A fault that hits one viewer in 100,000 never shows among 7,600.

The steps are the scales of `full-size.toml`. Each gets a prediction from the one before. [multi-host](multi-host.md) describes the set-up.

## Prediction for `real`
Written before the run, from `region` and the ten-region trial: 253 hosts of 1,590 viewers need 370 cores for relays, 590 for the generator,
12 for gateways and 4 for stores. A host needs at most 3.5 GiB, and sends 60 Mbit/s to others, or up to 250 with an ingest relay.
