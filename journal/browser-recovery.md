# Joining and recovering in a browser

**Problem.** A browser cannot resume, and reports a dead relay only after seconds. The goal is a freeze under 1.5 s after a crash.
A new session also needs HTTPS, which is slow on a lossy link and impossible while the gateways are down.

Passes have since replaced the deferred answers of this entry: see [browser-passes.md](browser-passes.md).

## Detection

The player reads the candidate pairs' byte counters every 60 ms. Frames cannot be the signal, because a silent host would then make
every viewer reconnect. So an idle relay sends an empty receiver report every 100 ms, and 350 ms of silence starts a new session
beside the old one. In one run with the host 6 s late, the player kept its session.

## Skipping HTTPS

| Option | Result |
|---|---|
| The token in the ufrag | Not built. A JWT does not fit in 192 bytes. |
| The token over a data channel | Not built. It needs SCTP in the relay, and round trips to set that up. |
| An open standby session | Not built. It doubles the handshakes and the slots. |
| An SDK ticket in the ufrag, with the answer written in JavaScript | Not built. It adds a quorum call, although the browser does a full handshake anyway. |
| A deferred answer: the gateway seals the request into the ufrag | Chosen. The player holds an ordinary answer and applies it later. |

A deferred answer is not a ticket: it starts a new session with a full handshake. It still has the properties of P2 and P5. Its
password is a MAC over the ufrag and the fingerprint of one relay process, so that process alone enforces single use, from memory,
and a restart voids it. It carries the token's identity and pins the offer's certificate. The price is that a refusal is silent,
and that an answer outlives its token by up to 5 minutes. A first join still needs one HTTPS exchange, but it can precede the tap.

## Measurements

`liverelay-load browser scenarios/showtime.toml --trials 12` with all six measurements, Chromium 156, the 720p demo clip, one run.
The 8-core machine had a load average of 40 to 50, so the figures are pessimistic and small differences mean nothing.

| ms | p50 | p90 | max |
|---|---|---|---|
| Join on a new HTTPS connection | 613 | 1,585 | 2,292 |
| Join on an open connection | 451 | 967 | 1,587 |
| Join with a deferred answer | 265 | 636 | 969 |
| Crash, recovery over HTTPS | 916 | 1,402 | 3,329 |
| Crash, recovery with a deferred answer | 873 | 1,275 | 1,454 |
| Network change | 668 | 1,275 | 1,762 |

For joins the gain is clear, although the warm and deferred rows also spend the radio's wake delay before the tap. For a crash we
expected a full round trip, but the median gain is within the noise: the HTTPS connection is still open, and detection dominates.
The worst case improved, in a single trial on the weakest link. The deciding result is `TestPlayerRecoversOverEmulatedLink`, in
which video continues after the relay and the only gateway are killed together.

## Failures

- The first link bridge dropped UDP from interfaces other than loopback, and accepted their TCP. Chromium moved to ICE-TCP within
  a second, so the first figures measured TCP. The bridge now treats all sources alike, and `getStats` shows only the UDP pair.
- close_notify carries no reason. A replaced host, or a viewer over the session limit, would reconnect and evict its successor
  forever. The relay now remembers final reasons for a minute, and DELETE returns them with status 410.
