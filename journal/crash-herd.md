# A herd that moves twice

## Problem
In `crash-herd` at `cores32`, 6,000 viewers resume within half a second, and each needs the 400 ms that it missed. For about a
second the machine is short of cores. In one run there were 11,737 resumes and recovery p99 was 4.6 s: viewers heard nothing from
their new relay for 150 ms, and moved again.

## Change
For 3 s after a change of relay, the silence timeout is at least 450 ms. A second real failure in that time is noticed 300 ms later.

| Three alternating runs | Recovery p99, ms | Status |
|---|---|---|
| Before | 2,345; 1,244; 1,032 | invalid, pass, pass |
| After | 1,101; 1,001; 984 | pass |

The ranges overlap, and the worst run also waited longest for the host's CPUs. The gain is likely, not proven.

## A related failure
With one shard per 500 viewers, the pinned relay fell behind while it filled, and 95% of its viewers left before the fault, in
both of two runs. The scenario then measured a herd of 300, and one of those runs passed. Only the sample count showed it.

A stall of the host has the same effect: in two of nine later runs on a machine with up to 15% steal time, the herds had 701 and
4,951 viewers. So read the sample count of `recovery_ms` with every result.

## A resume of two round trips
`resume_round_trips` reached 2 in one valid run of six, for one resume in about 6,000. The suspects were resumes over TCP, a first
poll with nothing to send, and a refusal before the admission. All three were wrong.

A failure was too rare to wait for, so a temporary trace printed every resume whose first SRTP packet left more than 3 ms after its
first reply. It also caught one failure. Times are the kernel's, in ms:

| Time | Direction | Datagrams |
|---|---|---|
| 0 | To the viewer | Two copies of the server flight |
| 33 | To the relay | The viewer's check |
| 73 | To the viewer | The third copy, padded, and the first media packet |

The padded copy shares a GSO send with the first packet, so that preemption cannot separate them. But it was the *last* copy, and
the thread lost its CPU between the two sends. Now the padded copy and one media packet go first, then the other copies, then the
rest of the media. That costs one more send per resume. Padding all copies would have cost about two of the first flight's packets.

| Same machine | Runs | Gaps over 3 ms per run | Longest | Resumes of 2 round trips |
|---|---|---|---|---|
| Padded copy last | 6 | 12, 12, 9, 3, 3, 8 | 73 ms | 1 |
| Padded copy first | 3 | 0, 0, 0 | | 0 |

Without GSO the reply and the packet are still two sends.

## The herd of 6,000 was slower in 0.2.0 than in 0.1.0
One valid run at `cores32` (commit 09d7f57) had a recovery p99 of 2,472 ms, over the limit of 2,000. Its records show that the other relays lacked
CPU time: they admitted at most 1,850 resumes per 200 ms, refused 1,034 because of their queues, and many viewers resumed twice.
Four changes since 0.1.0 can each contribute, and none was measured alone at this size:

- A viewer waits up to 340 ms before it resumes ([recovery-timing](recovery-timing.md)).
- A credit sends the backlog at once, and due media precedes all handshakes, so the first resumes delay the rest.
- A resume costs about 30% more with the standard library's HMAC ([hand-written-cryptography](hand-written-cryptography.md)).
- A relay of 6,000 has 16 shards instead of 24 ([forwarding](forwarding.md)).

`experiments/recovery/resumes-between-batches.patch` addresses the second. We ran it with 16 and 24 shards beside the unchanged code, on a machine
with 20% steal time. All three runs were invalid, with a generator lag of 217 to 293 ms, so the patch is not applied.

## The tail on slow links
We expected that a drained buffer restarts too early, and runs out again. A run's records did show that: 200 ms of play between freezes, for seconds. But a longer
refill made it worse. The cause is the pacer. A burst is 25 ms of the link's rate, and a late poll got only half a burst more. A relay that
polls every 80 ms therefore sends a 3 Mbit/s link less than the show's 2. For 10 s after a continuation, a late poll now gets up to 30 kB more.

`experiments/playback --no-audio --herd-delay 800ms --herd-wake 80ms`, 80 viewers per link. Recovery p95 in ms, and viewers who notice:

| | cell_edge | cell_weak | cell_good |
|---|---|---|---|
| 0.2.0 (scored at 10%) | 2,436; 100% | 0; 54% | 0; 11% |
| With the [speed cap](speed-cap.md) | 2,185; 100% | 1,085; 63% | 0; 19% |
| And a refill of 400 ms after a repeated underrun | 2,845; 100% | 1,198; 63% | 1,177; 19% |
| Instead, 16 kB for a late poll | 1,985; 100% | 0; 35% | 0; 18% |
| **30 kB** | 1,185; 100% | 0; 34% | 0; 16% |

