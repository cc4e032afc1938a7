# The registry with 850 clients

## Problem

`big-night.toml` at `fleet` (128 machines, 600 relays, 129 origins, 125 gateways, 5,000 cues a second; commit 322572a7) failed 92% of the posts in its first 20 s, before any fault.
The same rate had passed with one gateway and 20 origins. What the run recorded:

| Time | Observation |
|---|---|
| Warm-up | 20,000 shows started, with webhooks at 263 ms at p99. Some posts got 503. |
| From 0 s | Every machine with a backend saw 503 for posts that passed their deadline. |
| From 8 s | Clients gave up the leader after a ping without an answer: one of them in the leader's own process, at 12 s. |
| From 10 s | 429, because 8 MiB of commands were pending. |
| From 19 s | Links between voters were silent for 2 s, although all five were on one machine. Two voters counted 10 changes of leader in the run. |

The round trip from the two other machines with stores to that machine was 1.8 and 2.5 s at p99. Its network tunnels took about 1.8 cores, and no voter over 0.72 on average.
The links that carry routes collapsed in the same run, so the registry's own share in the network's delay is **not known**. There is no profile of the leader.

## Causes

`TestRegistryFleetBenchmark` has five real voters and the same numbers of real clients, each with its own TLS connections. At 12,000 posts a second on four cores, it gave the same two refusals, and no success after 5 s.

| Cause | Change |
|---|---|
| A post is four messages, and each was sent twice. One gateway batches them, and 125 do not: the leader made 20,000 writes a second for 5,000 posts. | At most 32 spare connections. With more than 32 clients that cues pass, the leader sets an interval between a stream's messages, so that they total 6,000 a second in each direction: 42 ms for 254 clients. Smaller deployments are unchanged. |
| The applier took the service's mutex twice per command, in turn with all clients. A sample had 137 goroutines waiting for a mutex. | `priorityMutex`: it competes with one of them at most. |
| The Raft loop took that mutex too, to date each entry. So heartbeats waited behind the clients. | The clock has its own mutex. |
| The only limit was 8 MiB of pending commands: seconds of work, for callers that wait 850 ms. Under overload, every accepted command was late. | A command with a deadline gets 429 while committed entries have waited over 250 ms for the applier. Reports are exempt, because a refusal makes a relay repeat them all. |
| A client left a leader whose pong took 1.4 s, dialed all voters and repeated all its reports. With round trips of 2 s, that never ended. | With over 200 sessions, the timeout is three times the latest ping, from 1.4 to 3 s. Only `TestLargeFleetKeepsItsStreamsToASlowLeader` covers this, in virtual time. A slow leader's death is noticed up to 1.6 s later. |

The age of the oldest proposal was the other candidate for that limit. It also grows without a majority or on a slow path, where 429 would be wrong.
An earlier pause of 2 ms between messages had gained nothing ([registry](registry.md#measurements)), because that benchmark had 22 clients.

## Measurements

One run each, of 15 s, on four cores of a busy machine for the voters and all clients. Voters are 80 ms apart, and clients have no delay. The ranges cover the phases of 5 s.

| Posts a second | Version | Leader's writes a second | Leader's cores | Result |
|---|---|---|---|---|
| 5,000 | Before | 20,100 to 20,600 | 1.2 | All 204. p50 154 to 219 ms, p99 338 to 445 ms |
| 5,000 | After (10 s) | 8,300 | 0.9 | 204 until the leader was killed. p50 163 ms, p99 247 to 252 ms |
| 12,000 | Before | 19,800 to 30,200 | 1.1 to 1.3 | 3.8% got 202 or 204, all in the first 5 s |
| 12,000 | After | 7,700 to 8,000 | 1.0 | All 204. p50 201 to 206 ms, p99 322 to 328 ms |
| 30,000 | After | 4,500 to 6,100 | 1.0 | 5,200 to 9,400 a second got 202 or 204, and the leader stayed. The clients' process was saturated, so nearly all others got 503 and not 429. |

The first four changes were measured only together. In virtual time, `TestOverloadedLeaderRefusesEarlyAndKeepsItsRate` isolates the limit on lag, and `TestMessageRateIsBoundedWithManyClients` the first.

## Unproven, and left

- **The fleet was not run again.** Posts there now wait up to 42 ms on each of four paths, and most streams have no spare, so `big-night.toml` may miss its 500 ms at p99.
- **The benchmark does not recover from the leader's death** (`-registry-kill-leader`) within 15 s, in three runs. Each client opens a TLS connection to every voter, and repeats an attempt after 2 s. The one process with all 854 clients got 0.9 cores,
  and spent 64% of that on dialing. It also carries the voters' emulated links. Separate machines share that work, so this overstates it, but the loop is real: abandoned handshakes are repeated without a longer timeout,
  and after 1 s each follower also dials the leader for each client. Spreading the idle clients' first attempts over 1 s changed nothing, and is not in the code. A redirect from one voter is the next step.
- A queue before the leader, in the network or at a gateway, still gives 503 at the deadline and not an early 429.
- A relay without frames asks for states with a hedge to each voter every 100 ms, so slow voters get up to five times the calls. That was not measured.
- Lists of all counts wait for the leader, and failed with it. The streams of counts between 850 nodes were not examined.
