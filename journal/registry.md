# The registry's state machine and protocol

Until 0.3.1, each node inferred a show's publisher and state from broadcast records. Every fix added a case: `webhook` grew from
624 to 1,311 lines, `origin` from 978 to 2,186 and `showlog` from 503 to 1,330, and over 20 of 52 bugs came from such fixes.
Every node held all cues of 12 hours, at most 1,000,000, which capped a deployment at 23 cues a second. The target is 5,000.

[consensus](consensus.md) covers the Raft group. This entry covers what runs on it: `internal/shows/state` and `internal/shows/registry`.

## One group

| Option | Gives up | Outcome |
|---|---|---|
| Leaderless, as before | One order of events, publishers and cue IDs | Both sides of a partition act, and repeat webhooks to outrank each other. |
| A group per region, and a directory | A dead region's latest cues and events | A failover within seconds needs a lease of seconds, so a cut-off region loses its shows here too. It buys only throughput, and adds a handover. |
| **One global group** | Cues and webhooks without a majority | Chosen. Media stays outside: a relay starts a publisher at once, and the group confirms later. |

Only the last was built, first as a model without Raft (20,000 seeds). Without the relay's provisional starts, 896 of 1,000 seeds
failed. With publishers in the order of their commits instead of their offers, 441 did.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Finding the leader | A follower names the leader, and forwards the stream after 1 s. The client waits at the voters that it has dialed, so an election needs no retry loop. | A stream to every voter [overloaded them](registry-at-fleet-size.md#the-election) with 850 clients. Without forwarding, one cut link between two regions would end shows that play. |
| Lost reports | Each new stream starts with all reports. After a suspicion or an expiry, the leader closes the stream to get them. | Repeating every report with each heartbeat grows with the number of shows. |
| A call whose stream breaks | 503, and never a repetition. The leader drops a command after its caller's deadline. | A repeated deletion or a delayed bid would undo a later one that was confirmed. |
| Deadlines | Only `AdvanceTime` handles them, and a new leader waits 5 s before the first. | If any command did, the first one after an outage would end the shows whose publishers had returned meanwhile. |
| The clock | The leader's region time, but after a leader with a fast clock it continues from the log and runs 5% slower. | A clock that only never decreases stands still for as long as it was ahead, and no show ends. |
| Other clocks | An origin converts cue times by the log's lead over its region, from 1 s on. A setting has its caller's region time, as an end has. Only an entry keeps the clock ahead. | With the stores 1 h ahead for 14 s, the lead lasted 20 h: a cue of 2 s still fired for joiners, and `record` survived `/end`. A follower also kept its wrong clock until its election. |
| A standby after an outage | Its relay reports it as stalled for 4 s after the registry's return, while a regular publisher's media arrives. | Both sessions had expired, and the registry picked whichever was reported first. Viewers saw the standby for up to a second. |
| Webhook retries | The leader lends an event for as long as the gateway's stream lasts, and schedules each retry, at another gateway if it can. | With retries at the gateway, events that the backend always refuses fill its window. |
| The gateway of a first attempt | One with an idle worker in the leader's region, or else any. | With a random gateway, half of the events in the first seconds of a partition of two regions waited up to 6.5 s for a stream's timeout. Recalling a silent gateway's events would repeat them at each of its pauses. |
| Video events | `Sequence` is 0, and they have their own `VideoSequence`. | With the next sequence, an existing backend would drop a delayed `show.live`. |
| A late end | It covers offers up to its time. If the next show is live, its event gets a sequence below that show's. Each setting has its own time. | One time for all settings let an early `record` survive with the next show's delay. |
| Encoding | CBOR, with numeric keys in our own types | A hand-written codec might save most of the 2 µs of decoding, 1% of a core at the target, for about 150 lines and a parser of our own. Not built. |
| Snapshots | Copy-on-write B-trees, and an epoch per show | A copy of each show on every cue allocates; a copy of a map stops the applier for its whole size. |

### Used cue IDs

Twelve hours at the target are 216 million IDs. They are kept as 64-bit hashes in a series of open-addressed tables without
pointers, 14 bytes a slot. Only the newest table changes, and the oldest goes as a whole. Sixteen tables (235 MB) hold 12 hours
up to about 270 cues a second, and 39 minutes at 5,000. An ID enters when its cue leaves the show, so a replaced bid with a
lifetime of 12 hours costs no more than a short one.

A slot also has 31 bits of the content's hash. Without them, the repetition of a bid that got 503 and was then replaced would
get 409, which promises that nothing was changed. A hash of 48 bits would refuse about 20 new IDs a day.

A lookup misses the cache once per table, which was 32% of the benchmark's time. With a prefetch of all slots first, a cue took
12.6 µs instead of 17.1 µs. Those are single runs of different lengths on a busy machine.

### A machine that is cut off

In 0.3.1, the gateway of a machine that was cut off repeated `show.live` with a higher sequence, so the backend kept a show that played on. The registry
first ended it after a minute. Only the backend hears both sides, so no rule of the registry can tell that machine from a dead one.

| Option | Outcome |
|---|---|
| The gateway that is cut off sends events by itself | A second authority, and the races that the registry has removed. |
| 10 minutes for every expired session | Every crash of a relay whose publisher stays away ends 9 minutes late, and gains nothing over 0.3.1 where no gateway is cut off. |
| 10 minutes if any gateway of the region was lost within 10 s | Built. `TestPausedNodeDoesNotReviveAShow` failed: a paused gateway on another machine delayed a crashed relay's end. |
| **10 minutes while a gateway of the relay's zone, or without zones of its machine, is lost** | Chosen. |

The backend then has `show.host_reconnecting`, where 0.3.1 had `show.live`, and `/audience` says `unknown`. The price is that of a region: if the machine is dead and the publisher
never returns, the end takes 10 minutes instead of 70 s. A false end closes a sale, and a late one does not. A partition that is longer than 10 minutes, or
whose gateways are all outside the relay's zone or machine, still ends a show that 0.3.1 kept.

### A lost packet

`big-night.toml` limits a post to 500 ms at p99, with round trips of 40 to 150 ms and 0.1% loss. Seed 932 took 505 ms, although its three round trips make 383 ms, and seed 4001 took 450 ms for 274.
A post crosses a client's stream four times, and the emulated loss of one segment holds up all later messages for a round trip and 200 ms. That delays about 3% of the posts.
A model of those stalls gave 500 and 427 ms for the two seeds, and these p99 values for the options:

| Option | Seed 932 | Seed 4001 | Round trips of 140, 145 and 100 ms |
|---|---|---|---|
| No change | 500 | 427 | 627 |
| An eighth of the messages between voters, which was our first guess | 500 | 420 | 607 |
| The leader moves to the best region | 431 | 427 | 552 |
| **Each message of a client on two connections** | 389 | 280 | 441 |

Between voters, the other followers already hide a stall. Only the last option was built. Seed 932 then took 396 ms, in one run. The leader's CPU time in `TestRegistryBenchmark` rose from 61 to 67 s
to 96 s in 50 s, in runs with different steal times. So only a client that cues pass gets a spare connection, and only if the leader is in another region. A real network recovers a busy
stream in about one round trip, so the gain there is smaller.

### A standby that is lost with the source

Their sessions expire up to a heartbeat apart, and the standby's last report still said that it was sending, so it went live in between. Before an expiry, the leader now
marks the other connections of that session's shows as interrupted if their relays are silent too. That reuses the command that suspects a source, and delays no expiry.

## Measurements

On 3 shared cores of a 2.8 GHz Xeon, with the machine's load near 40 on 32 cores.

| Benchmark | Result |
|---|---|
| `state.BenchmarkMarketplace -cue-duration 2h`: a day of 100,000 shows with no event delivered, and 36 million cues in its last 2 hours | 342 MiB live, 747 MiB peak. 12.6 µs a cue, with its encoding: 6% of a core. Snapshots of 257 MiB stop the applier for at most 81 ms. |
| `registry.BenchmarkTargetLoad`: five voters, 20 origins and two gateways in one process, 80 ms apart, with 5,000 cues and 1,000 starts a second | Three runs: 1.2 to 1.3 cores for all nodes. Posts take 248 to 249 ms at p50, and 271 to 315 ms at p99. All 20,000 webhooks arrive once. A list of 20,000 shows takes 200 ms and about 50 ms of CPU (271 ms in one run). |

The limit for a post is three round trips, 240 ms: to the leader, to the majority and to the origin. A whole day of cues would
take 90 minutes, and was not run. The IDs reach their limit after 42 minutes.

A pause of 2 ms after each message of a stream, to batch more, added 3 ms at p50 and gave no clear gain: 1.0 to 1.3 cores in three
alternating runs. It was removed. That network is in memory, so the pause might still save system calls on real sockets.

## Size

The goal was fewer source lines in `cluster`, `webhook`, `shows` and `consensus` than the 16,633 of 0.3.1, without test support. They have 20,819.

| Part | 0.3.1 | Now |
|---|---|---|
| Publishers, state, cues and webhooks: `origin`, `showlog`, `webhook`, and now `shows` without `audience` | 4,827 | 4,654 |
| `consensus` | | 1,861 |
| `route`, which replaces the directory in `origin` | | 819 |
| `audience`, for counts from memory | | 821 |
| `revocation`, with the archive of ends, and `rpc`, with streams | 1,031 | 1,499 |
| The rest of `cluster`, with zones and slow relays | 10,775 | 11,165 |

So the authority is slightly smaller than the inference that it replaces, and has more features. We had estimated 2,500 new lines in all, and `consensus` alone takes three quarters of that, mostly
for old disks and snapshots. A search for unreachable functions and for exported names without a caller found only about 150 lines, which are deleted.

## The simulation

`TestSimulation` runs 3 or 5 real voters, the real clients and `succession.Situation` for 3 minutes of faults and 100 s without:
partitions of regions, nodes and links, pauses, crashes, lost disks, and faults of the media alone. Porcupine checks the
histories of cue IDs, of a key, and of ends. A seed fixes the faults, but not the order of goroutines. It fails without
any one of the 25 rules in `mutation_test.go`. Four of those mutants survived its first version, which judged mostly the final state.

What it and the unit tests found:

- **A relay that lost only the voters alternated with a standby,** four times a second. It took the show because the registry was
  silent, and the registry gave it back. The model had missed that, because its partitions cut routes and registry together. The
  relay now yields to a standby whose revision, which is a time, falls within its own silence.
- A post got 204 although the origin was only cut off, once its session had expired in a region that was reachable. It gets 202.
- A thousand standbys of one show stopped the applier for 5.7 s. A show now has at most 32 open connections.
- Lost regions were first kept per show, so a show that had moved out of a dead region waited 10 minutes for its end.

Wrong guesses in the test itself: one model for IDs and keys made Porcupine time out, because each 503 doubles its states. And the
first check of the winner did not allow that an encoder which was absent when the next one arrived returns as a later publisher.

The model's limit remains. If a relay crashes before it reports a publisher, nothing tells that encoder's restart from a later publisher.
