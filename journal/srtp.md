# SRTP: our own sender and receiver

## Problem
A relay encrypts one shared payload once per viewer, and no two packets may share a key and an index. pion/srtp takes a whole
RTP packet whose sequence number the caller chose. That costs a copy per viewer, and leaves index uniqueness to every caller.

## Options
`go test -run '^$' -bench . -benchtime 200ms -count 3 ./internal/crypto/srtp`, on an 8-core AMD EPYC VM that ran other
work. Ranges are over the three runs.

| | pion/srtp v3.1.3 | ours |
|---|---|---|
| AES-GCM, 1,188-byte payload | 807 to 1,053 ns | 747 to 801 ns |
| AES-CM with HMAC-SHA1-80 | 3,397 to 3,573 ns | 2,827 to 3,738 ns |
| Allocations per packet | 0 | 0 |
| Construction and first packet | 5.5 to 5.7 µs, 5,472 bytes, 24 allocations | 2.3 to 2.4 µs, 2,128 bytes, 8 allocations |

## Decision
Ours, but not for the expected reason. The guess was that the copy and header parsing cost a good part of a packet. They cost
under 10%, and for AES-CM the difference is within the noise: the cipher dominates, and both use the standard library's.
The gains are elsewhere:

- `Sender` assigns every index, so no caller can repeat one.
- Session ciphers are derived on first use. An SDK connection sends only RTP and receives only RTCP, so it builds two key
  schedules and not four. The construction row shows this gain.

## Details
- `cipher.NewCTR` allocates per IV, so AES-CM encrypts counter blocks one at a time. That gives up pipelining, on a profile that
  only peers without GCM use.
- The replay window holds 960 packets, so that a host without RTX can retransmit about a second late.
- One SRTCP counter serves all SSRCs of a key. Gaps are legal, and the limit of 2^31 is per key.

pion remains the reference in tests: both directions, both profiles, across rollover, and in the fuzzer.
