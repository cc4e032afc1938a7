# The CPU cost of a show

## Problem
At scale `shows1000` of `scenarios/cost.toml`, a 2 Mbit/s show costs about 5 ms of CPU time a second at its origin, and 4 ms at a relay that
pulls it. The origin's profile had 13% in `mallocgc`, of which 10% was `growslice` in `frameAssembler`, and 5% in forwarding host datagrams to
another shard. The pulling relay had 32% in scheduler wake-ups, with one goroutine and socket per upstream.

## Allocations per video frame
`go test ./internal/transport/udpio ./internal/webrtc/rtpmedia -run '^$' -bench 'DeliverFrame|IngestFrame'`, three alternating runs on three cores of a busy
AMD EPYC virtual machine:

| Step | Allocations | Bytes | µs |
|---|---|---|---|
| 7 packets to another shard, cloned | 7 | 8,960 | 6.3, 7.3, 4.9 |
| The same, in pooled buffers (kept) | 0 | 0 | 1.9, 2.2, 1.8 |
| Assembly and feedback, 1,000 hosts (unchanged) | 10 | 9,990 | 11.0, 10.2, 11.2 |

A `Conn` returns the buffers to the pool at its next read, which is when socket buffers are reused too. That adds no delay. ICE-TCP uses the same pool.

## In a running origin
Scale `shows100` with 250 viewers and an 8 s warm-up, three alternating runs on the same cores:

| | Cloned | Pooled |
|---|---|---|
| Allocated in the run, GB | 1.74, 1.80, 1.76 | 1.37, 1.37, 1.36 |
| `mallocgc`, % of CPU time | 9.9, 10.4, 10.4 | 7.0, 7.2, 9.1 |
| `forwardDatagram`, % | 3.0, 4.3, 4.0 | 1.5, 2.5, 2.5 |
| CPU time in 12 s, s | 4.05, 5.58, 5.99 | 5.28, 4.03, 5.29 |

The profile suggests a gain of about 2%, which is below the noise of the total. `shows1000` was not repeated.

## A wrong guess
`growslice` looked like a buffer that regrows for each frame. The assembler already reuses its buffer. The call is `bytes.Clone`, which makes the
one copy that the cache retains. Recycling it would need reference counts on frames, which the cache and all shards share.

## What remains
None of these was built.

| Cost | Share in those runs | What would remove it |
|---|---|---|
| pion's transport-cc and RTCP encoders: 8 of the 10 allocations | 2–5% of the origin | An encoder of our own, tested against a browser's rate control |
| `GetChunks` copies each frame once more | 3–6% of either relay | Chunks that refer to the frame's data |
| The origin's scheduler | 14–25% | In part, a host's session on the shard that receives its packets |
| The pulling relay's scheduler | 7–16% | Upstreams that share a socket and a goroutine. A minimum wake interval is simpler, but adds latency at each hop. |
| Send and receive system calls | 24–33% of the origin | |

Upstreams have since moved to one socket and goroutine: see [relay-links.md](relay-links.md).
