# The registry's Raft group

`internal/consensus` orders the registry's commands. [docs/registry.md](../docs/registry.md) is the operator's page.

## The problem

The registry needs one log for the deployment: 5,000 commands a second between voters that are 80 ms apart, with a state of
up to 450 MB, in the process and on the disk of the ticket store. A voter that returns with an empty, damaged or **old**
disk must not cause the loss of a confirmed command. Raft assumes that no disk forgets.

## The library

Five voters in one process, 80 ms apart, real fsync, commands of 300 bytes, three runs of 10 s:

| Library | Commit at 8,000/s, p50 and p99 | Verdict |
|---|---|---|
| go.etcd.io/raft 3.7.0 | 84–85 and 92–98 ms | Chosen. It does no I/O, so the same code runs in virtual time. |
| hashicorp/raft 1.8.0 | 111–116 and 147–204 ms; 86–89 and 113–117 ms with 128 messages in flight | It owns its goroutines and timers. |
| etcd server | Not run | 59 modules, and the rules would become clients' compare-and-swap loops. |

The log's files are our own code. A library for write-ahead logs treats damage before the tail as fatal, and works on the real
file system. We need a log that skips damage, and a simulated disk. We chose by those needs, and measured no such library.

## Old disks

| Option | Verdict |
|---|---|
| A new member ID for each empty disk, and a configuration change (`experiments/raftstore`) | It cannot see an old disk, which has a valid ID. |
| Recognize a copy by its inode, a boot counter or a clean-shutdown mark | A volume's snapshot keeps all three. |
| A new ID at every start | Needs a leader, so all voters could never restart together. |
| Force a new term at every start | Safe, but each restart of a follower costs an election. |
| **A survey at every start** (`survey.go`) | Chosen. It is the ticket store's rule, so operators learn one. |

The cost is that a voter which restarts while another of three is down does not vote. No design avoids that. Let A and B hold
a command that C lacks, let A die, and let B return with a copy from before that command. B and C then see exactly what they
would see after a plain restart without the command.

Hearing from a majority is not enough by itself, because a forgotten vote or acknowledgment may still be counted later:

- A leader that the voter does not reach can add its old acknowledgment to later ones. So the survey needs the leader,
  which forgets the voter's progress whenever their link is replaced.
- A candidate that it does not reach can add its old vote. So a candidacy expires after 2 s, and such a survey lasts 3 s.
  This is the only rule that rests on clocks, and only on their rates. A survey of all voters does not need it.

The survey also replaces Raft's membership changes. Voters link only if their lists are equal, so a new list starts with a
survey of all its voters, and the best log among a majority of the previous list has every commit. The price is a pause of
cues during a change of the list. A new machine or address under the same name is no change.

## Snapshots

A follower pulls a fresh snapshot from the leader's memory, on the path that also serves backups. The leader's `MsgSnap` is only an
offer. So no file is shared between the writer and a sender, and the log in memory (32 MiB) is independent of the log on disk.

The writer calls fsync every 256 KiB. `BenchmarkLargeSnapshot` writes 450 MB that cannot be compressed, in about 2.5 s. Three runs
on three cores of a busy machine, p99:

| | Before the snapshot | During it |
|---|---|---|
| Another file's fsync | 1.3 to 4.1 ms | 1.3 to 2.6 ms |
| A commit | 1.5 to 4.8 ms | 1.8 to 4.3 ms |

That disk is fast. A disk with a low limit of throughput was not tested.

## Wrong guesses

- A leader served snapshots only once its state was current. After a restart it cannot commit until a follower has a
  snapshot, so the group stood still. The simulation found this in 4 of its first 12 seeds.
- The first voter's identity was its address. Addresses differ between nodes behind NAT or a proxy.
- Dropping the messages that only carry a commit index should have halved a busy group's traffic. A follower's CPU time was
  7 s with and without it, in 45 s at 2,000 cues a second, so it is not in the code.
