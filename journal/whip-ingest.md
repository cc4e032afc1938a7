# WHIP at the ingest server

## Problem

Relays do not transcode. In a trial, a WHIP host with one rendition of 4 Mbit/s gave a browser on 1 Mbit/s 82 frames in 22 s, and the SDK was frozen for 10.6 of 12.2 s.
The only way to a ladder was `liverelay watch`, ffmpeg and RTMP under a second name, with 2.3 s of delay.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| The origin hands a show to a transcoder | The host changes nothing | A show would have two sources, and a new scheduler |
| The gateway sends a marked token's offer to an ingest server | One URL | Gateways would have to know ingest servers, which have no keys and are not members |
| Ingest serves only `POST` and `DELETE` | Least code | Our own publishers would lose cues, guests, their rank and their admission |
| **Ingest looks like a gateway** | Every publisher works unchanged | A session's requests must reach one server |

It uses the relay's `peer` and `rtpmedia.Receiver`, and the gateway's HTTP handling. The upstream publisher's admission and reconnect value go to the host, and come back in its next offer, so the server still has no state
that outlasts a session. Without the admission, the test's host could not move to the second server with its expired token.

An answer without simulcast would save the uplink, but a browser then keeps its first encoding, which is the smallest on our page. A fixed top layer would stop when the browser pauses it. So the server follows the largest layer that arrives.

Each datagram is offered to every peer, in place of the relay's table of paths. A server has one show for two cores, so the copies are few.

## Result

[Benchmarks](../docs/benchmarks.md#one-heavy-rendition-through-ingest) has all runs: 3.7 to 4.0 frames a second became 28.9 to 29.2, without a freeze. The viewer on 1 Mbit/s ended on the lowest rendition in all three, although the middle one has at most 700 kbit/s.

We expected about 190 ms more delay, which is the time in ffmpeg. An SDK viewer showed 22 to 39 ms more with a buffer of 100 ms, and 10 ms less to 27 ms more with 800 ms. We did not isolate the reason. Probably the buffer is counted from the audio, which passes
ffmpeg sooner, so that the video has less margin against loss.

With the flash clip, sound and picture were 1 to 11 ms apart through ingest, in three runs. A first attempt decoded only 3 of 427 frames: the check's own ffmpeg needs `-fps_mode passthrough` for ingest's stream.
Single runs also covered media over TCP with UDP blocked, a replaced host that returns through another server, and Chromium's three layers, which gave 720p after 0.5 s. OBS, Safari and a host on a lossy uplink were not run.
