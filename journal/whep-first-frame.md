# First frame on a new HTTPS connection

## Problem

A WHEP player, and an SDK without a cached bootstrap document, need three round trips of HTTPS and two of ICE and DTLS
before the keyframe. The goals on the link mix are a p50 of 500 ms, and a p99 of half the best other server's.

## Result

Each run had 3,000 joins at 25 a second, on the links and stream of `scenarios/compare.toml`, with one steady viewer.
The 8 cores had a load average of 100 to 200, so these are upper bounds.

| Client and server | p50 ms | p99 ms | Generator lag p99, ms |
|---|---|---|---|
| `whep`, before both changes below | 511 | 2,663 | 10 |
| `whep`, after (run at the same time) | 498 | 2,465 | 11 |
| `sdk-cold` | 403 | 1,992 | 5 |
| `whep`, SRS 7.0 (TLS 1.2, so one more round trip) | 1,799 | 4,285 | 40 (invalid) |
| `whep`, plain pion | 1,803 | 4,550 | 24 (invalid) |

Both clients meet the p50 goal, WHEP without margin: an earlier run gave 501 / 2,358 ms. `sdk-cold` has 46% of SRS's p99,
and WHEP misses that goal with 58%. One more pair of WHEP runs was invalid, with a lag of 28 and 517 ms.

## The slowest 1%

| Client | cell_edge / cell_weak joins | HTTPS, mean ms | Handshake and keyframe, mean ms |
|---|---|---|---|
| `whep`, before | 27 / 3 | 2,097 | 1,056 |
| `whep`, after | 27 / 3 | 2,189 | 832 |
| `sdk-cold` | 23 / 7 | 2,152 | 616 |

HTTPS takes about 800 ms on cell_edge without loss. About 3% of all joins lose a SYN or SYN-ACK, which costs the
kernel's 1 s timeout. Only an open connection or HTTP/3 would avoid that.

## Changes

Simulated with the harness of `TestLinkMix`, without audio, 150 seeds per cell. First frame from the end of the
handshake, p50 / p95 in ms. Each later row adds to the second.

| | wifi | cell_good | cell_weak | cell_edge |
|---|---|---|---|---|
| Assume an RTT of 100 ms | 68 / 88 | 91 / 156 | 248 / 347 | 495 / 1,008 |
| First rate from the RTT of the relay's ICE check | **47 / 70** | **77 / 140** | 253 / 392 | 493 / 919 |
| Repeat the keyframe's last 16 packets by RTX | | | 223 / 395 | 472 / 904 |
| The last 32 | | | 201 / 259 | 459 / 846 |
| The last 64, which is all of it | 47 / 57 | 77 / 103 | **201 / 246** | **381 / 651** |

The copy runs backwards, because a NACK repairs the early packets at about the same time. It needs only RTX from the player.
It adds 4% to 5% to the bytes of the first 3 s.

The chosen design is in bold: it repeats only from an RTT of 100 ms. Below that the median gains nothing, and a 24 kB buffer
at 5 Mbit/s and 25 ms went from 144 to 249 ms. The same buffer at 2.5 Mbit/s and 150 ms still pays: 443 / 707 became 457 / 823 ms.

## HTTP/3

`showtime.toml --scale cores8 --shrink 8 --client whep`, on 8 otherwise idle cores, one run of about 5,050 joins each:

| | p50 ms | p99 ms | `unanswered_pct`, limit 0.1 |
|---|---|---|---|
| TCP | 436 | 2,378 | 0.119 |
| `--http3`, with quic-go on both sides | 375 | 1,829 | 0 |

So gateways serve it. It still misses 1.5 s, and helps only a client that knows of it before its first request. For the others we found no
remedy at the server: two lost SYN or SYN-ACK packets cost 2 to 3 s, and by calculation that happens to about 0.08% of joins on this mix.
0-RTT data stays off, because a replayed offer would take a slot. The first packets have 1,200 bytes, because the library's 1,280 exceed cell_weak's MTU.

## The measuring client

It sent each DTLS flight twice, as the relay does. It now sends one copy, like a browser, in all runs above.
