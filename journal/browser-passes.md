# Joining with a pass in a browser

**Problem.** A browser's first frame took 2.1 to 2.4 s at p99, against the promise of 1.5 s. Two thirds of the slowest joins' time was
HTTPS. A deferred answer avoided that, but was good for one session at one relay process, needed the browser's offer first, so no backend could
supply it, and did not fit show names above 40 bytes. Its code is in b3634df.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Which path? | One session per path, or follow the nomination, or pin the first. Only the last was built. | Pin. The relay lacks the browser's ICE password, so only DTLS can validate a path, and several ClientHellos would reach one DTLS server. An observer whose replay arrives first costs the viewer 300 ms and a POST. |
| TCP | Offer it at once, or after 300 ms | After 300 ms. Otherwise one lost check could pin a whole show to TCP. |
| P5 without the token's hash | Send the token in DELETE and compare identities, or use the ICE password as the bearer token | The password. Gateways need no change, and only the session's creator has it. |
| The session's key | The nonce, or a digest of the ufrag | The digest. With the nonce, an observer with a pass of its own could take the key first. |
| The regional certificate | A new field in the key file, or derived | Derived from the key that sealed the pass and the day of its issue, with a deterministic signature. Released key files work, and no node consults its clock. |
| Telling a player to move | close_notify, a data channel, an extra track, or a CSRC | A CSRC. close_notify ends the media, and the other two change the SDP. With the mark disabled, the drain test froze for 454 ms instead of 110 (one run each, on a busy machine). |
| Where the new session starts | The cached keyframe, or the next | The next, for a move. The cached one would step back by up to a GOP, and its backlog would compete with the old session. |

## Measurements

Chromium 156 on 24 quiet cores, 6 browsers at once, the 720p demo clip, the links of showtime.toml. 400 joins gave
191 / 382 / 650 ms at p50 / p90 / p99, and 2,119 at most. The table has the mean end of each phase, in ms since the tap.

| Link | Joins | SDP applied | ICE | DTLS | Frame on screen |
|---|---|---|---|---|---|
| wifi | 120 | 17 | 53 | 91 | 114 |
| cell_good | 180 | 16 | 90 | 166 | 213 |
| cell_weak | 80 | 16 | 158 | 306 | 394 |
| cell_edge | 20 | 15 | 265 | 519 | 631 |

We had planned to build the RTCPeerConnection before the tap. That could save at most 16 ms, so it was not built.

## The slowest joins

We expected lost DTLS flights on cell_edge. Instead the two slowest joins, 1,555 and 2,119 ms, had normal handshakes on better links, and then waited for
the next keyframe. Dropping each session's first video packet, which holds the SPS and PPS, reproduced that. The relay already repeated
that packet after 200 ms, to no effect. We infer that Chromium discards the start of the slice that came before it, and does not ask for it again. The relay now
answers an early PLI with the first four packets, in order.

| First packet dropped, 10 joins | p50 ms | max ms |
|---|---|---|
| Before, two runs | 1,026 and 939 | 3,474 and 1,753 |
| After | 246 | 539 |

## With the scenario's keyframes

We then noticed that the demo clip's keyframes have 17 to 29 kB, and showtime's 50 to 70. With the fix above, a 2 Mbit/s clip with keyframes of 55 to 60 kB,
another seed and 8 browsers on 32 cores, 400 joins gave 215 / 491 / 908 ms, and 1,386 at most. The 8 slowest were all on cell_edge, where the
handshake takes 515 ms on average and the keyframe 357.

## Limits of the measurement

The freezes in docs/benchmarks.md were measured before that fix. Their one outlier, 1,937 ms, also followed a normal handshake.
The bridge gives each UDP socket its own instance of the link, so the two sessions of a move do not compete for capacity as they would on a phone.
