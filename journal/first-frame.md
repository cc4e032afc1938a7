# Sending the first keyframe

All figures in this entry and in rate-control.md, catch-up.md, playout-buffer.md and send-batching.md are **simulated**
unless they say otherwise: `go run ./internal/loadtest/mediasim/sweep`, showtime's link mix, 2 Mbit/s, modelled
handshakes, no server time.

## Problem
After two handshake round trips, about 50 packets must all arrive. With retransmission alone, 42% of joiners needed a
repair round. The sender knows the RTT, but neither the rate nor the loss. In a storm most joiners leave at the first
frame, so each extra packet costs join capacity.

## Options
`sweep join --trials 1000`. Each row changes one thing in the chosen design.

| | p50 ms | p80 | p99 | p99.9 | Repaired | Packets per joiner |
|---|---|---|---|---|---|---|
| Chosen | 169 | 365 | 675 | 809 | 0.08% | 64.9 |
| Retransmission only (`DisableParity`) | 173 | 411 | 944 | 1,230 | 41.8% | 71.2 |
| 25% parity for everyone | 169 | 365 | 675 | 809 | 0.06% | 72.2 |
| 10% parity for everyone | 169 | 365 | 678 | 957 | 0.3% | 66.4 |
| Start at 5 Mbit/s for everyone | 195 | 365 | 675 | 809 | 0.08% | 64.8 |
| Start at 16 Mbit/s for everyone | 168 | 490 | 677 | 807 | 15.5% | 73.9 |
| Next frames do not wait for the confirmation | 169 | 365 | 675 | 809 | 0.08% | 73.2 |

Chosen: 1% parity per 10 ms of RTT (4% to 25%); a first estimate of 90 kB per RTT (5 to 16 Mbit/s); and, below 95 ms of
RTT, nothing after the keyframe until it is confirmed. That wait left freezes (0.014%) and live delay (618 ms) unchanged.

We expected parity to cost packets. It saves them, because a joiner who waits for a repair keeps receiving later frames.
Over 25 s of watching, parity costs 0.3% of egress and lowers smooth start p95 from 762 to 616 ms.

## The slowest 1%
It is nearly all cell_edge: the mix's p99 equals that class's p80. Of its median of 652 ms, the request phases take about 367,
and the keyframe 285, of which 115 are the one-way delay and about 160 the transfer at 3 Mbit/s. Only fewer round trips or a
smaller first frame can lower that. Starting long paths on a lower simulcast rendition was not tried.

The first rate assumes that long paths are slow. Where that is wrong (`--links stress`), buffers of 6 to 25 kB lose 46 packets
and give 292 / 744 ms, and 8% to 20% loss gives 279 / 754 ms.

## Decoder
Restoring 3 of 51 shards takes 115 µs and 214 allocations with the library's `ReconstructData`, which inverts a 51 by 51
matrix. Solving only for the missing shards with the library's kernels takes 12.6 µs and none
(`BenchmarkRecoverKeyframe`, real time, one run on a busy machine). A test checks our parity against the library's encoder.

## Real processes
One run of showtime shrunk by 16, on an overloaded 8-core machine with a 6 s warm-up: p50 187 ms and p99 700 ms over 2,500 taps.

## Figures of version 0.1.0
`sweep join --seed 100000 --trials 3000` and `sweep watch --seed 100000`, before passes and the shared congestion controller. Times are in milliseconds.

| | wifi | cell_good | cell_weak | cell_edge | Mix |
|---|---|---|---|---|---|
| First frame, p50 / p99 | 84 / 92 | 170 / 189 | 374 / 410 | 652 / 901 | 169 / 674 |
| Steady egress over frame bytes | 1.066 | 1.071 | 1.073 | 1.145 | 1.074 |
