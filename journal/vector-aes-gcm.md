# AES-GCM with VAES

## Problem
Sealing took 8.3% of a relay's CPU time in `showtime`, and opening 8.9% of the generator's. The standard library encrypts one block per
instruction, and the processor (AMD EPYC, family 26) can do four.

## Options
| | ns per 1,200-byte packet, three runs |
|---|---|
| Standard library | 378, 405, 422 |
| One buffer, 16 blocks per iteration in 512-bit registers | 144, 149, 173 |

A multi-buffer version, with one viewer per lane, was not built. A packet has 75 blocks, which fills the lanes without gathering four
key schedules, and what remains of encryption is a tenth of a relay's time.

The code makes two passes, counter mode and then GHASH, so that each routine is short enough to review. Interleaving them might save
another 30 ns, under 1% of a packet's cost.

## Safety
No branch or address depends on secrets. A test compares it with the standard library at every size up to 4,400 bytes, in place and
not, a fuzzer does the same, and SRTP is tested against pion. Other processors, and the `purego` tag, use the standard library.

forwarding.md has the gain in viewers per core.
