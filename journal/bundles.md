# Bundles

## Problem
At 909628e a steady viewer with audio cost 25 sends and 255 datagrams a second, and 1.06 times the stream's bytes. No part of its CPU time exceeded 16%, but most parts
grew with the sends, the polls or the frames. One GSO send needs datagrams of one size, and each frame's chunks have their own, so longer batches needed more padding.

## Options
| Option | Result |
|---|---|
| Longer batches of chunks, with padding | 16% less CPU time, and 1% more egress. Egress costs 250 times as much as the CPU time. |
| The same without padding | 38 sends a second |
| Bundles that all viewers of a show share | Not built. They need a copy of the stream for each datagram size, and make all viewers due at once. |
| **A bundle per viewer, read from the frames** | Chosen. Three quarters of the shards lie within one frame and are encrypted from it. Any datagram size and any boundary works. |
