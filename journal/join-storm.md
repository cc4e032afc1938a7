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
