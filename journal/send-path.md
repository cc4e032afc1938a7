# io_uring and AF_XDP

## Problem
`sendmmsg` took 61% of a relay's CPU time ([forwarding](forwarding.md)). Two questions were open: whether another kernel interface is
cheaper, and how much of that time is the receive path, which loopback charges to the sender.

## Options
[`experiments/sendpath`](../experiments/sendpath/README.md) defines the links and methods, and has the command. Each cell is CPU ns per
1,200-byte datagram: the median and range of three alternating rounds. The kernel refused no method.

The figures are from one core of an idle 32-vCPU AMD EPYC virtual machine. A busy machine gave times about a third higher, in the same order.

| Link | Method | 1 packet per destination | 7 | 14 | 28 |
|---|---|---|---|---|---|
| loopback | sendmmsg | 4,527 (4,143–5,762) | 1,167 (1,143–1,336) | 935 (776–959) | 683 (673–868) |
| | uring | 4,795 (4,558–5,713) | 1,216 (1,177–1,229) | 906 (841–917) | 738 (697–884) |
| | uring-zc | 5,670 (5,405–7,039) | 1,415 (1,323–1,701) | 987 (948–1,162) | 796 (750–1,000) |
| | uring-zc-fixed | 5,232 (4,971–7,082) | 1,339 (1,334–1,689) | 1,118 (903–1,146) | 800 (729–956) |
| veth | sendmmsg | 5,353 (5,347–6,841) | 1,347 (1,301–1,484) | 1,034 (844–1,092) | 790 (681–913) |
| | uring | 5,503 (5,286–7,523) | 1,345 (1,322–1,402) | 1,019 (925–1,041) | 796 (694–899) |
| | uring-zc | 7,557 (6,215–9,246) | 1,634 (1,544–1,758) | 1,100 (1,090–1,102) | 838 (755–1,009) |
| | uring-zc-fixed | 7,505 (6,181–8,220) | 1,635 (1,465–1,682) | 1,075 (1,011–1,086) | 979 (749–1,001) |
| | af-xdp | 3,163 (2,480–3,179) | 2,618 (2,473–2,626) | 2,462 (2,448–2,706) | 2,554 (2,312–3,236) |
| veth-discard | sendmmsg | 4,931 (4,823–5,225) | 624 (596–657) | 358 (325–396) | 256 (209–260) |
| | uring | 5,347 (5,340–5,358) | 652 (622–683) | 339 (337–347) | 276 (235–276) |
| | uring-zc | 5,732 (5,719–6,186) | 713 (684–716) | 381 (354–384) | 203 (192–226) |
| | uring-zc-fixed | 5,566 (5,255–6,097) | 681 (628–796) | 339 (338–410) | 184 (168–220) |
| | af-xdp | 1,746 (1,728–1,769) | 1,271 (1,260–1,710) | 1,382 (1,286–1,875) | 1,517 (1,486–1,525) |
| veth-discard-software-gso | sendmmsg | 4,986 (4,673–5,161) | 1,210 (1,204–1,261) | 1,114 (913–1,146) | 934 (880–984) |
| | uring | 4,940 (4,775–5,306) | 1,248 (1,202–1,351) | 1,099 (982–1,214) | 878 (859–940) |
| | uring-zc | 5,683 (5,453–5,999) | 1,371 (1,341–1,425) | 1,077 (1,071–1,279) | 939 (897–959) |
| | uring-zc-fixed | 5,120 (5,059–5,584) | 1,339 (1,333–1,393) | 1,134 (1,065–1,262) | 930 (846–965) |
| | af-xdp | 1,562 (1,472–1,679) | 1,353 (1,327–1,366) | 1,382 (1,368–1,907) | 1,595 (1,325–1,690) |
| qdisc-discard | sendmmsg | 3,270 (3,158–3,752) | 461 (439–470) | 253 (246–322) | 195 (181–220) |
| | uring | 4,004 (3,919–4,020) | 489 (455–551) | 255 (248–357) | 197 (185–197) |
| | uring-zc | 4,411 (3,882–4,642) | 603 (539–631) | 297 (296–381) | 149 (144–156) |
| | uring-zc-fixed | 3,635 (3,608–4,020) | 548 (480–576) | 262 (249–362) | 137 (137–147) |

## Findings
The relay sends about 10 packets per destination, so the columns for 7 and 14 apply.

- **io_uring gains nothing.** It runs the same UDP code, and `sendmmsg` already shares one kernel entry among many sends.
- **Zero-copy gains only at 28 packets**, by about 30% with a registered buffer, and only if nothing segments or delivers them.
- **AF_XDP in copy mode wins only at one packet per destination.** At 7 and 14 it costs 1.9 and 2.4 times as much on `veth`.
- **Segmentation is the largest part of a send.** With segmentation and delivery removed, a send costs 38 to 53% of what it does on
  loopback. With only delivery removed, it costs no less than on loopback. So loopback figures should be close to those of a card without UDP
  segmentation offload, and a card with it should save about a third of the relay's time, less its driver's cost.

## Decision
The relay keeps `sendmmsg` with GSO. Packets per send matter more than the interface ([send-batching](send-batching.md)).

## Wrong guesses
- AF_XDP was expected to win by avoiding the IP stack. In copy mode it still allocates, fills and transmits one socket buffer per
  datagram, where GSO traverses the stack once per destination.
- We expected veth to copy zero-copy pages, and built `qdisc-discard` to avoid that. The notifications show that this kernel copies them
  only on delivery to a socket: every send on `loopback` and `veth`, and none on the other links.

## Not measured
- AF_XDP's zero-copy mode, which has no socket buffers and could be much cheaper. It needs a network card's driver. The relay would also
  need privileges, and its own routing and neighbor resolution.
- A real driver's DMA mapping, doorbells and completion interrupts. The discarding links have veth's softirq instead.
- `MSG_ZEROCOPY`, and io_uring's polling thread, which moves the same work to another core.
