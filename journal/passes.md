# Joining in one round trip

## Problem
Release 0.1.0 showed its first frame after 181 ms at p50 and 696 ms at p99 on `showtime.toml`. The floor of two round trips and
a keyframe is 668 ms, so only fewer round trips or a smaller frame could help.

Unless they say otherwise, the figures here are in virtual time, with the real relay and SDK and no server time:
`go test ./internal/relay -run TestFirstFrame -v -trials 400`, which is 400 taps per link. Settling uses `-watch 5s` and 100 to 120
taps per link. They predate the controller of [congestion-control.md](congestion-control.md). "Down" is what a viewer gets who
leaves at its first frame.

## The pass
- It has 81 bytes, because a browser's ufrag must also hold a nonce, the show name and a fingerprint in 192. The show is associated
  data, and the nonce is the issue time with 8 random bytes. The tickets' 24-byte nonce did not fit.
- Its secret signs an attribute of its own. Under MESSAGE-INTEGRITY, a relay that cannot open the pass would drop the request, and
  the fallback would cost a timeout.
- The pass holds no hash of the token's text. A Hello with another valid token continues as that token's join.
- Early media ignores feedback, and stops when the path is validated without a token. Otherwise a pass would buy 5 s of
  media without a slot.

## What each change gained
Each row adds to the one before it.

| | p50 ms | p99 | p99.9 | p99 on `other-links` | Settled p50 / p95 | Down, kB |
|---|---|---|---|---|---|---|
| No pass | 170 | 685 | 722 | 699 | 300 / 800 | 98 |
| Early media, paced as for an RTT of 100 ms | 115 | 449 | 761 | 736 | 190 / 818 | 115 |
| The first flight below (**chosen**) | 102 | 442 | 474 | 434 | 230 / 590 | 115 |
| Frames after the keyframe do not wait on short paths (**chosen**) | 102 | 441 | 472 | | 220 / 590 | 124 |

We expected the pass alone to help every link. But the relay no longer knows the RTT, from which it had guessed the rate and the
parity. On cell_far, whose buffer holds 40 kB, the median tap was slower with a pass than without: 598 against 566 ms.

| First flight, rates in Mbit/s | p50 | p99 | p99.9 | p99 on `other-links` |
|---|---|---|---|---|
| All at 9, 20% parity | 116 | 443 | 471 | |
| All at 12.5, 20% parity | 105 | 465 | 507 | |
| Data at 20, 25% parity at 6.25 | 103 | 462 | 493 | |
| Data at 15, 25% parity at 5 | 104 | 443 | 473 | 712 |
| The same, parity in bursts of 4 packets | 102 | 442 | 472 | 733 |
| Data at 15, all parity (37%) at 4, in bursts of 4 | 102 | 441 | 474 | 666 |
| Data at 12.5, 25% parity at 3, in bursts of 4 | 105 | 444 | 474 | 650 |
| **Data at 15, all parity at 3, in bursts of 4** | 102 | 442 | 474 | 434 |

Slow parity enters a shallow buffer as it drains, so it also repairs the overflow that the fast data caused. This choice used the
links of `other-links.toml`, which is therefore no longer an untuned scenario for the first frame. On `cellular.toml` it gave
160 / 577 ms, against 240 / 731 without a pass. `experiments/first-flight/knobs.patch` has the variants.

The slowest 1% is now cell_edge's p80: 240 ms until the server flight, and 200 ms for a large keyframe at 3 Mbit/s. No phase waits.

## A pass that names another address

| | p50 | p99 | With a 12 kB rendition | Up, kB |
|---|---|---|---|---|
| The first RTT sample can only lower the rate | 181 | 684 | | 2.9 |
| It can also raise it | 169 | 685 | 141 / 534 | 2.8 |
| And 4 padded datagrams | 161 | 647 | 85 / 429 | 7.5 |
| **5 padded datagrams** | 161 | 636 | 85 / 355 | 8.4 |

The padding is a request kind of its own. As copies of the join, each datagram would get a refusal from an overloaded relay, or
start a handshake that the viewer has already left. A viewer with a proof from an earlier show sends none.
That history alone, with the unshaped first flight, gave 103 / 447 ms and ended cell_edge's needless hedges (1.001 handshakes per
join instead of 1.051).

## Simulcast

| First rendition | First frame p50 / p99 | Settled p50 / p95 | Top rendition on screen, p50 |
|---|---|---|---|
| The target | 106 / 446 | 230 / 924 | At once |
| The lowest, until the next keyframe | 77 / 294 | 150 / 564 | 1,976 ms |
| **The lowest keyframe, and on a fast link the target's keyframe of the same instant** | 77 / 294 | 270 / 560 | 166 ms |

The second row has the best numbers, but shows most viewers two blurred seconds.

Only joins with a pass start low and skip the wait on short paths. With both changes for all joins, four tests of `mediasim` failed.
On four other seeds, 10 of their checks failed against 5 without the changes, so those limits hold only for their own seeds. But
three of the 10 were fairness on a shared bottleneck, against none: a viewer who starts low behind a full queue may stay low. That is
open, and `mediasim` does not model passes.

## Credits behind carrier NATs
In a real run of 5,000 joins/s for 11 s, with 16 carrier addresses and 97% probes, 55,902 of 55,906 matching proofs got their credit.
7 credits were never validated. A probe's Hello leaves before its first frame, so probes do no harm. In three runs with an overloaded
generator, 4,200 to 6,000 credits went unvalidated, and 17% to 35% of matching proofs got none.

A hedge that overtook the attempt with the pass left that credit unvalidated (1 of 400 taps on lte_driving). The SDK now keeps waiting
for that attempt's flight.

## What failed
- `full_handshake_pct` rose to 8% at scale. A viewer with early media whose path failed before the Grant joined again. A restart
  alone did not help, because the Hello was often lost too. A restart now repeats the Hello, and the relay takes it from any address.
- The simulation's audit judged a pass's expiry when the datagram arrived. A paused relay whose clock then stepped back rightly
  accepted it (seed 97). The audit now also judges at the approval.

## Cost
Real processes on 32 vCPUs, `showtime.toml` at `cores32` cut to 11 s of arrivals, one run each:

| CPU seconds | First frame p50 / p99 | Relays | Gateway | Generator | Packets |
|---|---|---|---|---|---|
| Nodes of 0.1.0 | 182 / 696 | 101 | 15, for 404s | 141 | 10.2 million |
| With passes | 111 / 450 | 101 | 27 | 150 | 11.9 million |

That is 8% more CPU time on a machine that the generator already nearly fills. The whole scenario, one run each:

| Scenario and options | Status | First frame p50 / p99 | Generator lag p99, ms |
|---|---|---|---|
| `showtime.toml`, twice | invalid | 294 / 5,994 and 955 / 7,930 | 1,260 and 1,645 |
| With `--node-env GOMAXPROCS=3` and a faster generator | invalid in its last 5 s of arrivals | 157 / 2,473 | 511 |
| With `--gro --node-env GOMAXPROCS=2` | pass | 110 / 452 | 5 |
| `join-storm.toml` | invalid from 10,000 joins/s on | | 673 |

In the valid run, 155,612 of 156,359 matching proofs got a credit, and 23 credits were never validated. In the storm, 61% of taps had no
pass within 100 ms, and the backend still made their calls. It now drops those; the storm was not run again.

`go test ./internal/gateway -run '^$' -bench PassRequest -cpu 1` takes 168, 171 and 209 µs per pass on one core, the HTTPS client's
work included.
