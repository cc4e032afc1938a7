# Counting the kernel's drops

## Problem
An interface's transmit queue dropped 6,773 packets while `liverelay_send_drops_total` stayed 0. Linux reports success for a UDP send that the queueing
discipline drops. A full receive buffer was equally invisible.

## Options
None was timed.

| Option | Why not, or what it costs |
|---|---|
| `IP_RECVERR`, which makes the send return `ENOBUFS` | Each ICMP error from a departed viewer then fails another call on the shared socket. `sendmmsg` also discards the error of any message but the first, and a drop at dequeue, as in CoDel, has no send to fail. |
| `SndbufErrors` in `/proc/net/snmp` | Counts sends instead of datagrams, misses drops at dequeue, and repeats the refusals that the relay already counts. |
| **The root disciplines' statistics, by netlink at each scrape** | Nothing on the media path. It counts the packets of every process in the network namespace, which share the full queue anyway. |

Receive drops are exact for each socket, from `SO_MEMINFO`. `TestSendDropsIncludeTheInterfaceQueue` sends 1,000 datagrams into a token bucket in a
private network namespace, and requires at least 990 counted drops.
