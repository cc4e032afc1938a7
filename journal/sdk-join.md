# The SDK's join: copies, timers and hedging

## Problem
On the links of `scenarios/showtime.toml`, the slowest 5% have a 200 ms round trip, 5% loss and 3 Mbit/s. Two round trips and a
keyframe take them over 600 ms, so the goal of 750 ms at p99 has no room for a timeout. Entry addresses may also be dead.

## Options
`go test ./internal/native/viewer -run '^$' -bench FirstFrame -benchtime 2000x` runs the real engine, DTLS, SRTP, egress and playout code
against a model relay in virtual time, with no CPU time or queueing at the relay. Each row changed only the constants it names.

| Variant | p50 ms | p99 ms | Handshakes per join | p99 ms with 1 of 4 entries dead |
|---|---|---|---|---|
| **Chosen:** 2 copies, retransmission from 75 ms, hedge at 160 ms | 168 | 676 | 1.05 | 793 |
| 1 copy | 168 | 722 | 1.07 | |
| 1 copy, join repeated at 400 ms, check at 2 RTT + 120 ms, hedge at 1 s | 168 | 1,043 | 1.00 | |
| Hedge at 300 ms | 168 | 677 | 1.00 | 940 |
| Hedge at 100 ms | 168 | 673 | 1.35 | 752 |

- Fast timers gain 321 ms at p99, and the second copy 46 ms more. Both are cheap for the relay, which answers copies from its
  reply cache.
- Hedging gains nothing against loss. It matters only for dead entries, and each needless hedge costs a whole handshake. 100 ms
  would nearly meet the goal with a dead entry, but adds 28% to a join storm. We chose 160 ms and accept 793 ms in that case.

## Other decisions
- Hedged attempts share one ClientHello, so a hedge costs the phone no key generation. Only the first server flight is verified.
- TCP starts at 320 ms, to an address that UDP has already tried. A link that returns from an outage can let TCP win by chance,
  so a viewer on TCP probes UDP and moves back.
- For the same reason, another region's answer counts only after the home region has had 400 ms more.

## What failed
`GOOS=android go build ./client` passed, but a program that imported the package did not link: pion/stun imports wlynxg/anet,
whose `go:linkname` the linker rejects unless it gets `-checklinkname=0`. Rather than make every app pass that flag, `wire` frames its four
STUN attributes itself. A test compares its bytes with pion's, and `make test` links an example for Android.
