# Ticket store: leaderless or Raft

## Problem

A machine or rack failure can take a relay and a replica together, so 6,000 redemptions arrive just as the store loses a member. The goal is to answer all within 100 ms. The leaderless store has no failover, but its recovery protocol is our own. Raft is a well-tested library, but needs an election. Both are built.

## The Raft store

`experiments/raftstore` uses go.etcd.io/raft v3.7.0. It shares the records, rules, TLS framing and segment files of `internal/store`, and passes the same conformance tests.

| Concern | Choice |
|---|---|
| Batching | One log entry per client batch of up to 1,024 calls. |
| Group commit | One fsync per `Ready`. The leader replicates in parallel with its own fsync. |
| Election | Heartbeats every 10 ms, a timeout of 100 to 200 ms, pre-vote and check-quorum. One election fits within a call's deadline of 250 ms. |
| Finding the leader | Relays stay connected to all replicas. A new leader announces itself and gets the pending calls at once. Claims make them idempotent. |
| Empty disk | It draws a new member ID. The other two commit the removal of the old ID and the addition of the new one. Under its old ID it could elect a replica that missed a redemption (`TestEmptyDiskDoesNotElectStaleReplica`). |
| Which replica leads | The first, which the benchmarks and `crash-herd.toml` kill. Until it restarts, it takes leadership back after a spurious election. |

## Commands

```sh
go test ./internal/store -run '^$' -bench Store
go -C experiments test ./raftstore -run '^$' -bench Store   # -election-timeout 30ms
make build && experiments/raftstore/build.sh bin/liverelay-raft
bin/liverelay-load run scenarios/crash-herd.toml --scale cores32 --output-dir out \
    --liverelay "$PWD/bin/liverelay-raft"                # --node-env RAFT_ELECTION_TIMEOUT=30ms
```

## Figures from a busy machine

A shared 8-core AMD EPYC VM at a load average of about 100. The client and three replicas ran in one process with `GOMAXPROCS=2`. Each cell has three alternating runs. Raft's first run and the leaderless store's second were consecutive, and both are several times slower than the others, so those show the machine and not the design.

| | Leaderless | Raft |
|---|---|---|
| Redemptions/s | 211,000; 52,000; 246,000 | 71,000; 265,000; 242,000 |
| One redemption, median ms | 1.0; 1.0; 0.7 | 2.1; 0.8; 1.1 |
| Herd of 6,000, healthy, worst ms | 48; 177; 45 | 130; 35; 44 |
| Herd, first replica stopped, worst ms | 129; 228; 42 | 184; 138; 159 |
| The same with an election timeout of 30 ms | | 172; 69; 55 |
| Herd, first replica at 500 ms per fsync, worst ms | 149; 285; 49 | 245; 253; 179 |
| Catch-up of 400,000 sessions, s | 0.53; 0.71; 0.57 | 1.90; 0.69; 0.50 |

`crash-herd.toml` at `cores8` with `--shrink 8` ran once against Raft, as a functional check. It had one election after the start, 138 resumes, no full handshake and no safety violation. The generator lagged by 812 ms, so its timings are invalid.

## Figures from 8 reserved vCPUs

Three alternating runs.

| | Leaderless | Raft |
|---|---|---|
| Redemptions/s | 678,000; 616,000; 638,000 | 369,000; 532,000; 483,000 |
| Herd, first replica stopped, worst ms | 18; 30; 34 | 114; 154; 113 |
| Catch-up of 400,000 sessions, s | 0.40; 0.35; 0.36 | 0.42; 0.51; 0.46 |

`crash-herd.toml` at `cores32`, whose killed replica is the leader, passed once against Raft with recovery p99 1,085 ms and no full handshake. That is inside the leaderless range of 943 to 1,154 ms: the election ends at about the time that viewers detect the crash. Three later runs passed with 983–1,337 ms, alternating with leaderless runs of 980–985 ms.

## Decision

The leaderless store remains the default.

- Both exceed the goals for throughput and catch-up several times. With batches, the protocol is a small part of a call's cost.
- The loss of Raft's leader costs an election, which alone exceeds the goal. A timeout of 30 ms met the goal in two of three runs, but any pause that long then deposes a healthy leader.
- A Raft redemption takes two network round trips instead of one. Loopback hides that.
- Raft trusts its disk, so a restored backup or a corrupt block can repeat a redemption. After two empty disks it stops until the third is erased too.

Raft is better in two cases. A replica that restarts with its disk while another is dead restores the quorum, where the leaderless store waits for all three. And of concurrent claims for one ticket exactly one wins, where leaderless grants can split so that none does.

## Limits of the experiment

- It has no fault simulation, because the library's election timeouts cannot be seeded.
- Snapshots and fsyncs block the Raft loop. That deposes a leader with a slow disk, as intended, but a snapshot of a large table could also cause an election. One is written per 128 MiB of log.
- The audit's disk check reads a copy of the applied records, not the Raft log. A history entry has the time of its fsync but is written when it is applied, so killing a follower can cause a false P1 or P2 violation.
