# Our own DTLS 1.3 for the SDK path

## Problem
The goals are 2,000 full handshakes and 3,000 resumes a second per relay core, everything included: 500 and 333 µs. Token
verification, STUN, SRTP setup and the first sends come out of that too. pion/dtls v4's `DetachedConn` uses more than the whole
budget, and has goroutines and timers per connection, which do not fit a shard that owns its sessions.

## Options
`go test ./internal/crypto/dtls13 -run '^$' -bench . -benchtime 300x -count 3` times the server from the ClientHello to the ACK,
with the SRTP export. Times are the range of 3 runs on a busy 8-core AMD EPYC virtual machine, so trust only the ratios.

| | µs | Allocations | KB allocated |
|---|---|---|---|
| pion v4.0.5, certificate | 962-1,033 | 1,221 | 96.7 |
| dtls13, certificate | 150-176 | 74 | 11.5 |
| pion v4.0.5, PSK | 627-924 | 1,212 | 84.1 |
| dtls13, PSK | 116-130 | 19 | 6.6 |

We chose dtls13 for the SDK and child relays. Browsers and encoders need DTLS 1.2, fragments and client certificates, and stay
on pion.

These choices were made together, and none was measured alone:
- One profile and one datagram per flight, so there is no reassembly and no timer.
- circl's X25519, which has assembly and a fixed-base key generation.
- HMAC and HKDF on stack buffers. A handshake uses about 30 HMAC keys once each, and `crypto/hmac` allocates for each key.
- A `Conn` keeps raw traffic keys and expands them per record. That trades allocation on a few records a minute for about 2.5 KB
  per viewer.
- Deterministic ECDSA (RFC 6979). The signed transcript has the server's random, so no input repeats.

Not tried: a PSK without a key exchange, and reusing the server's share. Both give up forward secrecy, and the budget does not
need them.

## Checks
Both handshakes complete against pion in both roles and against an NSS 3.118 client, with equal exporters. Tests damage every byte
of each flight. One fuzzer plays a server that can encrypt but lacks the certificate's key, to reach the parsers behind the
encryption.

## What failed
- NSS's `SSL_SetSRTPCiphers` rejects the GCM profile. The test client writes `use_srtp` through an extension hook, so NSS checks
  the handshake, records and exporter, but not that negotiation.
- The test then failed with "must offer DTLS 1.3". Debian's NSS 3.87 was first on PATH, and offers only draft version 0x7f2b.
  The test now checks the version.
