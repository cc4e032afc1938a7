# Keeping the generator out of the result

All runs are `showtime` at `cores32`, on a 32-vCPU virtual machine whose host had other tenants. Each row is one run.

| Change, added to the rows above | Lag p99 ms | Own drops | Generator cores | First frame p99 ms |
|---|---|---|---|---|
| First version | 885 | 6.4% | 14.1 | 6,320 |
| Resident huge pages, spare processors, VAES | 584 | 2.7% | 12.8 | 2,839 |
| `poll` instead of epoll, a slice per tick with prefetching, delivery every 4 ms to devices older than 2 s, relays at niceness 10 | 43 | 0.01% | 11.6 | 701 |
| The same with another relay poller, while the host took 236 CPU seconds from the machine | 493 | 1.4% | 12.7 | 3,340 |
| The same, while the host took 2 | 16.5 | 0 | 11.0 | 701 |

The changes in one row were not timed separately: a run took 100 s, and the host's noise exceeded most single gains.

## What the profiles showed
- A packet cost 10 µs, mostly in cache misses. It waits half a round trip in its link, and so does its viewer's state. Unlinking a
  timer, the first read of a packet and the first read of an engine each took 3 to 4% of the time.
- Touching new memory cost 16 µs per page in this machine: 3 GB took 12 s. So the heap is touched before the run.
- epoll charged the relay for a callback on each datagram. The unlock of its wait queue was 18% of the relay's samples.
- Mean load misleads. A keyframe makes all viewers receive at once: 300,000 packets within 100 ms. Relays and generator then want
  more than all cores, and the links ran late. With a lower priority the relays run late instead, which the metrics count.

## Wrong guess
Garbage collection looked like the cause, and it did explain one spike of 1.2 s. With only one collection left in a run, lag
was still 35 to 180 ms elsewhere.

## Still open
A run at `cores32` is invalid whenever the host takes much time from the machine. Lag also feeds on itself: late joins dial TCP.

## 2,000 viewers and 7 relays on 8 cores

### Problem
A host of the full-size run has that load, with audio and churn. The generator collapsed on it. All figures are from 12 s of
`full-size.toml` without joins or faults, four variants at a time on 8 vCPUs each of one AMD EPYC machine. Machines of that type differ
by half, so compare only within one. Each row is one run.

| Machine | Change, added to the rows above | Generator cores | Relay cores | Lag p99, ms |
|---|---|---|---|---|
| A | Before | 3.85, with 38% dropped | 3.38 | 748 |
| A | Lookahead in place of deliveries every 4 ms | 4.02, with 7% dropped | 2.89 | 444 |
| A | `--gro` | 3.49 | 2.12 | 5.8 |
| A | `GOMAXPROCS=1` for the nodes | 3.68 | 1.49 | 11.5 |
| A | Not kept: 4 workers instead of 8 | 3.23 | 1.50 | 22.5 |
| B | As the fourth row | 2.47 | 1.08 | 1.8 |
| B | Prefetched device state, and one shared tick in 4 (not timed apart) | 1.93, 2.20, 1.85 | 1.03, 1.09, 0.98 | 3.5, 5.3, 3.0 |
| C | As the row above | 2.62 | 1.37 | 4.3 |
| C | The SDK reuses its audio packets: 1,597 MiB resident instead of 2,033 | 2.51 | 1.35 | 3.8 |

That is 800 to 1,080 viewers per generator core, so the goal of 1,500 is missed. Without GRO, the 1,500 viewers of `steady` took 3.00 cores
before, and 2.14 to 2.27 after, on C.

**Lookahead.** What a device sends spends half a round trip on its uplink, so its clock may trail real time by that much unseen. It
then handles several packets and timers per visit, each at its own time. That is more exact than the 4 ms aggregation was, and
a stall of the generator below the lookahead reaches no viewer. Lag remains the delay that a viewer sees. Joins and TCP stay in real time, so
first frames are measured as before. Joins got the lookahead [later](join-storm.md). The shaper keeps each burst and stall until the trailing uplink has passed it.

**GRO** is a switch, because it also removes the relay's segmentation from its CPU time.

### Roofline
A viewer-second has 260 packets and 270 kB. By a rough estimate from the profiles, the system calls take 180 µs of it, five passes over bytes that have left
the cache 150, and decryption 30. That allows about 2,800 viewers per core before any decision of the SDK. The rest is spread over a hundred
functions.

### Descriptors
UDP viewers share sockets, but each TCP connection needs a descriptor, and running out ended the run. A connection now waits for one of
three quarters of the limit. The wait is too rare to move the lag's p99, so it is counted by itself and makes the run `partial`.

### Wrong guess
Lookahead alone was expected to halve the cost, by visiting a device a quarter as often. The host was still overloaded:
each remaining visit followed some thirty pointers, one cache miss after another.

## The cost of a join, and background viewers

