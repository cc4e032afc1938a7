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
