# The comparison with SRS, MediaMTX and LiveKit

**Problem.** The published table was of release 0.1.0. It counted only the relay and the origin, omitted the rows that liverelay loses, and had no method in the repository.
[The benchmarks](../docs/benchmarks.md#peers) now have all rows, `experiments/peers/` has the method, and its `runs.csv` each run.

## Against release 0.3.1

A study of 909628e had the same cases, on the same type of machine at another time, with other seeds. So only the ratios to SRS compare, and roughly. Above 1, liverelay is better.

| Ratio to SRS: WHEP, SDK | 909628e | Now |
|---|---|---|
| Viewers per core, 100 viewers, all processes | 1.27, 1.46 | 1.46, 1.91 |
| The same, relay and origin | 1.71, 2.14 | 2.1, 3.3 |
| Cores, 30 small shows | 1.04, 1.28 | 1.26, 1.50 |
| Peak memory, one show | 0.29, 0.31 | 0.23, 0.24 |
| Peak memory, 30 small shows | 0.32, 0.31 | 0.36, 0.38 |
| Egress | 0.95, 0.97 | 0.95, 0.99 |
| Live delay | 0.61, 0.23 | 0.60, 0.22 |
| First frame p50 at 25 joins/s | 4.0, 16 | 4.2, 17 |

**The fixed memory has grown.** With one show and WHEP, the six processes peak at 287 MiB instead of 229, while SRS has 67 in both. The cause is the executable, which grew from 43 to 63 MB, and which that sum counts six times.
Its resident pages went from 21 to 23 MiB in each process to 33 or 34, and all processes share them. With 450 SDK viewers, their proportional set sizes sum to 113 MiB instead of 104, in one run each.
A further small show costs the relay and the origin about 3.5 MiB instead of 7.4, and SRS 2.5. With 25 viewers, the stores' and the gateway's CPU time makes liverelay more expensive than SRS.

## What was unfair to the peers

- **Our publisher left a busy peer after 1 s without feedback.** In a trial on disturbed cores, it had three sessions at SRS, which then never served 478 of 741 joins. At LiveKit, 30 shows had 40 sessions, and 26% freeze.
  The study had seen LiveKit fail 573 of about 760 joins, and suspected this. With a timeout of 30 s for external servers, no publisher reconnected in the final runs, and LiveKit served every join.
- **`--nasm=off` also turns off SRS's OpenSSL in SRTP.** Our first build had that flag. The final one has its default, with the bundled OpenSSL. We do not know which the study had, and did not measure the difference.
- **SRS builds with `-O0`** unless told otherwise.
- **Logs.** LiveKit warns twice at each viewer's join, and SRS at lost DTLS packets. All peers now log only errors.

The study's SRS froze with 200 viewers. This one carries them on 0.76 cores. Either of the first two points, or a faster hour of the machine, could explain that.

## Method

Each run starts new servers in a network namespace that has only loopback. STUN, the discovery of external addresses and update checks are off.
Two runs were side by side, each with three cores for its generator. Those with 25 viewers had one such core, and those with 200 ran one at a time.
liverelay was built without cgo, at 80b3042c for 25 viewers, bee80479 for 200, and b1ec82c5 for the rest. An earlier round of 30 runs shared its cores with other work, and was discarded.

MediaMTX and LiveKit were not run with 200 viewers in the final round: they need 0.6 cores for 100. MediaMTX 1.17.1 is conda-forge's build, and not the newest release.
In the small shows, viewers draw their show at random, and liverelay has two hops where the peers have one. Loopback charges the receive path to the sender, so a network card may change the ratios.
