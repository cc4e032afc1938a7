# One wake grid, and as few threads as the load needs

## Problem
In `marketplace.toml` a relay has about 100 viewers, and 0.2.0 served 265 to 316 per core, against 1,400 on a full relay. Five relays and
their origins woke threads 21,000 times a second.

## Method
Four runs at `cores8` share a 32-vCPU AMD EPYC virtual machine, each on 8 vCPUs and with the same generator. Variants rotate between
those sets. The machine is a Zen 3 wherever we checked, so it has no AVX-512. Compare only figures in one row. "Short" is the first 30 s
of `marketplace.toml`, without its fault, and "WHEP" is `steady.toml` with 500 WHEP viewers. Steal time was under 1% unless it is given.

## The cause that we had missed
0.2.0 kept each socket in a nested epoll instance with `EPOLLONESHOT`, to be woken once per interval ([forwarding](forwarding.md)). The
kernel disarms such an entry only when `epoll_wait` on that instance returns it, and nothing called that. So every datagram still woke the
runtime's polling thread, which found no waiter and slept again. A busy socket is now removed from the instance.

## Design
- Busy sockets, the link to the parents included, are read at multiples of 16 ms from one origin. Timers run then too. A socket
  that would fill a third of its buffer in that time halves its interval.
- STUN and DTLS go to a second socket of the shard, which wakes it at once, or every 2 ms when busy. A join never waits for the grid.
- A sender asks for a wake-up off the grid only during its first keyframe, or if one burst per 16 ms is less than twice the show's rate.
  That replaces the rule of [wake-interval](wake-interval.md), under which one join kept a whole shard at 2 ms for a second.
- Hosts and relay links use the kernel's receive times, so their rate control does not see the grid.
- `GOMAXPROCS` is 1 or 2 while the mean load needs no more. A shard that has worked for 20 ms since its wake-up time restores all
  processors for 300 ms. That time includes throttling and steal, which CPU time does not.
- With one processor, the threads get 2 ms of timer slack, which calms the runtime's monitor thread.

## Each change alone
The whole of `marketplace.toml`, in three rounds. The new build has the other changes of this release too. Some of its relays may have
had only one shard (see the defects below), which is worth up to 4%. Short runs without that defect gave 1.97, 1.99 and 2.03 times 0.2.0.

| Build | Viewers per core | The full build in the same round | Thread wake-ups/s |
|---|---|---|---|
| 0.2.0 | 293, 297, 301 | 618, 628, 630 | 22,500 to 22,700 |
| The full build | | | 2,500 |
| Without scaled `GOMAXPROCS` and slack | 427 | 618 | 10,200 |
| Busy sockets stay in the epoll instance | 502 | 618 | 6,000 |
| Without slack | 583 | 628 | 4,300 |
| A grid of 4 ms | 550 | 628 | 3,800 |
| A grid of 32 ms: not kept, for 18 ms more delay | 643 | 630 | 2,700 |
| Without the second socket: not kept, for 4 ms more to the median first frame | 638 | 630 | 2,200 |

All runs of 0.2.0 and of the full build passed, with a first frame p99 of 444 to 451 ms. The runs with 502 and 550 each failed a limit on
impaired seconds, and we did not keep their records.

| Viewers per core | 0.2.0 | New |
|---|---|---|
| `steady --gro` | 1,901, 1,943, 1,710 | 2,405, 2,333, 2,064 |
| WHEP | 858, 932 | 1,044, 1,144 |
| WHEP behind buffers of 6 to 16 kB | 715 | 843 |

In this table, only the first figure of the first two rows is free of the shard defect.

| Viewers per core, in earlier rounds | Scenario | Without | With |
|---|---|---|---|
| `GOMAXPROCS` and slack | Short, 8% steal | 305 (0.2.0: 265) | 443 |
| 16 ms instead of 8 | The same | 444 | 443 |
| UDP_GRO on the link socket | Short | 593 | 621 |
| A session moves to the shard that receives its datagrams | Short | 592 | 617 |
| | WHEP | 951 | 983 |
| Processors at 60% load instead of 40%, and held for 300 ms instead of 2 s | WHEP | 956 | 1,044 |
| | `showtime` | 529 | 531 |
| [AES-GCM with 256-bit VAES](vector-aes-gcm.md) | `steady --gro` | 2,127 | 2,405 |
| | Short, 9% steal | 544 | 547 |

