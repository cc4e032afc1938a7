# The SDK's engine in a browser, and why it is not shipped yet

**Problem.** A browser freezes at every relay crash and at half of its network changes, because WebRTC has no resumption and a short buffer. The SDK hides both.

**Result.** The SDK's engine compiles to WebAssembly without a change, and plays in Chromium from unchanged relays, with tickets. Over WebTransport
datagrams, 1 of 20 trials froze at a crash, against 20 of 20, and 1 of 20 at a network change, against 10 of 20. The code is in
[experiments/webtransport](../experiments/webtransport). A model made the measurements, at commit 909628e.

## Why it is not shipped

1. **It needs a fork of quic-go.** As released, that library's congestion window lets 6 to 90 of 900 frames through a lossy link.
2. **It costs the server about 8 times the CPU time** behind a proxy, which also hides the viewer's address from proofs, credits and limits.
3. **It costs the viewer** a download of 1.9 MB against 22 kB, and 1.6 times the CPU time, on a server's core. Nothing has run on a phone.
4. **It cannot replace WebRTC.** iOS, Firefox on Android, blocked UDP and each first tap still need that, so it would be a second player.
5. **P7 is open.** QUIC's handshake precedes admission, a script cannot read its refusal, and standbys double the handshakes of a join storm.
6. **Its gain comes from an 800 ms buffer,** which an auction does not have. The WebRTC player [meets a deadline](browser-deadline.md) without it.

It becomes worth building if many viewers return to the web player on Android. The order would be: terminate QUIC inside the relay, let `prepare()` load the
engine and open one standby transport, keep WebRTC for the first tap and as the fallback, and gate the release on a mid-range phone. P1 to P5 would hold
unchanged, because the tickets and SRTP run inside the datagrams. A resume takes one round trip only on an open transport, and three after a network change.
The measurements support a first frame below 180 ms at p50 and 350 ms at p90, and at most 10% of viewers with a freeze at a fault.

## Method

Headless Chromium 156, 720p at 2 Mbit/s with audio, keyframes of 55 to 60 kB, the links of `scenarios/showtime.toml` in their shares,
3 relays, and a pass. Variants alternated on the same links, on 4 cores of a busy machine. 20 trials give no p99.
In the prototype, a worker runs `internal/native/viewer`, Opus and WebCodecs. The page draws on a canvas, an AudioWorklet plays the
sound, and a proxy in front of each relay unwraps the datagrams. The weak link's MTU was raised from 1,280 to 1,500 for all variants.
The data channel's SDP exchange was not shaped: it stands for an offer made from a pass.

## Measurements

| p50 / p90 / max ms, 20 trials each | WebRTC | WebTransport | Data channel (pion) |
|---|---|---|---|
| First frame, engine loaded, transport open before the tap | 275 / 446 / 853 | **161 / 300 / 488** | 154 / 313 / 934 |
| The same, for a page's second join | | 128 / 272 / 430 | |
| First frame, engine loaded, no open transport | 275 / 446 / 853 | 259 / 478 / 811 | not run |
| Longest frame gap at a relay's SIGKILL, standby open | 501 / 701 / 935 | **68 / 102 / 726** | 71 / 107 / see below |
| Trials over 200 ms | 20 | 1 (RTT 200 ms, 5% loss) | 1 |
| Longest frame gap at a notified network change | 176 / 386 / 878 | **64 / 103 / 462** | 106 / 4,765 / over 30 s |
| Trials over 200 ms | 10 | 1 (the same link) | 8 |
| Time to open a transport, RTT 55 and 110 ms | | about 165 and 340 | about 450, and 700 to 3,200 |

- A gap of 50 to 70 ms is undisturbed playback here. The engine buffers 800 ms, and the WebRTC player 180 to 490 ms.
- Each WebTransport crash ended in a ticket resume in a higher epoch. With three relays, both alternates were usually open by then.
- Without a standby, 10 more crashes were all hidden (48 to 76 ms). Only 4 of them had no second transport open, all at an RTT of 25 or 55 ms.
  So a standby matters for slow links and for the herd's handshakes.
- The data channel's worst figures are partly the prototype's policy: it replaced handshakes older than 1 s, and one trial never recovered.
  With an ICE restart in place of a new connection, 4 of 5 changes were hidden, and the weak link froze for 1,249 ms.

| 30 s of playback, 2 runs: frames shown of 900, freezes over 200 ms | 3% loss, RTT 110 ms | 5% loss, RTT 200 ms |
|---|---|---|
| WebRTC | 884 and 894, none | 850 and 864, 5 and 4 freezes |
| WebRTC with `jitterBufferTarget = 800` | 894 and 899, none | 882 and 897, none |
| WebTransport, quic-go as released | **90 frames** (1 valid run) | **6 and 10 frames** |
| WebTransport, QUIC's window and pacer off | 856 and 883, none | 838 and 862, none |
| Data channel, `SetSCTPMinCwnd` of 4 MB | 859 and 864, none | 864 and 865, 2 and 0 freezes |

So steady playback is no reason to change: the buffer explains the gain. The canvas dropped 2 to 7% of the frames on busy cores,
and under 1% with one browser. A larger WebRTC buffer does not hide faults: one trial froze 800 ms at both a crash and a change.

