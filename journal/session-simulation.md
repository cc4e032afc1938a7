# Simulating relays, viewers and the store together

## Problem
The engine was tested against a model relay, and the relay against a scripted viewer. Load runs join the real parts, but reach few
interleavings and cannot be repeated. They also left two misses: `stale_send_ms` p99 of 1,413 ms in split-ownership (goal 200), and a
recovery p50 of 1.1 s after a `relay_partition` from viewers.

## Design
A seed runs 3 relays of 2 shards, 3 engines and the store's replica and quorum cores on one event queue. It draws capacities, lifetimes,
links, and 4 to 36 faults of 28 kinds within 10 s. The checks read datagrams before loss, viewer callbacks, store results and
disks: P1 to P5, P7, the amplification limit and frame order. After the last fault each viewer must play and hold a ticket within 3 s
(8 s in a nearly full region). 32 s after the viewers leave, all relay state must be zero.

| Choice | Reason |
|---|---|
| One process per core | Transaction IDs select shards and alternates, so `crypto/rand` must be seeded. `testing/cryptotest` does that without a hook in the product, but only for a whole process. |
| The store's simulated cluster is in non-test files | Test files cannot be imported, and a separate package would need 21 identifiers exported, and their fields and methods. A build tag would break a plain `go test ./...`. The linker drops the code: `go tool nm` finds two of its variables in `liverelay`, and none of its functions. |
| Retry-after derives from the transaction ID | It came from `math/rand`, which cannot be seeded. |
| 15 frames/s of 100 bytes | A seed takes 37 ms of CPU time (busy machine, `GOGC=400`), a quarter of it in the store. |

Not simulated: CPU time, gossip (the membership is constant), the cascade, other regions, WHEP, revocation and TCP's retransmission.