## What it costs
| | 0.2.0 | New |
|---|---|---|
| Short: first frame p99, ms | 425, 449, 430, 445 | 428, 425, 408, 426 |
| Short: live delay p50, ms | 901, 901, 903, 903 | 915, 925, 925, 922 |
| `showtime`: first frame p50 and p99, ms | 112, 458 | 113, 458 |
| `join-storm`: admitted, and their first frame p99. Generator lag made both runs invalid | 99.9%, 843 | 99.4%, 855 |
| First 30 s of `cellular`: impaired seconds, freeze, viewers per core | 1.46%, 0.56%, 638 | 1.57%, 0.50%, 1,015 |
| 500 viewers behind buffers of 6 to 16 kB: impaired seconds, freeze | 0.05%, 0 | 0.03%, 0 |
| WHEP: freeze, % | 0.44, 0.42, 0.44 | 0.46, 0.44, 0.45 |

So a show is about 20 ms later after two or three hops. Three of the first six short runs with precise timers had a first frame p99 near
500 ms. That build's link socket waited for the grid after a full batch. Since that fix, the worst was 471 ms.

In `crash-herd` at `cores32`, recovery p99 was 1,177 ms with scaled processors, 1,240 with all of them, and 2,162 for 0.2.0. The first two
builds also had cheaper resumes and a changed pacer.

## Defects that we introduced
- **One shard.** The shard count came from `GOMAXPROCS`, which the scaling had already lowered if a relay started slowly. With that build,
  `join-storm` at `cores32` admitted 28% of joins, against 100% without scaling, and a herd was `partial`. The count now uses the
  initial value. Those two runs were not repeated for this entry.
- **A session moved back and forth.** The kernel steers every STUN request by its transaction ID, so each consent check took its session to
  a random shard. A review found it. The figures above include that cost.

## The gateway
At 1,250 passes a second, 11% of the gateway's samples were in the runtime's monitor thread, and 22% in the scheduler. The token's
signature took 18%, its JSON 6%, TLS and TCP 13%, and garbage collection 5%. So it got the same scaling. It has no loop that sees its
lag, and reads its CPU time every 20 ms while requests arrive.

| `showtime` | ms of CPU time per pass |
|---|---|
| 0.2.0, and the new build without scaling | 0.52, 0.56; 0.57 |
| Processors at 40% load | 0.43, 0.41 |
| At 60% (kept) | 0.34 |

The signature alone is about 0.1 ms, and the kernel's TCP path 0.05.

## Not chosen
[`experiments/wakeups`](../experiments/wakeups/README.md) builds each variant.

| Option | Result |
|---|---|
| No wake-ups off the grid | First frame p99 of 1,300 ms, and four times the impaired seconds, for at most a tenth more viewers |
| Precise timers for 100 ms after a join instead of 400 | 614 viewers per core against 617 |
| Processors at 75% load, restored after 40 ms | 559 against 547, but the herd's p99 was 1,370 ms, and WHEP's median delay a frame longer |
| 500 µs of slack with several processors | 2,066 against 2,138 in `steady --gro` |
| Fewer active shards | One shard gave 648 against 621. That bounds the gain. A viewer's connection ID selects its shard, so a varying count would have to move sessions. |
| Scaling up to any number of processors | It saved 4% in the herd. In one run with 7% steal, a relay with 5,200 viewers fell silent for over 150 ms. The generator stalled too, so the cause is open, but a change of `GOMAXPROCS` waits for a garbage collection and stops the world. |
| Executing the binary again to inherit the slack | The prototype did. `syscall.AllThreadsSyscall` reaches the monitor thread too. |

The prototype had one 8 ms grid for everything, joins included. It served 504 to 566 viewers per core where 0.2.0 served 287 to 340, and
its herd's p99 was 2,414 and 2,422 ms.

## The roofline
A `perf` profile of the short scenario's relays at 618 viewers per core, without the origins and before the faster AES-GCM:

| Share | Work |
|---|---|
| 31% | `sendmmsg`, of which more than half is loopback's segmentation and delivery |
| 11% | Encryption, and decryption of the links |
| 3% | `recvmmsg` |
| 11% | The scheduler, the monitor thread and arming the waits |
| 8% | Assembling and caching the frames of each show |
| 4% | Cutting them into chunks |
| 5% | Feedback and requests |
| 27% | Frame selection, pacing, gossip, garbage collection and the rest, with no function above 2% |

The first three rows alone would allow about 1,400 viewers per core. Without any wake-up, the relay would reach 700. The remaining
distance is work per show and per viewer on cold caches.

In `steady --gro` at 2,000 viewers per core, sending took 39%, encryption 25% and the scheduler 6%. So wake-ups could not give the 1.4
times that we aimed for there. More needs fewer sends.

## Wrong guesses
- We expected the grid to be the main gain. With all processors it gave only 15%: each wake-up still woke several threads.
- 16 ms first gained nothing over 8. A limit of 64 datagrams per wake-up, derived from Linux's smallest buffer, probably halved the link
  socket's interval. The limit now follows the socket's real buffer.
- Holding all processors for 2 s after a lag looked safe. With a keyframe every 2 s, a relay with 500 viewers never gave them back.
