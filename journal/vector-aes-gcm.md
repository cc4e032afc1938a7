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

## One pass
That version made two passes, counter mode and then GHASH. One routine now hashes each 256 bytes from registers while it encrypts the
next, reduces the lengths together with the last blocks, and writes the tag. It needs one more power of H, 16 bytes per key.

`go test ./internal/crypto/aesgcm -run '^$' -bench Seal -benchtime 150000x`, 101 alternating runs on a busy machine. Each cell is the
median ns per packet, with the 10th and 90th percentiles.

| | One key | 6,000 keys | Kept |
|---|---|---|---|
| Two passes | 203 (172–218) | 231 (192–262) | |
| One pass | 166 (113–182) | 202 (133–231) | Yes |
| The same with the multiplications placed between the AES rounds | 166 (140–176) | 199 (167–229) | No: out-of-order execution already overlaps them |

In three alternating profiles of `cost.toml` at `viewers500`, sealing took 6.2, 11.7 and 9.4% of the relay's time with two passes, and 6.4,
7.5 and 6.3% with one. Each share is only 30 to 60 samples, so the benchmark's 30 to 40 ns, about 1% of a packet's cost, is the better estimate.

## Safety
No branch or address depends on secrets. A test compares it with the standard library at every size up to 4,400 bytes, in place and
not, a fuzzer does the same, and SRTP is tested against pion. Processors without VAES, and the `purego` tag, use the standard library.

forwarding.md has the gain in viewers per core.

## Without AVX-512
On an AMD EPYC of family 25 (Zen 3), the standard library took 25% of a full relay's time with `--gro`. That processor has VAES in 256-bit
registers. A second routine uses them for whole groups of 128 bytes. AVX2 has no byte masks, so Go code handled the rest at first; it has [since moved into that routine](cost-floor.md#the-last-changes).

| | Standard library | 256-bit VAES |
|---|---|---|
| ns per packet, three runs | 363, 363, 370 | 274, 274, 274 |
| Viewers per core in `steady --gro`, one run each, side by side | 2,127 | 2,405 |

The benchmark explains only half of that gain. The same comparison at every size covers this routine, also on a processor with AVX-512.
