# Fewer sends per viewer

[Bundles](bundles.md) have replaced the batches of two frames. Figures are simulated counts; see first-frame.md for the method.

## Problem
A GSO send costs about 5 µs, a packet 1.5 µs and a report 4 µs. With one send per frame, sends are about a third of a viewer's cost.
Datagrams in one send must have one size, and each frame's chunks have their own.

## Changes

| Change | Sends/s on the mix | Cost |
|---|---|---|
| Two frames per send, the smaller chunks padded (`DisableBatching` turns it off) | 34.4 to 24.3; wifi 32.2 to 18.3 | Egress 1.057 to 1.074; timer wake-ups 1.6 to 2.8/s; live delay p95 +4 to 7 ms on those links |
| With audio of varying size: due audio frames share one packet behind the video | 49.0 to 26.3 | None; egress 1.082 to 1.079 |

Padding is a longer slice of the shared payload, so it copies nothing. A batch needs no timer, because the next frame ends it. Only
paths with an RTT of at most 80 ms and twice the stream's rate are batched, and crash recovery stayed at 0 on them. Three frames
would exceed the burst limit of 16 packets.

By the unit costs, the first change saves about 50 of 530 µs per viewer-second. The CPU gain was not measured.

Reports average 7.0 a second: 4.6 on wifi and 21 on cell_edge, where each loss is reported twice.

## Own cost
Real time, one run on a busy machine. `BenchmarkSteadySending`: 0.9 µs per viewer and frame, 5.4 kB per Sender, no allocation; its reports
have no loss and no arrival times. `BenchmarkReceiveFrame`: 1.1 µs per frame, no allocation.
