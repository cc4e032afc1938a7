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

MEASUREMENTS

## What remains

- A region whose gateways answer while all its relays are silent costs the whole silence timeout, and 0.75 s for the gateway's answer. The gateway cannot answer sooner without
  refusing hosts in a burst of starts, when origins answer late.
- The probes cannot tell a publisher's blocked UDP from relays that only it cannot reach. After three failed sessions it changes its region in both cases.
