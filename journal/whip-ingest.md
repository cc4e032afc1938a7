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

[Benchmarks](../docs/benchmarks.md#one-heavy-rendition-through-ingest) has the runs: 3.5 to 3.8 frames a second became 28.8 to 28.9, without a freeze. The viewer on 1 Mbit/s ends on the lowest rendition, because an upgrade
may need only 70% of what the audio leaves, and the middle one has up to 700 kbit/s. In single runs, viewers on 1.2 and 1.5 Mbit/s ended on the middle one.

The first version of the benchmark showed a freeze of 0.4 to 1.1 s on 15 Mbit/s without ingest. Its subtests share a process, so that viewer began with the capacity of the previous one's 1 Mbit/s. It froze
in none of four runs without that memory. A phone pays the same if its link becomes 15 times faster within 2 minutes, on the same network.

We expected about 190 ms more delay, but that is ffmpeg's time for MPEG-TS with B-frames. An SDK viewer showed 27 to 55 ms more with a buffer of 100 ms, and 1 ms less to 13 ms more with 800 ms. We suspected the timestamps, but the delay is read from the pictures,
and their capture times were 11 ms late (4 ms without ingest). Top keyframes were complete at the viewer at most 146 ms after their capture times, which is within that buffer. In the first seconds, capture times were 0.1 to 0.3 s late, because the origin's first sample includes the start of ffmpeg.

With the flash clip, sound and picture were 1 to 11 ms apart through ingest, in three runs. A first attempt decoded only 3 of 427 frames: the check's own ffmpeg needs `-fps_mode passthrough` for ingest's stream.
Single runs also covered media over TCP with UDP blocked, a replaced host that returns through another server, and Chromium's three layers, which gave 720p after 0.5 s. OBS and Safari were not run.

An independent check, in single runs with small pictures, found no fault with audio or video alone, a changing size, a paused top layer, 10% loss each way, outages of 0.6 and 2.5 s, or a deadline with a cue. With eight shows, and two more that were refused,
the deaths of an origin and a relay froze one viewer for 0.5 s. 960 invalid, malformed or abandoned offers started no ffmpeg, and left no socket. The answers lacked the gateway's region, by which publishers tell a final refusal from a proxy's.
