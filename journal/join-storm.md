# Overload by joins

## Problem
`join-storm.toml` passed from the first run, but it never exceeds the region's capacity on this hardware. `join-rate.toml` does: one
relay on one core, 100 viewers who stay, and joiners who leave at their first frame. A join costs about 0.65 ms: 0.22 ms of handshake and
token, and the rest for some 100 packets of keyframe, parity and following frames. Capacity is about 1,400 joins/s.

## Steps
First frames per second, from second 5 to 15. Each cell is one run.

| Offered joins/s | 1,500 | 2,000 | 3,000 |
|---|---|---|---|
| A queue limit of 80 ms and a retry-after of 0.5 to 1.5 s | about 1,400 | about 720; 6.3% unanswered; viewers froze 7.6% | The generator ran out of descriptors |
| No TCP race once UDP has answered; a retry-after that grows with refusals per handshake, up to 6 times | 1,425 | 1,342 | 774 |
| Empty the socket before handshakes; a queue limit of 20 ms in a lasting overload (a noisier host) | 1,396 | 1,214 | 1,025 |
| The retry-after grows with the square of that ratio, up to 10 times (another, quieter host) | 1,489 | 1,519 | 1,646 |

## Causes
- **Our own fallback was the storm.** A queue of 160 ms plus a long round trip looked like blocked UDP, so the SDK dialed TCP. Each
  connection costs goroutines and system calls outside the shard's priorities. That lengthened the queue, and more viewers dialed.
  The relay's memory, 296 MiB against 51, gave it away.
- **Admission saw only its own queue.** The shard read 64 datagrams per step, and the rest waited in the socket.
- **Refusals are cheap, not free.** One takes 5 µs in the shard, and more in the kernel. The refused crowd grows for as long as the
  overload lasts, so at a fixed retry-after its retries grow too.

The wrong guess was that refusing before any public-key work is enough.

## Cost
A viewer who is refused in a deep overload waited up to 15 s, even if the overload ended sooner. The [fleet simulation](fleet-simulation.md#margins) later cut that to 6.5 s.
A relay that has alternates redirects first, so this applies only when the whole region is short of CPU time.

## 10,000 joins a second on 32 cores

### Problem
`join-storm` at `cores32` was invalid in one run of three, with a generator lag p99 of 13 to 32 ms against a limit of 20. The join rate of one core also fell
as more joins were offered. All figures are from 32-vCPU AMD EPYC machines, so compare only within one table.

### Profile
`perf record -a` of 89a4d2d in seconds 12 to 17. The relays have 12 cores, and everything else shares 20.

| | Cores | Largest shares |
|---|---|---|
| Generator | 14.5 | `recvmmsg` 15%, `sendmmsg` 12%, the SDK's handshake 12%, prefetching and its lists 8%, the request for a pass 6%, allocation 5% |
| Gateway | 3.4 | Ed25519 27%, system calls 18%, allocation 11%, marking 5% |
| Relays | 10.7 | `sendmmsg` 34%, the handshake 16%, verifying tokens 11% |

- The generator never collected garbage, and its cores were 11% idle while lag was 34 to 60 ms. So the cause was the placement of threads more than the total load.
- The gateway collected a heap of 6 MB 25 times a second, with pauses of up to 14 ms.
- A tap made 2.1 attempts, each with 2 copies and 5 padding datagrams. The generator allocated about 75 kB per tap.
- 53% of the passes got `no_room`, so the relay verified the token's signature again. 7% of the handshakes led to no join.
- At 4,000 offered to one core, 70% of the queued joins became overdue. They got the shortest retry-after and did not count as overload. The rate fell from 1,300 to 500 a second.

### Changes
| Where | Change |
|---|---|
| Generator | Each worker is pinned to a core. A join uses the lookahead once it has its pass, and keeps 1 ms ticks on its uplink. Capture state is listed once per burst. |
| SDK | No padding after a refusal, and no feedback after a Leave |
| Relay | An overloaded queue holds 20 ms of joins at the recent rate, and overdue joins count as overload. Copies of a refused join get the same answer, or none in a lasting overload. A pass stands for the signature without early media too. A Leave's copy gets no answer. |
| Relay and gateway | The heap goal covers half a second of allocations. |

### Each change in the storm
12 s of the scenario with 1,400 initial viewers, 10 s of them at 10,000 joins a second. Each row is one run, with under 2% steal time.
The first seven rows precede the cache of refusals.

| Build | Lag p99, ms | Cores: relays / gateway / generator | First frame p50 / p99, ms |
|---|---|---|---|
| All changes reverted | 21.25 | 8.93 / 3.10 / 13.80 | 332 / 1,256 |
| All but pinning | 14.25 | 8.02 / 2.93 / 12.78 | 268 / 1,114 |
| The same, with joins in real time | 17.75 | 7.65 / 2.87 / 12.96 | 271 / 1,110 |
| The same, with the old heap goal | 12.25 | 7.84 / 3.37 / 12.34 | 273 / 1,114 |
| **With pinning** | 4.0 | 7.49 / 2.56 / 12.27 | 274 / 1,112 |
| Not kept: no pinning, the gateway under `SCHED_IDLE` | 2.75 | 7.73 / 1.22 / 12.05 | 371 / 1,006 |
| Not kept: both | 2.75 | 7.47 / 2.40 / 12.66 | 278 / 1,103 |
| Another machine: with pinning | 3.25 | 7.47 / 2.68 / 12.15 | 263 / 1,089 |
| There, **with the cache of refusals** | 3.5 | 7.21 / 2.65 / 12.01 | 259 / 1,080 |

Pinning is most of the gain. The heap goal saves the gateway 13% and costs it 55 MiB. The cache cut the handshakes without a join from 7.5% to 5.6%, because
a second copy had been admitted while its viewer followed the first one's redirect. The capture lists (2.4% of the generator's samples), the signature, the Leave and the padding were not timed by themselves here.

