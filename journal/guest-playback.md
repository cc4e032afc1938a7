# Playing guests in the SDK

A guest is a [linked show](guests.md), so a phone has up to five sessions on one link, one speaker and one screen. All figures are from the tests
`TestMeasureGuest...` in `e2e`, with six clusters at a time on four shared cores of a 2.8 GHz Xeon. [benchmarks.md](../docs/benchmarks.md#guests-in-the-sdk) has the final ones.

## One Viewer per guest

Each guest has a `client.Viewer` of its own, with its socket and goroutine. Recovery, NAT64, DNS and token refresh then exist once. Several engines on the host's socket would save
wake-ups, but need a demultiplexer for STUN answers, and that was not built. Guests join without the pass, which saves its five padding datagrams in a storm and costs one round trip.
The list is read when a frame arrives, and not when it is presented, so a guest's join runs during the host's buffer delay.

A guest's player takes the host's present capture-to-presentation delay as its deadline, on the host's estimate of the relay's clock. The existing steering does the rest, and
errors of that estimate cancel. The first version met the goal of 80 ms at p95 in 10 of 12 cases (83 and 97 ms in the others).

## Mouth to ear

The relay states a deadline of 100 ms, because a short deadline already means no bundles, immediate audio and audio copies. A deadline of 0 would have needed all three again.

| Version | Wi-Fi, p50 | Cellular, p50 |
|---|---|---|
| The deadline's player unchanged | 250 to 284 ms | 311 to 347 ms |
| A quantile of the audio's lateness, and each audio packet twice on the uplink | 161 to 199 ms | 197 to 245 ms |

The two changes were measured only together. The deadline's player covers lateness that recurs twice in 30 s, so each repair on the uplink or late keyframe raised its buffer. The new
one covers 97.5% of the last 8 s of audio, and lets video be late. The limit is about 100 ms on Wi-Fi and 135 ms on cellular: a 20 ms packet, 6.5 ms of Opus, both
half round trips, and 50 ms in the audio device. The rest is jitter, two hops of relay, and a margin of 15 ms.

## Sharing the link

A sender's cap gave the lowest rendition if none fitted, so sound only needed a *strict* cap. It also spares the phone from knowing a guest's renditions: if no picture follows a
cap, the allocator raises that guest's need by half. Time for which the host's picture froze in the first 30 s, beside four guests, with each run's value:

| Version | 1 Mbit/s | 2 Mbit/s | 5 Mbit/s |
|---|---|---|---|
| Guests get 80% of the host's estimate, less all sound and the host's picture | 9.4, 10.5 s | 1.2, 1.7 s | 1.2, 1.6 s |
| The same, after bundles replaced batches in the sender | 1.2 s | 0 s | 0.4 s |
| Guests paced at twice their cap, started one at a time, on a 5 s minimum of the estimate | 2.4 s | 0.7 s | 0 s |
| Bitrates by capture time, 90% of an estimate that may rise by 8% a second, sound in bundles | 1.1, 1.0, 1.3, 2.4, 1.7 s | 1.5, 0.8, 2.3, 0.4, 0.7 s | 0, 0, 0.3, 0.2, 0 s |
| No guests | 0.7, 0.7, 0.8, 0.8, 0.9 s | 0, 0.4, 0, 0.7, 0.6 s | 0.2, 0, 0, 0, 0.3 s |

Single runs vary too much to rank the last three versions by freezes. The last one raised the guests' pictures on 5 Mbit/s from about two to nearly four.

- **Wrong guess:** that the host's sender knows the link. Its estimate returned to the initial 10 Mbit/s within 8 s, on a link of 2, and the allocator and the host's rendition overshot.
  The trace fits a queue of the guests that passed for a longer route, which restored the estimate from before that queue. Only a measured estimate is restored now. The table is from before that.
- **Wrong guess:** that bytes by arrival time give a bitrate. A join's backlog made a 2 Mbit/s host look like 2.8, which stopped the guests' pictures in their third second.
- Sound alone began 200 ms before live, so a joiner heard a guest only after the host's delay: 0.8 to 1.2 s, and 2 s with that deadline. With a backlog it takes 0.2 to 0.5 s.

## The storm

Viewers spread their joins over 0.5 ms per viewer of the region, up to 3 s, which is about what a relay at its capacity needs for them. Only 300 viewers were measured, all in one process, so
the spread is a calculation. One run that shared its cores with a build and another test had 28 freezes of the host's picture.
