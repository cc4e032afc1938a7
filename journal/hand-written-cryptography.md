# Hand-written cryptography

## Problem
Four primitives were our own code: HMAC and HKDF on stack buffers, AES counter mode, AES-GCM in assembly, and two keyed hashes. Only the
assembly had a gain that was measured by itself. Its tests also passed, without a skip, on a processor that never executed it.

## Measurements
Three alternating runs on an otherwise idle AMD EPYC virtual machine, `-cpu 1`. The two changes share no benchmark.

| | Hand-written | Standard library |
|---|---|---|
| Server's certificate handshake, µs | 123, 163, 126 (74 allocations) | 141, 139, 145 (352) |
| Server's PSK handshake, µs | 86, 109, 88 (19) | 107, 108, 126 (335) |
| `BenchmarkJoin`, µs | 283, 264, 255 | 359, 320, 412 |
| `BenchmarkResume`, µs | 139, 128, 122 | 150, 192, 170 |
| One AES-CM packet with its tag, ns | 1,981, 2,235, 1,967 (0) | 1,338, 1,378, 1,730 (2, of 528 bytes) |

## Decisions
- **HMAC and HKDF: the standard library.** It costs about 20 µs per handshake in isolation, and 40 to 95 µs in the relay's benchmarks, whose
  process also collects the client's garbage. A join costs a real relay about 610 µs ([join-cost](join-cost.md)), so 5,000 joins/s need 0.1 to
  0.5 more cores in a whole region. It may matter in a [crash herd](crash-herd.md), but every session's keys depend on this code.
- **Counter mode: the standard library.** We had assumed that avoiding `cipher.NewCTR`'s allocation was a gain. It was a loss of a third: the
  library pipelines eight blocks. Only WebRTC clients without GCM use this profile, and the test for zero allocations now covers GCM alone.
- **The AES-GCM assembly stays**, at 2.5 times the library's speed ([vector-aes-gcm](vector-aes-gcm.md)). The machine above lacked its
  instructions, which shows how easily a test run misses it. There the comparison now reports a skip, and another test fails if the
  assembly's hash differs from the last verified one.
- **A ticket's secret stays `SHA-256(key || nonce)`.** It is part of ticket version 1, and its input has a fixed length.

Fixed vectors from OpenSSL's `TLS13-KDF` now pin the key schedule, beside the handshakes with pion and NSS.

## HMAC without allocation, again
Garbage collection later turned out to be a fifth of a resume's cost in a herd, and `crypto/hmac`'s set-up alone took 3.2% of the load generator's samples in showtime, and 5.8%
in join-storm. So `crypto/mac` now computes one-shot HMACs over the library's hashes, in 25 lines, and the key schedule expands with it. A test compares it with
`crypto/hmac` for every message size up to 1,500 bytes, and the vectors above still pin the schedule.

## Batched X25519 and signatures
`crypto/x25519batch` has a Montgomery ladder for AVX-512 IFMA and one for AVX2, and `crypto/p256sign` composes RFC 6979 from the standard library's exported curve and integer code.
[join-cost](join-cost.md#each-change) has their gains. Only servers use them. Tests compare the ladders with `crypto/ecdh` on random, low-order and non-canonical points, and their arithmetic with `math/big`
at the bounds of the limbs. The assembly's hash is pinned, as for AES-GCM. The signatures must equal those of `crypto/ecdsa`, also where the first nonce is rejected.
