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
