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

## The election

With `-registry-kill-leader`, the benchmark did not recover within 15 s, in three runs. Each client opened a TLS connection to every voter, and repeated an attempt after 2 s. After 1 s, each follower
also dialed the leader for each client. Without a leader, every waiting stream timed out after 5 s and was opened again. The process with all 854 clients spent 64% of its time on dialing.

| Option | Outcome |
|---|---|
| Spread the idle clients' first attempts over 1 s | Tried, and changed nothing. |
| Keep an idle stream to every voter | No handshake at an election, but 4,270 connections and their heartbeats at all times. Not built. |
| TLS resumption | It saves the signatures, but neither the key exchange nor a connection, and a new leader has issued no tickets. Not built. |
| One node per region carries the others' streams | It would also remove the pacing. It adds a hop, and a failure that silences a region. Not built. |
| **A follower names the leader** | Built. 1.7 to 1.8 streams per client in virtual time, spares aside. |

A client adds further voters at intervals of 1 ms per session, so a small deployment still reaches all of them almost at once. The same figure lengthens its redial timeouts.
A follower repeats its redirect every 2 s, which keeps the stream open, and has at most 32 handshakes with the leader in progress.

| Run with 5,000 posts a second, on four cores unless stated | Result |
|---|---|
| The machine's load was 48, and an experiment with unpaced confirmations was in the code | 93% of the posts failed already before the death. The leader used 0.9 cores for a third of its usual reads. We suspect other work on the same cores, but did not record it. |
| With an interval of 36 ms, which was then set back to 42 | p99 278 ms before the death. 17,651 posts failed, or 3.5 s of them. All from 5 s after it got 204, at 324 ms. |
| All changes of this entry, on 32 cores with 0.6% steal time | p99 228 ms before the death. 7,717 posts failed, or 1.5 s of them, and 738 got 202. All from 5 s after it got 204, at 226 ms. The leader used 1.7 cores. |

`TestRegistryBenchmark` then held 256 ms at p99 for 10 minutes on that machine ([figures](../docs/benchmarks.md#the-registry)). In its earlier run with 23% steal time, posts took 1,679 ms until the leader's death, and 0.2% got 503.
Redemptions took 51 to 117 ms there, also before the first cue and without a voter. The difference is probably the machine's: that benchmark has 21 clients, which none of these changes concerns.

## Lost packets and pacing

`TestPostLatencyOfALargeFleet` has 254 cue clients in ten regions, 5,000 posts a second, and the backbone of `big-night.toml`, in virtual time. Machines take no time, and the leader is in the largest region.
Each row has the same eight networks, once.

| Version | p99 in ms | Over 500 ms | Leader's writes a second |
|---|---|---|---|
| 32 spares that copy each message at once | 421 to 566 | 3 | 7,300 |
| A spare for all. Messages alternate, and each write repeats the previous message. | 358 to 528 | 2 | 7,200 |
| The same, and origins confirm without pacing | 352 to 526 | 3 | 7,200, but over the limit of `TestMessageRateIsBoundedWithManyClients` |
| **Alternating messages, and a client's share of them is proportional to its round trip plus 50 ms** | 334 to 488 | 0 | 7,100 |
| A spare for all, without pacing | 264 to 436 | 0 | 18,900 |

The weights raise the median by up to 40 ms. Eight further networks took 359 to 464 ms with them.
Pacing still costs about 50 ms at p99. We kept it: 20,000 writes a second were among the causes of the collapse. A budget of 7,000 messages
instead of 6,000 also exceeded that test's limit.

## Reads and counts

A relay without frames asks for states every second. It called the voters in random order, one more every 100 ms, so it kept connections to all five, and slow voters got up to five times the calls.
It now stays with the voter that answered last, and hedges after twice the previous duration. `TestSlowVotersGetOneCallPerQuery` has 20 calls for 20 queries of 360 ms.

The counts of that fleet were computed from the code, not measured. Three collectors and three peers per region follow each node, which makes about 5,100 streams and 12,800 messages a second, or 650 at the largest collector.
A stream was closed after 1 s of silence, so a message that was 0.6 s late cost a handshake and all counts. Round trips in the collapse were 2 s, so that was a second loop.
The counts are now missing after 1 s as before, but the stream stays open for 3 s.

A gateway's first list waits at most 850 ms for the other regions, and a list of 20,000 shows takes 44 ms more. Beside 5,000 posts a second, the leader's part took 191 ms at the median of four, and 304 ms at most.

## A queue before the leader

In [two more runs](fleet-collapse.md#the-repeated-runs), most posts got 503 for minutes, under a stable leader. In the first, one machine had all five voters and five more stores, so the load tool now spreads the stores.
In the second, the leader's machine lost 14% of its time, and the leader took 2.0 to 2.3 cores from the first post on. The next leader sent 20 MB/s, near the limit of its machine's network. Applying took an eighth of a leader's profile, and nothing else more.

Once posts expire, each of 20,000 shows repeats its own, which is about 12,000 attempts a second. They wait in the network, so the leader sees no lag to refuse by, and only drops or commits them too late.

| Option | Outcome |
|---|---|
| Refuse while the oldest call is over 700 ms old | A post also waits for its origin, so a dead origin would cause refusals. Not built. |
| Halve a limit at each expired call | A leader's death would then cause 429 for seconds. Not built. |
| **Halve the limit on pending calls at a pong, if over a fifth of them have expired since the last** | A pong proves that the leader lives, and a fifth is far above the losses of a healthy path. |

`TestRegistryFleetBenchmark`, with all its traffic behind `tc tbf rate 50mbit latency 1500ms`, one run each on four busy cores. Of the 75,000 posts from 15 to 30 s:

| | 202 or 204 | 429 | 503 |
|---|---|---|---|
| Before | 0 | 0 | 74,986 |
| With the limit | 14,375 | 52,975 | 7,621 |

The first success came 10 s after the onset, because the queue delays the pongs too.

## Unproven, and left

- Real machines add their own delay, so posts may miss 500 ms at p99 if large regions are far from the leader. The leader does not move to the best region.
- A leader on a slow machine stays the leader.
- A list is one message, and the posts of its gateway wait behind it. TCP's slow start on a real backbone was not measured.
- Nodes that start together know no session count, and still dial all voters once.
