# Splitting the relay package

## Problem
One package held the event loop, both protocols, hosts and three admission checks. States were encoded: `epoch > 0` was a resume, a budget of
`MaxInt` a validated path, and a nil audience a silent viewer. The three checks had drifted apart: a join's Hello ignored a drain, and so did a silent WHEP viewer's return.

## Decision
`shard` knows a protocol only as a `Handler` per shard and a `Peer` per session. A peer embeds its `shard.Session`, as before, so a viewer stays
one allocation and one prefetch region. `admission.Controller.Admit` decides for viewers, hosts and child relays. The handshake queue is in `admission`
too, but each protocol says whether its own queue is full, because native handshakes run on the shard and WebRTC's in a worker pool.

## Cost
`steady.toml` at `cores8`, three copies side by side on 8 of 32 cores each, in alternating rounds. Each figure is a round's mean viewers per core.

| Candidate | Before the split | Candidate |
|---|---|---|
| The split | 1,248, 1,064, 1,060 | 1,234, 1,050, 1,040 |
| With the fix below; 10 s runs on another machine | 1,197, 1,207, 1,140 | 1,254, 1,171, 1,234 |

The first machine's host was busy in the later rounds, and two of the candidate's nine runs were invalid. We had expected no difference, but each pair lost 1 to 2%.
One change was on the hot path: `RequestPoll` had gained a check for a closed session, whose field lies in the session's second cache line, and the loop
over an audience runs without prefetching. That loop now expires the timers itself. The second row shows no loss, but varies too much to prove that this was the cause.