`TestSimulationDetectsEachDefect` makes each of the 13 checks fail. Three defects alter the store's answers to the real relay. The others alter
traffic or evidence, so they test only the checker; [the audit's mutations](audit.md) break the source.

## Results
Seeds 1 to 4,000 pass, with 5.9 million packets, 16,021 resumes, 49,928 ticket windows and 5,852 unbound requests. No seed has broken a
promise, before or after these fixes. All three bugs were found by reading the code for the simulation, and each has a protocol test.

| Bug | Fix |
|---|---|
| Urgent checks are sent twice. DTLS skipped the copy's record, so its Grant had no tickets, which the viewer reads as no quorum. | The latest Update also applies to copies. |
| A viewer that spent its 8 tickets on abandoned resumes got the same window at every refresh. | The Update names the next epoch. Without the viewer's refill, 2 of 1,000 seeds end with no ticket. |
| A restart replayed from the viewer's address started up to 2 s of media each time. | Copies are dropped once the restart's check has arrived. |

The [promise check](earlier-promise-checks.md) later fixed a fourth: a replayed check kept its connection and slot.

## 100,000 seeds
Seeds 1 to 100,000 had 30 failures at the commit "Moderate wake-ups through a one-shot epoll instance". None broke P1 to P7.

| Seeds | Cause | Fix |
|---|---|---|
| 23272, 24632 | A paused relay queued three copies of a join from two addresses, and answered all at the last: 1,488 bytes for 420. | A move resets the count of copies, and `sendOnPath` drops a response beyond the budget. |
| 1101 and 19 more | Two store disks were erased. To keep P4, the relay refused the session any ticket of the new generation, for up to 12 hours. | The connection gets a new session ID, and tickets for that. |
| 6720, 67321, 67359, 71681 | After a session's expiry and a new join, ticket requests or their answers were lost. Each loss cost 2 RTT + 120 ms. | A viewer without tickets retransmits every 120 ms + RTT/4. |
| 34112, 54621, 62766 | Two full relays named each other first, so a refused viewer left the third untried for up to 9 s. | Alternates are ordered by their latest retry-after, and the wait ends with that of the next alternate. |
| 4961 | At 200 ms and 15% loss, frames needed more than the two repair rounds that fit the buffer, and froze without any fault. | Parity above 8% random loss, if the link has the capacity. |

Afterwards the 30 seeds pass, but any change of timing alters a seed's run, so each cause has its own test. 18,000 fresh seeds also pass:
100,001 to 106,000 with the first four fixes, and 200,001 to 208,000 and 300,001 to 304,000 with all. The earlier failure rate predicts 5 failures in as many.

**A new ID, or a new join.** Ending the session needs no new protocol, but sends a whole region into full handshakes, and stops viewers whose
tokens have expired. Skipping to a high epoch cannot prove that the epoch is unused. Neither was built. The new ID keeps its first 8 bytes, because the
session limiter would otherwise count both IDs and could evict the viewer. The checker now follows a connection's IDs: a resume must name the latest,
and each ID has one sender per epoch.

**Parity at heavy loss.** Freezes from 5 to 30 s after a join, at 200 ms, 15% loss and 3 Mbit/s:

| Variant | 30 kbit/s show, 300 viewers, 20% reordering | Its bytes | 2 Mbit/s show, 40 viewers |
|---|---|---|---|
| No parity | 65 | | 4 (26 from the join) |
| Parity above 10% loss | not separated (93 from the join, against 143) | +26% | 45 from the join |
| Above 8%, with capacity for twice the bitrate | 19 | +25% | 5 |
| **Also 2 spare shards in an urgent repair** | 10 | +29% | 6 |

Freezes in the first 5 s only fell from 81 to 73, and links without spare capacity gain nothing.

**Still open.** `awaitPlayback` samples the viewers one after another, and a 12 s session can expire after the last fault. A viewer that is sampled during
that join, just before the limit, fails the check although it had recovered (71681 was close to this). The check is unchanged.

## Stale sending
The first guess was the partition, but the source was `lost_reply`: the old relay was told to stop only after the client's Finished, which
a viewer without the reply cannot send. The resume now names the previous relays, and they are told at the redemption. 200 seeds each, p50 / p95 / p99 ms:

| At redemption, the old relay | lost_reply | partition_from_viewers | flap |
|---|---|---|---|
| Is not told | 666 / 1,645 / 1,729 | 30 / 201 / 247 | 44 / 533 / 949 |
| **Suspends media after 300 ms of silence** | 0 / 92 / 130 | 0 / 0 / 0 | 29 / 533 / 949 |
| Closes after 300 ms of silence | 0 / 92 / 130 | 0 / 0 / 0 | 23 / 358 / 817 |

Closing (one more line in `pollMedia`) gains little, and lets a late, abandoned resume and one lost report end a working connection.
In the two flap traces that we read, the tail is not waste: the viewer lost the new relay before the reply, restarted at the old one and watches it.

## One fault at a time
`go test ./internal/relay -run TestRecoveryFromOneFault -v -trials 300`: one viewer of a 2 Mbit/s show on the links of
`scenarios/split-ownership.toml`, in virtual time. Times are p50 / p95 / p99, and recovery is 0 if nothing froze. Switches and outages
seldom cause a resume, so their last column has few samples.

| Fault | recovery_ms | full_handshake_pct | stale_send_ms |
|---|---|---|---|
| switch_network | 154 / 381 / 847 | 0.0 | 126 / 245 / 245 |
| switch_with_overlap | 0 / 0 / 0 | 0.0 | none |
| nat_rebind | 0 / 0 / 0 | 0.0 | none |
| outage | 159 / 447 / 759 | 0.0 | 122 / 148 / 148 |
| uplink_outage | 64 / 340 / 642 | 0.0 | 169 / 169 / 169 |
| app_suspend | 0 / 533 / 1015 | 0.0 | none |
| udp_block | 718 / 1078 / 1368 | 0.0 | none |
| flap | 0 / 226 / 818 | 0.0 | 26 / 535 / 1015 |
| lost_reply | 178 / 454 / 1007 | 0.0 | 0 / 91 / 127 |
| relay_kill | 0 / 0 / 868 | 0.0 | 0 / 0 / 0 |
| relay_restart | 0 / 0 / 1084 | 0.0 | 0 / 0 / 0 |
| relay_stop | 0 / 0 / 1170 | 0.0 | 29 / 133 / 250 |
| relay_pause | 0 / 0 / 831 | 0.0 | 0 / 45 / 145 |
| relay_partition | 0 / 613 / 719 | 0.0 | 0 / 31 / 53 |
| partition_from_viewers | 0 / 1254 / 1779 | 0.0 | 0 / 0 / 0 |
| partition_to_viewers | 0 / 664 / 758 | 0.0 | 39 / 158 / 263 |
| long_outage | 209 / 528 / 1064 | 0.0 | 149 / 274 / 274 |
| kill_without_quorum | 710 / 1252 / 1638 | 100.0 | none |

Recovery from `partition_from_viewers` was 1,042 / 1,784 / 1,919 ms (100 seeds) while the sender marked feedback as overdue after three missing reports instead of one.
Slow links still freeze: detection takes 700 to 900 ms there.

## A dead entry address
With one of four entries dead, the first frame's p99 is 793 ms against a goal of 750. Hedging at 145, 135 and 120 ms instead of 160 gives 784, 781
and 763 ms, and raises handshakes per healthy join from 1.05 to 1.09, 1.16 and 1.29. None meets the goal, so [160 ms](sdk-join.md) stays.

## 100,000 seeds after the fixes
Seeds 1 to 100,000 all pass at the commit "Lengthen the retry-after faster in a deep overload".

## Faults of a whole region, and dishonest clients
The simulation had passed 100,000 seeds while real nodes failed on isolation, cold starts, ended shows and [shared sessions](epoch-ownership.md), because it had none of those
faults. Half of the seeds now mix in two of five new kinds. A quarter end with an isolation or a cold start that lasts, during which every viewer must play.

| New check | Defect that makes it fail |
|---|---|
| No lower epoch keeps sending beside a finished higher one. | Epoch reports are dropped. |
| An unfinished resume gets nothing after 5 s. | Any check counts as a Finished. |
| An isolated relay approves nobody. | The relay is not told. |
| Viewers play while the stores stay down. | Relays wait for the stores. |
| A relay sends nothing before it can check access. | It admits at once. |
| A new viewer renders no frame of an ended show. | The cache keeps the generation. |

The simulation supplies the results of the isolation detector, of the revocation exchange and of the origin's record of an ended show. Those run on
real clocks and have their own tests, so a seed only tests how relays and viewers react.

It found one bug: after a pause of the process, a queued request drew media for an unfinished resume before the poll that closes it. Our first dishonest
client sent only checks. The relay soon stops sending without feedback, so the deadline check could not fail; the client now also sends restarts. Our first
isolation check, that viewers recover, could not fail either, since the SDK leaves a relay that has no frames by itself.

Seeds 1 to 8,000 pass, with 4,499 cold starts, 4,084 isolations, 3,237 ended shows and 6,340 dishonest resumes. A range above 200 seeds runs in one child
process per core, and 1,000 seeds took 47 s of CPU time on a busy machine.
