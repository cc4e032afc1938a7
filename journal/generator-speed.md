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
