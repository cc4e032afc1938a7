# Viewers per core

## Problem
The baseline served about 815 viewers per core in `steady`, against a roofline near 2,000.

## Each change alone
`steady` at `cores8`. Variants ran at the same time on 8 vCPUs each of one machine, so compare only within a row.

| Change | Without | With | Kept |
|---|---|---|---|
| UDP GSO (separate runs on one machine) | 487 | 935, 957 | Yes |
| AES-GCM with VAES | 853, 876 | 935, 957 | Yes |
| Two frames per send (without it, generator lag made both runs invalid) | 875, 904 | 935, 957 | Yes |
| Profile-guided build | 935, 957 | 946, 962 | No: 1%, for a rebuild of the standard library |
| A wake-up at most every 1, 2 or 4 ms, in blocking `nanosleep` and `ppoll` | 903 | 846, 914, 964 | No: `experiments/threadpoller` |
| A wake-up at most every 2 ms, through a one-shot epoll instance | 939, 934 | 1,077, 1,048 | Yes |
| The same with a raw `nanosleep`, at 2 ms and at 3 ms | 1,077, 1,048 | 1,099, 1,073; 1,126, 1,118 | No: it keeps a processor from other goroutines |
| One shard per 500 viewers instead of one per core, at 1,500 viewers and at 500 | 953; 611 | 1,019; 792 | As one per 250: see crash-herd.md |

Moderation, VAES and the other changes up to then moved first frame p50 from 176 to 177 ms, and live delay p95 by 3 ms.

## Wrong guesses
- Blocking system calls looked like the cheapest wait, and the CPU profile agreed. `top -H` did not: the runtime's monitor thread,
  which profiles omit, took a tenth of a core to reclaim processors from those calls.
- The shard rule was in the relay for most of these runs and had no effect, because the configuration filled in its own default first.

## The remaining distance
A profile of 1,500 viewers, at 4.2 µs per packet where the roofline has 2.4 to 2.9:

| Share | Work |
|---|---|
| 61% | `sendmmsg` at 9.6 packets per send, which on loopback includes segmentation and delivery |
| 10% | Encryption |
| 12% | Receiving and handling about 7 reports per viewer-second, and waiting |
| 17% | Frame selection, pacing, packet records and timers |

The send alone costs as much per packet as the roofline's whole budget. A viewer also gets about 235 packets a second and not 208,
because of equal-sized chunks, repairs and parity. With no other work, the relay would reach about 80% of that roofline.

Not tried: io_uring and AF_XDP. A `sendmmsg` call already carries up to 64 sends, so the time is in the network stack and not in
entering the kernel, and io_uring uses the same stack. AF_XDP avoids it, but needs a real network card to be measured.
