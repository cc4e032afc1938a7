# CPU time of idle nodes

## Problem
Without any SDK viewer, each store used about 2% of a core and the gateway 1%. That shows when all processes share one core.

## Each change alone
`liverelay dev` without viewers, on two cores of a busy virtual machine, where the same stores used 5%. The figures are from
`/proc/PID/task/*/schedstat` over 10 s, for three stores in each of three alternating runs. Each row adds to the one above.

| A store | % of a core | Thread wake-ups/s | Kept |
|---|---|---|---|
| A tick every 10 ms | 4.6–5.2 | 1,260–1,454 | |
| Ten ticks every 100 ms | 2.0–2.6 | 533–602 | Yes |
| A poll of each peer every second instead of every 100 ms | 1.4–1.9 | 383–468 | No: after the loss of two disks, the third replica would learn the new generation later |

Removing 90 timer expirations a second removed about 800 thread wake-ups, so one expiration costs about nine in the Go runtime.

Expiry and peer polls keep their rates, and calls never wait for a tick. A replica ticks evenly while it recovers or compacts, and above
a million sessions, so a batch scans no more records than one tick does at the session limit. The cost is that a voting replica whose
incarnation is superseded starts its recovery up to 100 ms later.

## What remains
The gateway uses 0.9 to 1.1% at about 230 wake-ups a second. Its frequent timers are membership gossip and load gossip, each every 100 ms,
which set how fast failures and viewer counts spread. They are unchanged. Revocation polling was a wrong guess: it is one long poll per
store every 5 s.

## Relays
An execution trace of an idle relay showed four timers of 100 ms at different phases, slower ones for each connection, and one per shard.
All but memberlist's and the isolation survey's now share a phase, and a shard without peers sleeps for 10 s. Each process draws its own
phase, because gossip in step would spread half as fast.

| `liverelay dev`, % of a core, one run each at the same time | Idle relays | The origin | Stores |
|---|---|---|---|
| b3634df | 2.2–2.3 | 4.8 | 2.7–2.8 |
| With isolation surveys and the exchange of revocations | 2.6–2.8 | 5.1 | 2.8–3.0 |
| Also these changes, the timerfd and the new links between relays | 2.8–3.0 | 6.7 | 2.3–2.4 |

So only the stores show a gain. The last row's three changes were not timed apart, and the origin's rise is unexplained.

In another run, the runtime's monitor thread made 360 of a relay's 630 wake-ups a second. It probably wakes when a timer is due, and then polls until
the polling thread, whose timeout has whole milliseconds, has run that timer. Gossip alone is about 35 events a second, so 0.3% of a core needs
gossip that slows down while nothing changes. That is not built.