### Problem
showtime at `cores32` was no longer valid, and `real` needed 2,600 cores of the 2,048 available. A join cost the generator over 2 ms, and no part of it much:
31% system calls, 12% allocation, 11% the SDK's handshake and 8% the backend's token and pass.

Each figure is one run on a 32-vCPU AMD EPYC machine. Runs on 8 vCPUs were four at a time. Compare only within a machine. showtime is its first 32 s, and
the host is full-size.toml's load on 6 relays with `--gro`, without joins or faults, and with its churn compressed into 15 or 20 s.

| Machine, steal time | Load | Change | Generator cores | Lag p99, ms |
|---|---|---|---|---|
| D, under 1% | showtime, `cores8` | None | 3.59 | 12.3 |
| | | Not kept: a heap small enough to stay in resident pages. Also HMAC without allocation | 3.45 | 11.5 |
| | Host, 1,600 viewers | Full viewers | 2.13 | 3.3 |
| | | 69% background viewers | 1.48 | 3.8 |
| E, 13% | showtime, `cores8` | All kept changes | 3.25 | 7.3 |
| | | Without raw sleeps | 3.39 | 6.8 |
| | | Not kept: 5 workers instead of 8 | 3.03 | 9.0 |
| E, 30% | Host, 2,100 viewers | All kept changes, full viewers | 3.10 | 6.0 |
| | | Without raw sleeps | 3.26 | 6.5 |
| | | Not kept: each worker pinned to a core | 3.12 | 4.5 |
| | | 71% background viewers | 2.22 | 4.8 |

That is 680 to 750 full viewers per core, and 950 to 1,080 with background viewers. The goal of 1,500 is still missed.

- **Raw sleeps** save 4 to 5%. The runtime's monitor thread kept taking processors from sleeping workers, and no profile shows that thread.
- **Three changes were not timed by themselves.** Their code had these shares of showtime's samples: HMAC set-up 3.2%, signing the pass's token, which now precedes the
  run, 3.4%, and the first write to new pages 8.4%. The reservation now includes 64 kB for each join.
- **Wrong guess: collect more often, and touch fewer pages.** It cut the resident memory from 4.3 to 1.6 GB, but each collection took 60 to 270 ms, and impaired seconds
  rose from 0.08% to 1.5%. Its threads probably displace the relays, which have a lower priority.

### Background viewers
The prototype replaced the SDK with an acknowledger, which would have dropped checks, ticket refreshes, restarts and moves from the relays' load. The engine now stays, and
gets only the 12-byte header of each ordinary chunk. It is polled at a gap, at every 32nd packet and at its own deadlines. Their joins are still scored, because that costs nothing.

| Relays' totals on machine D | Full viewers | 69% background |
|---|---|---|
| Cores | 1.19 | 1.15 |
| Datagrams sent | 18,878,967 | 18,874,354 |
| Sends | 1,873,795 | 1,876,272 |
| Datagrams received | 479,304 | 478,296 |
| Repair packets | 378,795 | 380,031 |
| Restarts | 152 | 152 |
| Resumes | 39 | 26 |

On machine E, the same counts of datagrams, sends and repairs agreed within 1%, and the cores were 1.39 and 1.36. Resumes were again fewer, 37 against 45, probably because a
background viewer's buffer never drains.

### Still open
No run at `cores32` was valid: 0 of 3 for showtime, and 0 of 1 for join-storm.

| Run | Lag p99 |
|---|---|
| showtime with the small heap | At most 12 ms for 20 s. Then 179 ms and more, from a collection on. |
| showtime before the relays had overload control | 4 ms for 10 s. Then 51 ms and more, with 27 cores busy on average. |
| showtime with it, at 10% steal time | At most 15 ms for 20 s, by when 11,660 refused viewers were retrying. That build had a bug that could leave a relay one shard. |
| join-storm, its first 21 s | 2.8 ms at 5,000 joins/s, and 29 to 33 ms at 10,000. |

## The request for a pass
Each figure is a share of the generator's samples in 10 s of showtime, with one relay, 100 viewers and 225 joins a second. Both builds ran side by side, three times,
on 8 vCPUs with a load average of 39 to 67. The runs were invalid, and a profile has only 300 to 480 samples, so the gain is approximate.

| Change | Samples counted | Before, % | After, % |
|---|---|---|---|
| The backend requests a pass on one goroutine, and parses it once | The backend, HTTP and the Go scheduler | 19.7, 20.3, 24.2 | 15.5, 14.3, 18.9 |
| Not kept: no prefetch lists during a join | Those lists | 2.0, 3.8, 4.4 | 1.2, 1.5, 1.9 |
| | All visits to devices, with the lists | 40.0, 32.1, 36.2 | 37.0, 36.2, 36.4 |

Garbage collection no longer explains showtime's lag at `cores32`: a run without any collection also went from 4 to 51 ms after 10 s.
