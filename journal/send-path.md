# io_uring and AF_XDP

## Problem
`sendmmsg` takes 61% of a relay's CPU time ([forwarding](forwarding.md)). Two questions were open: whether another kernel interface is
cheaper, and how much of that time is the receive path, which loopback charges to the sender.

## Options
[`experiments/sendpath`](../experiments/sendpath/README.md) defines the links and methods, and has the command. Each cell is CPU ns per
1,200-byte datagram: the median and range of three alternating rounds. The kernel refused no method.

The figures are from one core of a busy 8-core AMD EPYC virtual machine, so trust only the ratios.

| Link | Method | 1 packet per destination | 7 | 14 | 28 |
|---|---|---|---|---|---|
| loopback | sendmmsg | 5,555 (4,768–5,633) | 1,685 (1,576–1,758) | 1,061 (997–1,160) | 1,068 (787–1,123) |
| | uring | 5,462 (5,236–7,106) | 1,755 (1,746–1,814) | 1,084 (1,036–1,194) | 1,112 (975–1,127) |
| | uring-zc | 6,531 (6,502–8,092) | 1,973 (1,900–2,058) | 1,215 (1,169–1,480) | 1,172 (1,139–1,214) |
| | uring-zc-fixed | 6,335 (6,236–7,463) | 1,912 (1,745–1,969) | 1,310 (1,236–1,329) | 1,153 (979–1,157) |
| veth | sendmmsg | 6,462 (6,295–7,875) | 1,879 (1,794–2,022) | 1,306 (1,217–1,392) | 1,103 (986–1,127) |
| | uring | 7,081 (6,685–7,762) | 1,983 (1,924–2,063) | 1,266 (1,097–1,340) | 1,073 (977–1,096) |
| | uring-zc | 9,126 (7,330–9,240) | 2,102 (1,956–2,294) | 1,421 (1,264–1,532) | 1,115 (1,074–1,238) |
| | uring-zc-fixed | 9,313 (7,916–9,648) | 1,997 (1,840–2,206) | 1,454 (1,319–1,601) | 1,244 (1,142–1,253) |
| | af-xdp | 3,818 (3,205–3,852) | 3,152 (3,103–3,581) | 3,075 (2,775–3,734) | 3,588 (3,047–3,658) |
| veth-discard | sendmmsg | 4,754 (4,655–6,156) | 823 (748–860) | 381 (359–461) | 312 (252–314) |
| | uring | 5,253 (4,755–6,079) | 883 (868–924) | 406 (387–509) | 315 (286–330) |
| | uring-zc | 6,458 (5,968–7,391) | 992 (889–1,000) | 453 (415–530) | 266 (251–278) |
| | uring-zc-fixed | 6,129 (5,903–6,630) | 906 (796–955) | 397 (387–521) | 246 (202–250) |
| | af-xdp | 1,966 (1,947–2,117) | 2,084 (1,919–2,181) | 1,789 (1,646–2,349) | 1,751 (1,594–2,295) |
| veth-discard-software-gso | sendmmsg | 5,519 (5,510–5,826) | 1,921 (1,804–1,925) | 1,286 (1,175–1,616) | 1,180 (1,016–1,281) |
| | uring | 6,034 (5,897–6,239) | 1,900 (1,861–2,149) | 1,257 (1,157–1,672) | 1,214 (1,011–1,325) |
| | uring-zc | 6,553 (6,419–7,143) | 2,046 (2,011–2,108) | 1,387 (1,227–2,119) | 1,383 (1,009–1,387) |
| | uring-zc-fixed | 6,074 (5,823–6,337) | 2,048 (2,013–2,210) | 1,320 (1,247–1,538) | 1,289 (1,074–1,418) |
| | af-xdp | 1,948 (1,835–2,097) | 2,085 (2,023–2,169) | 1,637 (1,607–2,150) | 2,110 (1,696–2,261) |
| qdisc-discard | sendmmsg | 4,071 (3,642–4,297) | 627 (587–670) | 290 (273–372) | 267 (204–267) |
| | uring | 4,565 (4,340–4,848) | 701 (572–727) | 313 (306–390) | 256 (211–288) |
| | uring-zc | 5,076 (4,912–5,160) | 795 (677–803) | 405 (325–442) | 219 (176–221) |
| | uring-zc-fixed | 4,921 (4,825–4,930) | 602 (601–665) | 408 (291–420) | 189 (178–195) |

## Findings
The relay sends about 10 packets per destination, so the columns for 7 and 14 apply.

- **io_uring gains nothing.** It runs the same UDP code, and `sendmmsg` already shares one kernel entry among many sends.
- **Zero-copy gains only at 28 packets**, by about a fifth with a registered buffer, and only if nothing segments or delivers them.
- **AF_XDP in copy mode wins only at one packet per destination.** At 7 and 14 it costs 1.7 and 2.4 times as much on `veth`.
- **Segmentation is the largest part of a send.** With segmentation and delivery removed, a send costs 36 to 49% of what it does on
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
