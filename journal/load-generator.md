# The load generator's network

## Problem

One process must stand for 6,000 playing viewers (1.5 million packets/s) or 10,000 joins/s, each viewer with its own address and link. It has no root and no netem, 20,000 file descriptors, and it shares the machine with the relays that it measures. Its own delays must not look like the system's.

The figures below are from an 8-core machine under other work, at load averages of 11 to 60. They show behaviour, not capacity. generator-speed.md has the later tuning.

## Sockets

| Option | Result |
|---|---|
| One socket per viewer | Rejected on paper. A refused viewer retries for 10 s, so an overloaded join storm has up to 100,000 viewers at once. A receive call also returns at most one frame. |
| One socket per port, for all of 127.0.0.0/8, with `IP_PKTINFO` | Chosen. A worker has 4 sockets at a 4 MB `rmem_max`, and a receive call covers many viewers. Carrier NAT opens more, because its viewers share an address. |

An expired NAT mapping stays registered, and a departed viewer's ports stay open until 1 s of silence. Otherwise `stale_send_ms`, the egress to silent leavers and the index audit would miss exactly the packets that they are about.

## Time

A worker runs once per millisecond and never waits on a socket. On loopback the sender runs the receiver's wake-up, which would be charged to the relay. This was reasoned and not measured.

The shaper decides a packet's delivery time when the packet enters, from the kernel's receive timestamp. So a late worker does not turn paced packets into a burst that overflows a 48 KB buffer. The queue's backlog is the integral of the rate up to its busy time, and needs no list of packets: 124 ns per packet with no allocation (`go test -bench . ./internal/loadtest/link`).

## Collapse under CPU starvation

showtime.toml at a quarter of `cores8` collapsed at a load average of 37: p99 lag over 2 s, and 24% of packets dropped. The generator got 0.9 cores. Reading the loop showed two faults:

- A tick ran its whole backlog before it sent anything. Probes' leave notices waited, so the relays kept sending to them and the backlog grew. A tick now sends after every 512 timers.
- Statistics were read under the tick's lock, so the progress lines and CPU samples were over 20 s late. Workers now publish a copy every 100 ms.

Neither change was measured alone: the machine's load moved more than they could.

| steady.toml, 375 viewers, one run each, load 41 to 49 | p99 lag | Generator cores |
|---|---|---|
| 8 workers, blocking `nanosleep` (kept) | 35 ms | 1.03 |
| 8 workers, raw `nanosleep` and spare Go processors | 19 ms | 1.11 |
| 3 workers, blocking | 148 ms | 0.98 |
| 3 workers, raw and spare processors | 275 ms | 0.83 |

The guess that 1,000 wake-ups a second per worker dominate the CPU time was wrong: 3 workers saved little and lagged more. The default is one per core.

## TCP

A fixed delay on a real connection would hide what makes HTTPS slow on these links: a lost SYN costs 1 s, and a lost tail a probe timeout. So `link.TCPFlow` passes each segment through the same shaper, with Linux's timers, slow start and a 0.7 decrease. Its mean window at 1% loss is within 25% of the AIMD formula. It has neither CUBIC's growth curve nor BBR, and it never loses an acknowledgement.

## Faults

- **Silent kill.** After SIGKILL the kernel resets the relay's TCP connections, so gateways and peers would learn of the death at once. A killed relay is therefore held with SIGSTOP until its restart. A killed replica gets a real SIGKILL, behind blocked proxies.
- **Round trips.** A count of the SDK's own exchanges is always 1, and cannot fail. The link counts causal depth instead: a request sent after a reply adds one if it reaches the relay before the relay's first SRTP packet.
- **Late packets.** A copy of a delivered packet would be rejected by the replay window, whatever the epoch logic does. The case uses a packet that the link dropped.
- **Spent tickets.** The first version reused only tickets that viewers had spent. A network change is a restart and spends none, so a scenario without relay faults would have had no cases. The runner now redeems some itself.

## Against MediaMTX

The first run served nobody: MediaMTX answers 400 to an offer of Opus alone when the show has no audio. The WHEP player now offers only video, and a refused POST appears in the report's client errors.

With 50 viewers the audit then found 3,765 repeated indexes in 191,068 packets, 2% and close to the links' mean loss: retransmissions under the original index. Against liverelay it found none in 42,880 WHEP packets.