Pinning also replaces `SCHED_IDLE` for relays that share the generator's cores:

| One run each, or two | Steal, % | Lag p99, ms | Result |
|---|---|---|---|
| showtime's first 30 s, 89a4d2d | 7.1 | 153 | Invalid |
| With these changes, `SCHED_IDLE` | 4.1 | 3.25 | First frame p99 6,757 ms |
| **Pinned, niceness 10** | 4.8 | 3.5 | 462 ms |
| crash-herd's first 21 s, `SCHED_IDLE` | 0.2, 0.1 | 4.0, 4.0 | 32 and 29% noticed |
| **Pinned, niceness 10** | 0.2, 0.1 | 4.75, 5.25 | 37 and 29% noticed |

An earlier attempt at this table had 7 to 38% steal time, and all six runs failed or were invalid. That included pinning together with `SCHED_IDLE`.

### Result
f4a8b8f at `cores32`, without flags. The join-storm runs alternated with 0.2.0, which was invalid twice and once ran out of file descriptors.

| Scenario | Seed | Steal, % | Status | Lag p99, ms | First frame p50 / p99, ms |
|---|---|---|---|---|---|
| join-storm | 101 | 14.9 | pass | 11.25 | 229 / 3,022 |
| | 102 | 3.4 | pass | 4.25 | 256 / 1,091 |
| | 103 | 3.2 | pass | 3.25 | 214 / 894 |
| showtime, the same machine | 101 | 10.2 | **fail** | 4.75 | 116 / 7,389 |
| | 102 | 33.9 | **invalid** | 296 | 834 / never |
| | 103 | 7.7 | pass | 3.75 | 117 / 468 |
| showtime, a quiet machine | 101 | 1.8 | pass | 4.0 | 113 / 468 |
| | 102 | 0.8 | pass | 3.5 | 111 / 454 |
| | 103 | 0.1 | pass | 3.5 | 110 / 452 |

The second showtime series is the one to compare with the earlier 460 to 473 ms, which had at most 1.2% steal time. The lookahead may explain the few milliseconds.
The generator used 9.5 to 10.3 cores instead of 10.8 to 11.1. The failure at 10% steal time had 110,000 refusals, and was not traced.

### The join rate of one core
`join-rate.toml` with a warm-up of 2 s, two runs side by side on 16 vCPUs each, seeds 101 to 103.

| Offered | 1,500 | 2,000 | 3,000 | 4,000 |
|---|---|---|---|---|
| 0.2.0 | | 1,195; 1,221; 1,355 | | |
| f4a8b8f | 1,496; 1,499; 1,496 | 1,881; 1,638; 1,813 | 1,844; 1,829; 1,774 | 1,671; 1,659; 1,549 |
| Without the cache of refusals | | | | 1,636; 1,489; 1,495 |

That is 1.5 times 0.2.0, so **twice is missed**. The collapse is gone, but **the rate still falls by 9%** at 4,000. Each refused first attempt is 7 datagrams to
receive, and a retry-after of at most 6.5 s brings its viewer back. A third of the core is `sendmmsg`, and a fifth the handshake.

An earlier series at 4,000, four runs side by side, gave 1,123 with all changes reverted, 1,228 with the old queue, 1,282 with padding in every attempt, and 1,330 and 1,587 with all changes.
With the old heap goal it gave 1,862, so the noise in that series is as large as the gains.

### A resume in a herd
One profile of the 1.5 s after the kill, at 7% steal time: accepting, finishing and confirming resumes took 0.48 ms for each of 6,000 viewers, and probes 0.06 ms more.
X25519 was 0.12 ms of that. **The goal of 0.3 ms is missed.** The share who notice is within its earlier range.

### Options not taken
`experiments/joins` has the first three.

| Option | Why not |
|---|---|
| The gateway under `SCHED_IDLE` | Without pinning it got under half its CPU time, and the median first frame rose by the pass's timeout. That makes the test lighter. |
| No early media in a lasting overload | 1,761 joins a second against 1,756, and each admitted first frame 64 ms later |
| Repeat the reply for a copy that directly follows its request | Built, and not timed under load. A phone's uplink spaces the copies by about 1 ms, so other viewers' datagrams come between them. |
| X25519 key generation through an Edwards base-point table | 21 to 22 µs against 18 to 23. Without assembly it takes 25 µs against 36, which may matter on phones. |
| Count only recent unfinished joins against the free slots | Not built. 17,000 to 24,000 passes of a run still get `no_room`, and take two round trips. |

### Wrong guesses
- We had rejected pinning because it saved no CPU time on 8 cores. Lag was the figure to look at, on 32.
- The lookahead was expected to save a tenth of the generator's time. It saved 1%, which is within the noise.
