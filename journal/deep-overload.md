# A deep overload

## Problem
With 30% of their CPU time, the relays of `brownout.toml` at `cores8` collapsed: 6.5% of the seconds were unimpaired, 76% of the sound was
undamaged, and 73% of the attempts had no answer. At 45%, those figures were 69.5, 98.9 and 0%.

## Diagnosis
All runs are at `cores8` on a shared 32-core machine, four at a time, with `perf` on one relay and a trace of the controller. The collapse was a loop
that the onset started, on top of sends that cost too much.

1. **The cheapest viewers took the most sends.** GSO needs equal sizes, and only chunks of 80% of the maximum were padded. Each frame of a 250 kbit/s rendition, each
   audio bundle and each hint began a new send. At 45%, a relay made 15 sends per viewer-second for 4.4 to 8 batches.
2. **The first reaction was too shallow.** Video was 800 ms late at the first suspension, and 1,400 ms after it. The controller kept all that its estimate allowed, which left no time
   for the backlog. Queued frames of suspended viewers were still sent.
3. **Reads were tied to polls,** 64 to 64, and a step took 100 to 260 ms of wall time. The relay read 920 datagrams a second and its sockets dropped 1,080. Reports and requests
   waited for seconds, so senders stopped, viewers restarted, and each answer came too late to count.
4. **Viewers who timed out left the census.** It fell from 408 to 212, and the controller took that for room: it ended suspensions while video was 2 s late.
5. **The hint expired,** and with it the SDK's backoff. The relay then accepted 65 TCP connections a second. The shard had 46% of the CPU time, and its polls 20%.

## Roofline
A viewer of 2 Mbit/s costs about 950 µs a second before the fault, so 30% leaves 285 µs. The profile at 45% suggests 9 µs for a send with its poll, 1.35 µs for each datagram in
it, 7 µs for a report, and 20 µs a second for the census. On loopback, the sender also pays for the delivery.

| Estimate per viewer-second | Sends | Datagrams | Reports | µs | Cores for 400 |
|---|---|---|---|---|---|
| Sound alone | 4.4 | 13 | 3 | 100 | 0.04 |
| With 250 kbit/s of video | 4.4 | 46 | 4.4 | 150 | 0.06 |

About 0.03 cores do not depend on the viewers: waking seven threads at each SIGSTOP and SIGCONT, the cascade (3% at 30%), joins and refusals (4%), gossip and garbage collection (about 1% each).
So the lowest rendition for everyone fits down to about 24% of the 0.38 cores, and sound down to 18%. With the changes below, a relay at 30% makes 5.9 sends per viewer-second,
reads 4.5 datagrams, and spends 53% of its time in polls.

## Changes
| Cause | Change |
|---|---|
| 1 | A large batch is padded to one size, and its hint is the send's last, short datagram. That also reveals the loss of the last audio at once. |
| 2 | Suspension deepens with the lateness, and discards queued frames. A pause whose backlog grows is not excused. |
| 3 | Up to six reads of feedback precede a batch of polls. A request queue of 250 ms refuses handshakes, and one of 800 ms is dropped. Reports without a loss come every 400 ms, and not 250. |
| 4 | No suspension ends while viewers are timing out. |
| 5 | The backoff lasts for the whole recovery, and adds the delay that the hint announces. |

