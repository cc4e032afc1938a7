# Session records

## Problem

In 0.2.0, a viewer with 19 freezes left only an increase of two counters, and a browser left nothing. A relay can end 5,000 sessions
a second, so a record must cost a few microseconds, and a slow reader of the log must not stop a shard.

## Decisions

Only the chosen designs were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| The stalls since the last report, when the relay ends the session | The viewer sends a last report, and the record waits 3 s for it. | A report after each stall adds requests exactly when a relay is overloaded, and misses a stall that lasts to the end. |
| The stalls before a relay's crash | The next connection reports all that no relay has acknowledged. A lost acknowledgement can count one interval twice. | In 0.2.0 each connection began at zero, which lost the freeze that the crash itself caused. |
| A slow reader | All of a node's logs go through one buffer of 4 MiB, which drops lines when it is full. A crash can lose the last 5 ms of records; [other lines are flushed](review.md#log-lines-at-a-crash). | With a queue for the records alone, its goroutine blocks while it holds the `slog` handler's mutex. A shard that logs a host's event then waits too. |
| The history | One queue for sessions that stalled or lasted 30 s, and one for the others. Both full take about 14 MB. | A single queue of 32,768 lasts 6.5 s in a surge. |
| A browser's channel | HTTP through the gateway, every 8 to 10 s. The last report is in the DELETE, so a brief session adds no request. | A data channel needs SCTP state for each session. |
| A browser's stalls | Gaps in `framesDecoded`, from the statistics that the player already polls. | `totalFreezesDuration` misses the freeze between two connections. `requestVideoFrameCallback` stops in a hidden page. |
| The subject | Its hash. | Passes and tickets carry only the hash, so a relay often never sees the claim. |

## Cost

`BenchmarkEndedSession`, three runs on one thread of a shared AMD EPYC with a load average of 23 on 8 cores, so these are upper bounds.
The output was discarded. A real node makes at most 200 writes a second.

| Log | Time per session |
|---|---|
| Off: one allocation of 384 bytes, the queue and the history | 0.53 to 0.55 µs |
| Text | 4.5 to 5.1 µs |
| JSON | 2.7 to 4.3 µs |

A shard pays only for the allocation and the queue. The gateway's cost of the browsers' reports was not measured.