- Random faults do not reach the rules above. Of 15 removed rules, the first tests noticed 6. The others need a timing of
  milliseconds, so `scripted_peers_test.go` and three more tests play them directly. Now all 15 removals fail a test.
  The 12 seeds of `TestSimulation` alone notice 6, with a sequence of faults that leaves commands on a bare majority.
  `LIVERELAY_MUTATIONS=1 go test ./internal/consensus` repeats that.

## The whole path

`TestRegistryBenchmark` posts keyed cues through a gateway's admin API. Five voters, the gateway and the origins are in seven
regions, 80 ms apart. A post waits for three round trips: to the leader, to a majority, and to the origin. So the limit is 240 ms.

These runs had three cores of a busy machine for all 20 processes, the generator and the emulated network. One run each:

| Cues a second | Posts, p50 and p99 | During 20,000 starts in 20 s | Redemptions, p50 and p99: idle, then loaded | Confirmed IDs known |
|---|---|---|---|---|
| 300, for 45 s | 250 and 262 ms | 259 and 284 ms | Not timed alone | 2,067 of 2,067 |
| 1,800, for 270 s | 285 and 401 ms | 356 and 587 ms | 1.5 and 12 ms, then 3.9 and 25 ms | 15,048 of 15,048 |
| 5,000, for 60 s | The cores were saturated, and 43% got 503 | | | 22,643 of 22,643 |

At 1,800 a second, the leader took 0.4 cores, a follower 0.14 and the gateway 0.3. No voter exceeded 294 MiB, each saved one
snapshot, and the leader's death cost 2 s of posts. The processes together kept the three cores about 80% busy, so these runs
cannot tell the registry's delays from waiting for a core.

In `liverelay dev`, a store takes 3.7 to 4.3% of a core, against 2.3 to 2.6% without a registry.

### Are redemptions slower beside the cues?

The first run of 10 minutes on a 32-core VM held 5,000 cues a second, with posts at 301 ms at p99. Redemptions rose from 1.7 to 15.6 ms at p99, and the steal time was 110% of the busy time.
We suspected the shared disk, or the voter's garbage collection in the store's process. The benchmark now has a control: stores without a voter, timed in the same moments. Runs of 60 s unless stated, p99 in ms in the steady phase:

| Run | Steal | Without cues | At the leader | At a follower | Without a voter | Posts |
|---|---|---|---|---|---|---|
| Unchanged | 19% | 2.1 to 2.5 | 4.0 | 3.5 | 3.6 | 259 |
| All data in memory | 8% | 0.5 to 0.6 | 0.9 | 0.9 | 1.0 | 253 |
| `GOGC=off` in all processes | 10% | 1.0 to 1.7 | 1.7 | 1.6 | 1.5 | 252 |
| With spare connections, and no collections in the generator | 21% | 2.7 to 3.1 | 4.6 | 4.5 | 4.1 | 260 |
| The same for 210 s, with two snapshots | 46% | 1.0 | 17.1 | 15.5 | 15.1 | 318 |

Stores without a voter slow down as much as those with one, and the figures follow the steal time. So the voter's process is not the cause, and nothing in it was changed.
The control shares the disk with all five voters. That disk's share is not isolated from the steal time. In the runs of 60 s, the load adds 0.4 ms without any disk, and 0 to 1.8 ms with it.
Those runs end before the first snapshot, so a run with a disk for each store is still due.

A second run of 10 minutes, whose figures are in [benchmarks.md](../docs/benchmarks.md#the-registry), missed the goal for posts in its long steady phase. Redemptions took 58 ms at p99 before its first cue,
so the machine was disturbed. The benchmark does not record when within a phase, so the run does not prove that this was the only cause.

## Split votes
After the loss of a region with two of five voters, the other three must all agree. In 13 of 1,200 simulated partitions, the backend then had no event within 10 s, because each split vote cost another election timeout of 1 to 2 s.
Now the candidate with the better log, or else the lower ID, campaigns again as soon as it sees its rival's request: 0 of 1,200. A fixed shorter delay was the other option, but it never ends on a path that is slower than that delay.
