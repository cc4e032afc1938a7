# Store simulation: making it able to fail

## Problem

A simulation that passes says little until it is known to fail on a broken store. So each mechanism is removed in turn, and the measure is the first seed that detects it. The defects alter messages and memory from the test, so the product has no switch for them.

## Attempts

| First failing seed | All fault kinds in every seed | Few kinds per seed | Also unequal links and skewed contenders |
|---|---|---|---|
| Merges one peer (rule 1) | see below | 15 | 15 |
| Clients ignore incarnations (rule 2) | see below | none in a minute of search | 18 |
| Incarnation from own disk (rule 2) | none in 2,600 | 1,105 | 448 |
| Takes claims from a peer (rule 3) | see below | 84 | 59 |
| Keeps the generation after two empty disks | see below | not reached | 30 |
| No watermark; replies before fsync | see below | not reached; 1 | 1 or 2 |

The first version detected the six other defects at seeds 1, 3, 29, 299, 596 and 2,475; its log does not say which was which. The real store passed 3,000 seeds of that version, which therefore proved little about rule 2.

- **Wrong guess: more faults find more.** In the first version, almost half of the erased disks were second ones. They void all tickets, and a store that refuses everything is safe.
- **Rule 2 needs a whole recovery between two grants of one call**, and a rival call in that gap. Independent delays per message almost never arrange it. A fixed delay of up to 1 s on random client links, with contenders up to 500 ms apart, does.
- **A missing watermark merge** was not found in 3,000 seeds. The recovered replica soon drops some other record, which raises its own watermark. A scripted test covers it: it replaces all three disks in turn while the clocks are slow.

## Checks

Porcupine checks the successful calls of each session and generation. Each acknowledgement is compared at once with the synced bytes of the three disks. A store that refuses everything would pass both, so each seed ends by healing the faults, killing one replica, and requiring that fresh and untouched tickets redeem.

## What it found

One bug, at seeds 12,494 and 13,109, after 3,000 had passed. The client asks a replica again when its grant predates a restart that another grant knows of. Erasing all three disks resets the incarnations, so beside a delayed grant every new one looked stale, and the client asked at every round trip until its deadline. With duplicated messages the requests multiplied, and the test grew to 9 GB instead of failing. The client now asks once, and the simulation fails a seed that has over 100,000 pending events.

After the fix, seeds 1 to 20,000 pass: 594,000 issues, 536,000 redemptions and 148,000 disk losses, in 140 s on 2 busy cores.

The simulation covers the replica, log and quorum code, not the sockets and goroutines of `Server` and `Client`; the conformance tests and load runs cover those.

## 100,000 seeds
All pass, in 74 s on 32 cores, with 2.65 million redemptions. That run preceded the retention of redeemed records until the session expires.

## Why one process timed out
Seeds 12,000,001 to 12,100,000 had exceeded timeouts of 400 and 280 s as one process, with a variant of the workload, and passed in batches.

**Wrong guesses:** a seed on which Porcupine's search explodes, or on which the merge loop spins. Timed one by one with the standard workload,
the slowest seed of that range takes 24 ms.

The cause is the garbage collector. A seed allocates about 4 MB and keeps almost nothing, so the heap goal stays at Go's minimum of 4 MB:
300 seeds caused 401 collections. Each stops all cores, so more cores add little. The test now collects only at 64 MiB per core.
One run each, on a 32-core VM:

| Run | Default pacing | Fixed heap |
|---|---|---|
| 20,000 seeds, 32 cores | 56 s, 526 s of CPU | 7.9 s, 187 s of CPU |
| That range, 8 cores, with the other 24 busy | Stopped at 240 s | 82 s, 644 s of CPU |
| Seeds 1 to 100,000, 32 cores | Not run | 33 s, 829 s of CPU |

Both ranges pass with the merge backoff. Without it, an empty replica whose peers could not reach each other sent 11,800 requests for
their records in a minute. The test now allows 140.

## A call that appears twice in a history
`TestHistoryAndSnapshotShowEachAnswer` once found five entries for four calls. On a new connection the link discards its queue, and the client then
repeats its unanswered calls. A batch that is flushed between those two steps goes out twice. A 50 ms pause there failed the test in 20 of 20 runs.

The test was wrong. Calls are delivered at least once by design, a replica answers a repeated claim as before, and the audit counts distinct replicas.
Closing that window would not stop repeats after a reconnection. The test now merges entries that differ only in their time, and passes 20 of 20 with the pause.