| Picture returns after an outage of 8 s, RTT 55 ms | Same address | New address, notified |
|---|---|---|
| WebRTC | 0.4 to 1.9 s (6 outages) | 0.3 to 0.4 s (3) |
| WebTransport, a handshake is never cancelled | 0.4 to 1.5 s (9) | 0.3 to 0.4 s (3) |
| WebTransport, new handshakes every second | **2.9 and 30 s** | **6.9 and 9.4 s** |
| Data channel with ICE restart | 0.9 to 1.3 s (3) | 0.9 to 1.6 s (3) |

| Cost | WebRTC | Prototype |
|---|---|---|
| Download | about 22 kB with gzip | 9.2 MB, 2.6 MB with gzip, **1.9 MB with Brotli**: 3 s at 5 Mbit/s |
| The same without `crypto/tls`, `x509`, `net` and JSON (a size test that does not run) | | 1.4 MB with Brotli. Go with only `fmt` is 0.56 MB. |
| Start-up, served from loopback | | 200 to 450 ms, of which 130 to 210 ms is the warm-up |
| Engine (AES-GCM, parity, playout) and Opus, share of a server core | | 3.3% and 3.2%; 8 to 12% and 6 to 9% with loss on busy cores |
| All of Chromium, software decoding and drawing, one run | 60% | 96%, or 117% with the data channel |
| Server cores for 100 viewers, 2 runs with a Go client | 0.12 to 0.13 (SDK over UDP) | 0.13 to 0.15, plus **0.82 to 0.94** for the proxy |

## Findings that any implementation meets

1. **quic-go 0.66 applies Reno to datagrams, and has no hook.** The measurements skipped the `CanSend` and `HasPacingBudget` tests in
   `internal/ackhandler/sent_packet_handler.go`. The relay's own congestion control still applies. Production needs a fork or its own sender.
2. **Chromium throttles WebTransport handshakes per page.** Its source delays a new one by 10 ms, doubled for each pending or
   penalized one, up to 60 s. A penalty lasts up to 5 minutes. That fits the 30 s row. The engine's probes must not each open or cancel a
   transport. The relays shared one IP address, which is the worst case.
3. **The first parity repair stalls the engine for 130 ms, and takes its memory from 8 to 42 MB.** Without assembly,
   `klauspost/reedsolomon` builds its 16-bit tables on first use. That raised the first frame's p50 from 161 to 290 ms. The prototype
   builds them before the tap. Better: an 8-bit loop in `internal/native/chunk/parity.go` for such targets. The fault and loss runs were without this fix.
4. **A chunk of 1,232 bytes does not fit** in QUIC or SCTP at an MTU of 1,280. Lower `chunk.MaxShardSize` by about 32 bytes for
   QUIC, or force the existing fragments. Neither was tested. Chromium sent at most 1,215 bytes, and WebKit states 1,024, so padded requests must shrink.
5. The first request fits in the CONNECT URL, so a join on a new transport needs no round trip beyond WebTransport's own.
6. **A bug in `internal/loadtest/browser/bridge.go`:** a browser socket that gets the port of a closed probe socket inherits its
   unshaped link. About 6 of 223 sockets did, which made the figures slightly optimistic. It is fixed since.
   The join rows have the fix. The fault and loss rows do not, and one loss run was discarded for it.

## Other browsers (read, not tested)

| From MDN's compatibility data, December 2026 | Android Chrome and WebView | iOS Safari and WKWebView | Firefox |
|---|---|---|---|
| WebTransport with certificate hashes | 100 | 26.4, only with `createWritable()` | 125 |
| `VideoDecoder` | 94 | 16.4 | 130, not on Android |
| A data channel in a worker | 130 | 15 | 144 |
| `RTCRtpScriptTransform` | 141 | 15.4 | 117 |
| `jitterBufferTarget` | 124 | 27 | 115 |

moq-dev/moq turned WebTransport off on all WebKit browsers (pull requests 2417 and 3655), because streams stop after 16 MiB (WebKit bug 319818).
One user reports working datagrams on iOS 26.6. WebKit fixed a loss of datagram bursts in August 2026 (pull request 71048), and it is
unknown here which releases have either the bug or the fix. A canvas has no native picture-in-picture, and iOS interrupts an `AudioContext`.

## The alternatives

- **(b) Data channel.** Equal once open, and it reaches iOS 16.4. But it opens in about 7 round trips with pion, and slowly under loss.
  SNAP would save two, and was an origin trial in Chrome 151. The relay would need SCTP, and DTLS state that it now frees. It is the choice for iOS if
  WebTransport fails there. The page's code is the same.
- **(c) WebRTC with a standby or an encoded transform.** Not built. A standby alone leaves the 350 ms of detection and needs a
  keyframe in a second decoder. Hiding that takes an own buffer, WebCodecs and a continuation, which is the engine again in TypeScript, without tickets or parity.
- **(d) MoQ.** Not built. Its streams are under QUIC's congestion control, which failed above with Reno; moq-dev now defaults to a delay-based one.
  It has no per-viewer SRTP, tickets or epochs, and its proposed move between relays resumes at a group boundary (pull request 2490). No measurements of
  first frame or failover under loss were found, from moq-dev or Cloudflare.

Not tested: join storms and crash herds, drains, cues, audio quality and lip sync, background tabs, and changes that the page is not told of.
