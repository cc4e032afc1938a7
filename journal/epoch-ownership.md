# One connection per session, without the client's help

## Problem
A resume closed the session's earlier epochs only at the relays that the client named, and only after its Finished. A modified client that
omitted either played one session on 41 connections, 40 of them opened after its token had expired. The session limit counted them as one,
because they share an ID, and a session that it did evict resumed with its next ticket. No promise of P1 to P5 was broken, so no check saw it.

## Finding the earlier epochs
The costs are calculated for 400 relays with 1,000 viewers each. Only the last option was built.

| Option | Cost, or why not |
|---|---|
| The store returns the previous owner | Changes its log and protocol. It sends one message, whose loss nothing repairs. |
| The ticket names the relay that issued it | The 8 tickets of a window do not know each other's relays, and released relays cannot open a new ticket format. |
| Announce each resume to all relays | 400 datagrams per resume. Even batched, a crash herd costs up to 160,000 per interval, and a client can trigger it. |
| Every relay reports every session every 2 s, as the session limit does | About 180 datagrams a second sent and as many received by each relay, for sessions that mostly never resume. |
| **Only resumed connections report, to the relay where the session began** | Nothing for a join. Two reports per resume, and one every 16 s later. |

The last 4 bytes of a session ID are the high bits of the ID of the relay that drew it. That relay holds epoch 0, so epoch 0 needs no report. If it
dies, epoch 0 dies with it, and its successor on the ring of relay IDs takes over once gossip has removed it. Reports repeat after 1, 2, 4, 8 and then every
16 s, which rebuilds the successor's table. After a crash with 6,000 viewers, the successor gets 375 reports a second. An ID that version 0.1.0 drew is random, and
names some relay as its registrar, which works for every epoch but 0. The registrar forwards with the released message, so an old relay obeys it.

## Unfinished resumes
A redemption cannot close the finished epoch below it: an honest viewer whose reply is lost goes back to that epoch. A deadline alone was
our first plan, and is not enough, because one connection can get 72 tickets, and each would play until its deadline. So there are three rules:

- Only a check with the Finished validates the path. Before, an unfinished resume got 347,818 bytes for 7,540 in 5 s; now at most 3 times its input, beside an address proof's credit.
- A higher redemption closes a lower unfinished resume.
- It ends 5 s after its first request.

An honest viewer behind a 6 s outage still repeats the closed resume. The store would answer `spent`, on which the released SDK drops its other tickets and
joins with a token that may have expired. The relay therefore remembers each ticket's transaction for 30 s, and answers `retry_after`.

`TestRecoveryFromOneFault` with 200 seeds, p50 / p95 / p99 in ms of virtual time. No run needed a full handshake.

| Fault | Recovery before | After | Stale sending before | After |
|---|---|---|---|---|
| flap | 0 / 310 / 613 | 0 / 295 / 613 | 28 / 667 / 1,139 | 28 / 667 / 1,139 |
| lost_reply | 166 / 380 / 451 | 166 / 381 / 470 | 0 / 77 / 104 | 0 / 64 / 98 |
| relay_kill | 0 / 0 / 860 | 0 / 820 / 880 | 0 / 0 / 0 | 0 / 0 / 0 |
| relay_pause | 0 / 0 / 856 | 0 / 0 / 849 | 0 / 34 / 164 | 0 / 34 / 164 |

The p95 of `relay_kill` jumps because about 5% of its runs freeze at all. Of 1,000 seeds, 56 froze both before and after.

## Eviction
An eviction redeems an epoch near 2^32. The replicas refuse it as never issued, but record it, which spends every ticket of the session. That
needs no new message, survives crashes, and also binds released relays. A list of evicted sessions at every relay would give a better
status than `spent`, at the price of a broadcast and of state that a restart loses. [It was added later](bugs/session-limit-lost-notice.md).

## Other limits that trusted the client
| Input | Before | Now |
|---|---|---|
| Finished beside a malformed Update | The path was validated, and the earlier epoch stayed. | Validation and confirmation are one step. |
| One ticket under many transaction IDs | Each took a slot, a key exchange ahead of all joins, and a store call: 9 of each, until the test's relay was full. | One of each. |
| Change relays between the session limit's reports | The session was never counted. Found by reading. | Each resume is reported at once. |
| Concurrent WHIP offers | Each passed the check of `max_hosts` before any was counted. Found by reading. | Hosts take slots atomically, as viewers do. |

Still open: while its token is valid, a client can join again every 8 s and never count against the session limit. Stopping that needs a
regional check on the join's critical path. Clients can also take turns at one session, and each gets the cached GOP at its turn.
