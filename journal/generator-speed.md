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
first frames are measured as before. The shaper keeps each burst and stall until the trailing uplink has passed it.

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
