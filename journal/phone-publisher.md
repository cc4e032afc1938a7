# The SDK's publisher

Sellers use phones, and the SDK could only play. The WHIP client already had reconnection and failover, but its encoders were fixed, and a change of address cost a session.
[The manual](../docs/benchmarks.md#publishing-from-an-app) has the final figures and their method. Those below are from `BenchmarkUplinks`, with 8 seeds in the first row and 4 in the others.

## One client

`client.Publisher` feeds the existing client through a queue for each layer. `liverelay publish` is an app of it. The load tool's hosts and ingest use the inner client without a rate controller.

| Option for the target bitrate | Verdict |
|---|---|
| pion's `gcc` interceptor | Not tried. It runs goroutines on the wall clock, and the client is sans-I/O. |
| The capacity of `congestion.Estimator` | Not tried. It needs feedback for trains of paced packets, and only the first layer has transport-cc. |
| The estimator's queue delay and delivered bytes, with a small controller | Chosen. While a queue stands, the delivered rate is the capacity. A stall ends in a fast drain, and so lowers nothing. |

## Steps

| Change | Effect |
|---|---|
| First version: 88% of the measured capacity, a loss limit of 15% | Good on deep buffers. Behind a policer, 38% frozen with one layer, and 72% with three. |
| Video waits while the bytes in flight exceed a round trip and 200 ms | The audio's p95 on `lte_driving` fell from 760 to 435 ms, and on `lte_city` from 279 to 196. |
| Loss from the share of repairs, in the same run | Wrong: an origin that waits for a keyframe requests no repairs, so 50% loss read as 2%. The policer stayed at 35% frozen with one layer. |
| The larger of that and the feedback's loss, above 9%, and slower growth after it | The policer: 0% frozen. |
| Loss does not count for 1 s after a gap in the feedback | An outage of 350 ms had paused layers in 3 of 4 seeds, and cut 3 Mbit/s to 0.35 in one. Now in none. The run on a cluster found this. |
| A backlog of 1 s instead of 0.7 | Within the noise. On a full link, the largest layer can still lose 1 s after such an outage. |
| A new path keeps the measured capacity | On a cluster, the picture froze at 7 of 12 reported changes before, and at 2 of 8 after. The final runs had 5 of 12, so the gain may be noise. |
| A pause takes 1 s of shortage, and the wait for a resumption doubles | Pauses a minute: 4.4 to 2.9 on `lte_city`, 5.6 to 4.0 on `cell_edge`. But the audio's p95 there rose to 3 s. |
| The estimate grows only as far as the next layer needs | That was the cause: it had grown untested to 6 Mbit/s on a link of 0.5, in 22 of 24 seeds far enough to delay the audio by 2 s. Now in none. With three layers, the two changes cost 17% of the bitrate on `lte_city`. |

**What is left.** The viewers of a paused layer [still freeze briefly](#announcing-a-pause).
An unreported change costs about four round trips, and a dead origin the silence timeout of 1 s.

## A change of address

A relay follows an authenticated check with `USE-CANDIDATE` from any address, so no ICE restart is needed, and no gateway. For an unreported change, the publisher checks only its present path.
Checking all candidates would let TCP win the race after a short outage, and keep the session.

## Timeouts and probes

[The fleet's collapse](fleet-collapse.md) had hosts that left each origin after 1 s, and probed 125 gateways each time. The timeouts of successive silent sessions are now 1, 1, 2, 4 and 8 s.
The second stays at 1 s, because one dead origin says nothing about the next. A reconnection uses the first 3 gateways, and one from each of 5 ranges of growing size.
A list has no regions, so an even sample would usually miss the second nearest. The browser had both faults, and has both rules. Neither has run at the fleet's size.

**Our first rule took real deaths for an overload.** It counted a reconnection as useless if its session met silence within 30 s. With an origin's death every 8 to 15 s, detection took 2, 4, 8 and 8 s, and viewers froze for 8 to 11 s.
A late network shows itself by late answers before the silence, and a dying origin does not. So a session has now helped if its last 6 s had no answer later than half of the timeout. While late answers continue, the longer timeout stays, also beyond 30 s.
The cost: a network that is timely except for stalls of over 1 s, which are over 6 s apart, causes a reconnection at each stall. Only an answer of the abandoned origin could tell that from a death.

## Fixed encoders after a dip

A dip lowers the capacity estimate for several seconds, and the pacer then drained the backlog at 1.75 times the bitrate. Video that lags by 250 ms is now unpaced.
This is the longest delay in each of the first seconds after a dip of 2 s, in ms, on a link of 30 Mbit/s:

| Show and dip | Paced | Never paced | Now |
|---|---|---|---|
| 2 Mbit/s, dip to 1 | 891, 391, 158 | 356, 30, 30 | 296, 50, 158 |
| Three layers of 3 Mbit/s, dip to 2 | 1,191, 609, 179 | 734, 32, 31 | 759, 47, 137 |
| Three layers, dip to 1 | 415, 415, 392 | 2,000, 1,210, 459 | 2,000, 1,210, 459 |

In the last row, the paced sender did better. Requiring a short queue before the pacing stops did not restore that. Keyframes take up to 160 ms until the estimate has recovered.

## Announcing a pause
A relay noticed a paused layer only when it trailed by 1 s. The publisher now sends an RTCP APP packet, and the origin withdraws the rendition as relays do among themselves.
RTCP BYE could end the track at another server, and the PAUSED message of RFC 7728 needs a negotiation.

These are six runs each with real processes, three layers and one SDK viewer with the default delay. The uplink had a round trip of 55 ms and a policer.

| The policer's rate | Longest gap in the picture, before | After | Time frozen, before | After |
|---|---|---|---|---|
| Falls from 3.8 to 1.3 Mbit/s in 17 s | 0.29 to 1.20 s, median 0.66 | 0.17 to 0.41 s, median 0.31 | Median 1.12 s | 0.44 s |
| 1.5 Mbit/s at once | 1.1 to 3.3 s | 0.9 to 3.0 s | Median 3.2 s | 3.0 s |

The notice gains nothing in the second case, which we did not trace.
