# WHEP playback on lossy links

## Problem
Without any fault, the load tool's WHEP player was impaired in half of its seconds, so its figures under overload said nothing. Both the player and the relay were at fault.

| Part | Defect | Change |
|---|---|---|
| Player | It played 2% fast until its buffer was empty, so every keyframe was late. It ignored the playout-delay extension. | It follows libwebrtc's `VCMTiming` and `JitterEstimator`, and stretches the sound to meet the picture. |
| Relay | The requested playout delay covered one repair, but not the wait for the next frame that reveals a loss. It also followed each keyframe's size, in steps that a browser applies at once. | It covers two repairs, and has 25% of hysteresis. |
| Relay | Browsers request no audio repairs. At 1% loss, 40% of the seconds had concealed audio. | After a NACK, each audio packet also carries the previous one (RED). |
| Relay | Polled every 100 ms, the pacer passed half of the frames. | An overloaded relay has the SDK's credit for late polls, and requests 200 ms more delay. |

## Figures
`steady.toml` at `cores8` with `--shrink 5`: 300 viewers, one run per row.

| Player | Relay | Audio | Impaired seconds, % | Live delay p50 / p95, ms | Egress ratio |
|---|---|---|---|---|---|
| Old | Old | No | 48.0 | 162 / 695 | 1.05 |
| New | Old | No | 19.0 | 229 / 962 | 1.06 |
| New | New | No | 1.2 | 362 / 962 | 1.06 |
| New | Old, 50 viewers | Yes | 42.7 | 262 / 595 | 1.06 |
| New | New | Yes | 3.8 | 329 / 995 | 1.09 |

Only rows with the same player compare relays. The model was written from libwebrtc's formulas, and its frame times were not compared with a browser's.
Its audio is simpler than NetEq: it buffers at least 150 ms, and its stretching of 4% never counts as a wrong speed.

RED was checked in headless Chromium, with an RTT of 110 ms and 3% loss for 30 s. It concealed audio 51 times without RED, and twice with it.

In virtual time with one poll every 100 ms, 4 to 21 of 600 frames arrived within the playout delay on three links. The credit alone gives 504 to 571, and the added delay 571 to 595.

## Under overload
`brownout.toml` at `cores8` with seed 201 and the new player, one valid run per figure. Every run **fails** limits that the SDK meets.

| Relay | Impaired before the fault, % | During it | After it | Stalls, ms per minute |
|---|---|---|---|---|
| Old | 46.0 | 88.6 | 44.9 | 6,325 |
| With the changes above, two runs | 6.5; 6.5 | 80.4; 73.3 | 4.4; 3.4 | 8,261; 9,798 |
| And the lateness doubled | 6.7 | 76.4 | 3.8 | 5,349 |
| The whole lag as lateness instead (chosen) | 6.7 | 37.0 | 4.9 | 2,802 |
| Twice the whole lag | 6.5 | 38.2 | 3.7 | 4,500 |

We had wrongly taken the pacer for the main cause. Lateness was the lag's growth since the last skip, so the overload control did not see viewers who skipped in every GOP.
Unlike the measured build, the shipped code keeps that subtraction for a viewer's first 3 s.

## Not solved
- A join with a pass has fixed payload types, so it gets no RED. That needs a new version of its format.
- cell_edge needs more than the 500 ms that a relay requests at most. With audio, 30% of its seconds stay impaired.
