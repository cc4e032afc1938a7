# Leaving a dead region: publishers and browsers

**Problem.** The browser's modules and the ingest server knew one gateway. `liverelay publish` knew several, and gave each 0.4 s in turn after 1 s of silence, so
with three gateways in a region `host_recovery_ms` was 2.3 s at p50 in `big-night.toml`. A region whose gateways answered, but whose relays did not, cost 2 s for each gateway.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Post the offer to all gateways at once | Each accepts it, so every failover would open a session in every region, just when the survivors are busiest. The token would go everywhere. |
| Let the app group its gateways by region | It needs a second syntax in three places, and still waits once for each dead region. |
| Learn the other gateways from the bootstrap document | A client that starts beside a dead region has no document. |
| Keep a connection to each gateway open | It costs the gateways ten times the connections, all day. |
| **Probe all gateways at once, without a token, while the relay is silent** | |

The probes overlap the silence timeout, and leave open connections, so the offer takes one round trip. They also say whose fault it is: a gateway is *lost* only if another
has answered 200 ms ago. In the client's own outage none answers, and it keeps its session and its region. If the relay and the session's gateway are both lost, a publisher gives up after 600 ms.

Each answer has the header `Liverelay-Region`. After a 503 or a late answer, the client tries the other gateways of that region last, because they share its relays.

A player does not probe when its relay falls silent, because a crash would then cost 6,000 handshakes at each listed gateway. It probes once a second relay is silent too, or a request has taken 400 ms.

The shipped pages get `regions[].gateways` as a module, which loads beside the others. A request for the bootstrap document would have delayed the first frame.

## Measurements

`host_recovery_ms` in `big-night.toml` at `cores32`, for the hosts of a dead zone and of a dead region together. The load tool then added no delay to HTTP, so a real host needs one round trip more.

| | p50 | p95 | max |
|---|---|---|---|
| Each gateway in turn, two runs on other machines | 2,300 and 2,587 | 2,752 in the second | |
| Probes, seeds 931 and 932, about 500 hosts each | 1,128 and 1,095 | 1,290 and 1,260 | 1,370 and 1,350 |

We did not measure the probes without the shorter timeout.

`go run ./scripts/e2e -v -count 8 -run SurviveTheirRegion` stops a region's processes with SIGSTOP, on loopback and 4 cores of a busy machine. These are the longest times without a frame at a viewer, in ms, over 8 or 16 runs.

| Client that moves | The region dies | Only its relays die |
|---|---|---|
| `liverelay publish` | 608 to 715 | 1,760 to 1,824 |
| RTMP through ingest | 622 to 672 | 1,761 to 1,825 |
| Chromium as a host | 783 to 1,156 | 1,903 to 2,232 |
| Chromium as a viewer | 1,033 to 1,529 | 1,650 to 2,078 |

When only the relays died, Chromium's host first needed 2,965 to 3,563 ms. It now halves its silence timeout of 2 s once any gateway answers.
A run before that change, at a load average of 50, gave 1,744 and 3,625 for Chromium as a host, and 1,498 and 2,587 as a viewer.

## What remains

- A region whose gateways answer while all its relays are silent costs the whole silence timeout, and 0.75 s for the gateway's answer. The gateway cannot answer sooner without
  refusing hosts in a burst of starts, when origins answer late.
- The probes cannot tell a publisher's blocked UDP from relays that only it cannot reach. After three failed sessions it changes its region in both cases.

## A browser's own outage

A Chromium `Publisher` with one TLS gateway in each of two regions lost all its packets for a while, on loopback. It kept its region after 3.3, 3.5, 4.2 and 7 s, and changed it after 17 s.
A new `Publisher` in the same page, 4 s later, also went to the other region. With two gateways in its region, one outage of 3.5 s moved it to the second. Each is one run.

The likely cause, which no packet trace has confirmed: requests to the first gateway share an HTTP/2 connection whose retransmission timer has backed off, while the others get new connections.
A page cannot replace that connection. Waiting for it would keep the host off air for up to the outage's length again, so the client takes the gateway that answers.
`liverelay publish` opens new connections, and kept its region through outages of 0.5 to 6 s.
