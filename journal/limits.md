# Limits: what to give up when a resource is full

## Problem
Listing the limits from the code showed three unbounded resources: the shows of a relay, the sum of its caches (16 MiB for each
track of any number of shows), and a gateway's connections, which stay open for 5 idle minutes.

## Options
Only the chosen options and one first version were built. The others were rejected by reasoning.

| Resource | Option | Result |
|---|---|---|
| Cache | Refuse new shows when full | Does not bound shows that grow after admission. |
| Cache | An equal share for each show | Cuts an ordinary simulcast show while idle shows leave their shares unused. |
| Cache | A shared atomic counter, checked in each append | Evicts from whichever show appends next, and every feed's end must return its bytes. |
| Cache | Max-min fair trimming in the 100 ms tick | Chosen. Nothing is added to the data path, and the overshoot is 100 ms of ingress. |
| Gateway connections | `netutil.LimitListener` | At 5,000 joins/s, idle connections fill 20,000 slots in 4 s and then block every join. |
| Gateway connections | Close the longest idle one | Chosen. Its owner pays two more round trips if it later recovers. |
| Relay TCP connections | Close new ones when full | The first version. One client held all 10,000 with a 1-byte datagram on each every 30 s. |
| Relay TCP connections | A limit per IP address, or a deadline to authenticate | The first refuses viewers behind a carrier NAT. Against the second, the client reconnects. |
| Relay TCP connections | Evict those that never authenticated | One session could mark every connection, by restarting over each in turn. |
| Relay TCP connections | Evict, in FIFO order, those without outbound SRTP or SRTCP for 5 s | Chosen. Only a session's path gets such packets, keepalives included, so the socket layer needs no call from the relay. |
| Silent sessions | A separate limit | Unnecessary: each holds a slot for 5 of its 30 s. |

## Findings
- The first end-to-end test of pending handshakes expected an address challenge. With a load average near 100, the relay never
  reached 2,500 handshakes in 5 s. The test now accepts the queue's retry-after too; a virtual-time test covers the challenge.
- 10,000 idle ICE-TCP connections raised a relay's RSS from 65 to 180 MiB.
- The soak's only crash was in the load generator: a WHEP viewer left while its ICE restart was in progress.
- A viewer who joins before the host can end up on the origin, which is chosen later. `dev`'s own start-up viewer did so in 4 of 8
  starts. Of 80 viewers who joined just after the show had started, none did.

## Standby hosts were outside the budget
A standby had a buffer of its own, of up to 16 MiB per track. Under a limit of 10 kB, a test found 100 kB retained and 0 counted. The buffer is
now a `media.Stream` that is trimmed with the feeds: 10 kB retained and counted. The cost is that a standby keeps two GOPs or 4 s, like a feed,
instead of one GOP. If trimming evicts its keyframe, a takeover waits for the next.

## The store's table grew at a constant length
In the soak, a store's heap goal rose from 4.9 to 5.5 MiB after minute 10, with about 6,500 records throughout. The first guess was
that the 1,024 small maps were reaching their largest sizes and would stop. `BenchmarkTableChurn`, which keeps 185,000 records, shows the
same growth in large maps. A bucket is now copied to a new map once its deletions exceed its length.

| Virtual time | Heap before, MiB | After |
|---|---|---|
| 750 s | 13.6 | 14.0 |
| 12 h | 56.1 | 15.6 |
| 24 h | 56.1 | 15.6 |

The first column comes from an earlier form of the benchmark, which subtracted the heap at its start.

## The WHEP soak failed its audit
It reported 11 repeated SRTCP indexes in 3,050,724 packets, all from SSRC 1. Every session's keepalives used that SSRC, and the audit
assigns a client's flow of one relay and SSRC to one key. The three flows examined belong to viewers with several sessions, under
different keys, at that relay. Keepalives now use a random SSRC, and the audit is unchanged. The soak has not been repeated.

## The soak runs before 0.1.0
The SDK run had about 24,800 taps, and a run with `--client whep --shrink 3` about 8,100. Both shared a busy 8-core AMD EPYC.
Each cell is the mean per node in minutes 10 to 15, after the first tickets have expired, and in minutes 25 to 30.

| Client | Node | Heap goal, MiB | RSS, MiB | Goroutines | Descriptors | Sessions |
|---|---|---|---|---|---|---|
| SDK | Relay | 16.0 → 15.8 | 41.4 → 41.2 | 82 → 87 | 40 → 43 | 57 → 58 |
| SDK | Origin | 18.1 → 18.2 | 41.4 → 41.7 | 85 → 85 | 37 → 37 | 24 → 24 |
| SDK | Store | 4.8 → 5.1 | 27.9 → 28.7 | 73 → 73 | 35 → 35 | 6,537 → 6,998 |
| WHEP | Relay | 11.7 → 11.5 | 38.0 → 38.1 | 83 → 82 | 33 → 33 | 23 → 21 |
| WHEP | Gateway | 5.5 → 5.4 | 29.9 → 30.2 | 89 → 84 | 68 → 63 | |

Each TCP viewer has a descriptor and two goroutines. A store keeps a resumed session's record for `relay.session_lifetime`, so its
record count rises for that long. Neither run had a safety violation. The SDK run missed its limit on `unanswered_pct`, with 0.17% against 0.1%,
with a load generator that counted TCP requests that never reached the relay. It has not been repeated with the corrected one.

## The soak after 0.2.0
Commit 89a4d2d passed with the SDK, in one valid run on a busy 8-core machine. It had no violation in 20,130 ticket windows and 1,160 resumes, and none of
26,155 attempts went unanswered. Each cell is the median of the role's first node in minutes 10 to 15, and in minutes 25 to 30.

| Node | Heap goal, MiB | RSS, MiB | Goroutines | Descriptors |
|---|---|---|---|---|
| Relay | 23.1 → 25.5 | 49.0 → 52.4 | 126 → 124 | 43 → 42 |
| Origin | 26.2 → 26.2 | 48.1 → 49.3 | 103 → 103 | 56 → 56 |
| Store | 6.0 → 6.2 | 33.0 → 33.7 | 124 → 124 | 38 → 38 |
| Gateway | 5.1 → 5.1 | 30.6 → 30.9 | 58 → 57 | 22 → 21 |

All three relays grew alike. In a shorter run, two heap profiles 955 sessions apart showed 360 kB more in the [session history](session-records.md), and at most 24 kB more at
any other allocation site. That rate accounts for the growth. The history is bounded, but 30 minutes do not fill it.
