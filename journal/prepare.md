# Preparing the next show of a feed

Even with a pass, a swipe shows a black screen for a round trip plus a keyframe: 80 to 430 ms at the median, by link. A feed knows its
next show, so it can fetch a picture early. That must not cost much data, count as a viewer, or become a way to watch.

## Options

Only the last was built and measured.

| Option | Verdict |
|---|---|
| Play the next show muted | 7.5 MB in 30 s at 2 Mbit/s, and a viewer slot. Under a session limit it evicts the show on the screen. |
| A flag in the Hello | A relay of version 0.1.0 would ignore the flag and open a session, with the same eviction. |
| Promote the prepared connection at the swipe | It saves a handshake, and a round trip without a pass. But a stale connection (a new NAT port, a dead relay) would delay the swipe, and the sender, the playout and the session would each need a change of mode. |
| A new record type, and an ordinary join at the swipe | Chosen. Admission, placement, hedging and refusals stay those of every join. The cost is a second handshake, and often the same keyframe twice. |

The limits are judgements. One keyframe in 4 s is every second one at the usual GOP. 30 s outlasts the 3 to 20 s between the swipes of
`marketplace.toml`. 1 MB covers 8 keyframes of 100 kB with parity. The relay tests that limit before each burst, so one burst can exceed it.

## Data

These are the SRTP bytes that one viewer received in virtual time, at 55 ms RTT and 1% loss, from a 2 Mbit/s show with a GOP of 2 s
(`TestPreparationHoldsARecentKeyframeAtABoundedCost`). They exclude the handshake, the uplink, and the IP and UDP headers.

| Lowest rendition's keyframe | First second | All 30 s |
|---|---|---|
| 60 kB | 65 kB | 529 kB |
| 12 kB | 14 kB | 116 kB |

Against `liverelay dev` of version 0.1.0, the viewer got no SRTP, ended the preparation after 3 s, and played normally after `Play`.

## Swipes

`marketplace.toml` at `cores8`, shrunk 8 times, for 40 s, with 8 shows, no fault, almost no arrivals and every viewer swiping. There is
one run of each, with about 240 taps. They ran side by side on a busy machine, so only large differences mean anything.

| `prepare_share` | 0 | 1 |
|---|---|---|
| First frame p50 / p95 in ms, `wifi` | 81 / 490 | 0.7 / 3 |
| `cell_good` | 130 / 595 | 0.8 / 3 |
| `cell_weak` | 294 / 510 | 1.0 / 278 |
| `cell_edge` (15 and 13 taps) | 429 / 659 | 1.2 / 786 |
| Settled p50 / p95 in ms | 315 / 1,340 | 280 / 1,049 |
| Live delay p50 in ms | 925 | 925 |
| Impaired seconds | 0.7% | 1.7% |

The picture comes at once, and motion about as soon as before. On the weak links, some swipes had no keyframe after 1 s and were ordinary joins.

The impaired seconds looked like the prepared keyframe disturbing the show that still played. The records do not show that: most freezes
after a tap's first second fall between 22 and 24 s in both independent clusters, which points to a stall of the machine, and they do
not gather in the second before a swipe. A run on a quiet machine has yet to confirm this.

## What failed

After a network change, the Leave went to the old socket, so the prepared slot stayed taken for 5 s. The test with a relay of
capacity 1 found it. The Leave now uses the new network, and the relay accepts it from there. It was also
lost when `Play` followed the change at once.

## What remains

The limits apply to each connection. A valid token can fetch every keyframe by reconnecting, and can fill a relay's prepared slots,
which denies others their preparation but no viewer slot.