A refill of 300 ms after the first underrun lowered cell_edge's median resettling from 2,081 to 1,274 ms with polls every 25 ms, but raised its frozen time from 1.7% to 2.3%.
`experiments/playback/longer-refill.patch` has the longer refill. Recovery counts only gaps over 200 ms, which favours a short refill, so we compared resettling too:
on cell_weak its p95 is 2,491 ms, 2,487 with the longer refill, and 1,728 with the 30 kB.

## With overload control
We suspected that overload control empties the pinned relay while it fills. The records do not show that. These runs at `cores32` preceded the analysis:

| Build | Steal, % | Herd | Cause |
|---|---|---|---|
| Before overload control | 6.6 | 476 | The relay fell silent at 5,200 viewers, and the generator stalled too. See [wake-grid](wake-grid.md). |
| [Version 2](overload.md#runs) | 4.7 | 6,000 | The other relays took the herd for their capacity, and suspended video: p99 7,582 ms. |
| Version 3 | 13.8 | 952 | The relay had one shard by mistake, and rightly refused the rest. |

With 16 shards, 6,000 viewers keep the pinned relay about 30% busy. On another machine, commit b464267 passed with a full herd on 3 of 3 seeds:
recovery p99 was 1,663 to 1,754 ms, and 38 to 59% noticed. All runs in this section had relays at niceness 10, not under `SCHED_IDLE`.

### Garbage collection
A surviving relay starts with a live heap under 30 MB, so a herd causes several collections. Each stops the world twice, and on a saturated host it then waits for
threads that the kernel has preempted. In the first run above, three relays that we checked were stopped for 0.66 to 0.93 s in all, and for up to 134 ms by one collection.

Now 100 probes and resumes within 100 ms restore all processors, and raise the heap goal by 256 MiB. The probes precede most resumes by 200 ms. The headroom decays over 10 s,
because a goal that fell below the heap at once would make every allocation assist the collector. A permanent ballast would cost every idle relay that memory.

| One run each, seed 3, with tracing | Before | Postponed |
|---|---|---|
| Status, and steal in % | pass, 0.5 | pass, 0.7 |
| Herd | 5,997 | 5,989 |
| Recovery p99 and mean, ms | 1,174; 52 | 1,099; 40 |
| Notice the crash, % | 30.9 | 32.7 |
| Stop-the-world time per relay in the whole run, ms | 47 to 100 | 4 to 16 |
| Resumes answered 700 ms after the crash | 4,190 | 4,756 |

The pauses are gone. The gain in recovery is within the spread of earlier runs, and no run on a host with much steal time has measured it.

### Two resumes at one relay
A busy relay's shards answer out of order. A late answer to a probe made the SDK resume again at a relay that had just refused it, and the relay admitted a copy of
the first resume too. The SDK now ignores a candidate until its retry-after ends.

Both resumes of two round trips in the first run's warm-up were such second resumes. The generator attributes a check to the latest exchange with that relay, whatever its
connection, so it probably counted the first connection's check. That rule is unchanged, and can only overcount.

### Open: the goals of 1,000 ms and 5%
[A metered backlog](herd-backlog.md) has since lowered this peak.
For a second, all 32 cores are over 85% busy, with 100 to 170 runnable threads. A relay gets about 2 cores, and its shards wait 60 to 130 ms for one, even without a
collection. The median resume takes 110 to 170 ms more than its round trip. Nearly all who notice first see a wrong speed. Of the gaps that end after 1,000 ms, nine in ten are on the two slowest links.

## A herd at the store
In surge-zone on 128 machines, 52,568 viewers lost their relays, and a store replica died with them. 34% of all reconnections were full handshakes, where 1% is the limit. The stores had redeemed 57,163 tickets, and relays had approved 29,603.

| From the replicas' histories | The faster replica | The slower one |
|---|---|---|
| First and last of the herd's redemptions, ms after the crash | 200 to 550 | 200 to 800 |
| Calls in one commit, at the peak | About 2,000 | About 13,000, in 100 ms |

Both worked without a pause, but the slower one answered after up to about 400 ms, and a call had 250. Each failure spent its ticket, and added a handshake and a further call. Resumes now leave within 200 ms of each other, and hedges add a quarter to the calls.

| Option | Outcome |
|---|---|
| A deadline of 750 ms for all calls | Each resume would wait that long while two replicas are silent. |
| Spread the resumes | It delays every crash for the sake of the largest. |
| **A call waits, up to 750 ms, while two replicas have granted it or keep answering the relay's other pending calls** | Silent replicas still cost 250 ms, and so does one whose every answer is late. |

On another cluster, with the same delay at the stores, 3.2% were full handshakes, and 16% of the quiet machines' viewers noticed, instead of 25. That is one run each. We have no profile of a store in the herd, so its rate of 110,000 to 190,000 calls a second is unexplained.

A relay can now hold a resume for 1,250 ms, and a viewer sends its next after 750. That may be a part of the 3.2%. We left it, because a longer wait would delay every viewer whose target has died.
