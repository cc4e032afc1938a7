# Real publishers on bad links

**Problem.** Every loss test used our own publisher. ffmpeg 9.0.2 over 50 ms with 0.5% loss left Chromium with 118 of 1,350 frames.

**Method.** `e2e/host_link_test.go` puts any WHIP client behind the link emulator. ffmpeg published over a 50 ms round trip, and a stock
Chromium 156 watched through a second relay over 20 ms, for 45 s. The old and the new code ran alternately, three times each, on an idle
32-core machine with 12 such cases side by side. Ranges cover the three runs, which share one loss seed.

## Loss

ffmpeg acts on a NACK only if it is alone in its datagram, and it offers no PLI. So each lost packet cost the rest of a 250-frame GOP.
The answer now accepts `rtcp-rsize`, and feedback goes out without a leading report.

| Loss each way, at 2 Mbit/s | Frames before | Frames after | Freezes after | Video buffer after, ms |
|---|---|---|---|---|
| 0.5% | 118 | 1,348 to 1,349 | 0 | 52 to 78 |
| 2% | 6 to 7 | 1,349 to 1,350 | 0 | 97 to 120 |
| 5% | 5 | 1,350 to 1,351 | 0 | 125 to 158 |
| 5%, each retry requested once | | 1,350 to 1,351 | 1 in three runs, of 214 ms | 175 to 212 |
| 5%, playout delay ignores upstream stalls | | 1,346 to 1,350 | 0 | 66 to 78 |

Chromium's `freezeCount` was 0 in every old run, because it counts a freeze only when the picture moves again. The frame count exposed it.

- **Retries are requested twice** from a host without PLI, which shortens the longest repairs and saved about 50 ms of buffer.
- **The playout delay covers stalls before the relay.** It costs about 65 ms at 5%, and against our guess prevented no freeze in these
  runs. Chromium counts a freeze only from 183 ms. In one side-by-side run on an overloaded 8-core machine, gaps of over 100 ms on screen fell
  from 21 to 3, so we kept it on that thin evidence. Two more runs there had 14 and 7 such gaps with it, and one freeze of 249 ms.
- **ffmpeg reads one datagram per frame.** Our ten keepalives a second would queue ahead of NACKs in a video-only show below 11 frames a
  second. It now gets none, and at most one report per two frames. We read this in its source, and did not reproduce it.
- **A first keyframe that was lost whole** was never requested, because the first packet that arrived was a P slice.

Chromium and our own publisher needed no change at 5%. GStreamer's `webrtcbin` retransmits only with `do-nack`, which our example now
sets. libnice sent no UDP to a loopback address, so the earlier GStreamer tests must have run over ICE-TCP. `whipsink` is in
gst-plugins-rs, which we did not find in Debian 12 or conda-forge.

## The handshake

We dropped and duplicated each datagram in turn, once each.

| Fault | Before | Now |
|---|---|---|
| None | 1.1 s: ffmpeg discards the first ClientHello, and ours came again after 1 s | Three copies; 0.1 s in a trace with two |
| A lost ClientHello | 3.1 s | As without the fault |
| ffmpeg's flight or our Finished lost | 1 s more | The same |
| ffmpeg's Finished lost | No video, because ffmpeg never repeats it | The keys are installed without it, as in TLS False Start |
| Our Finished duplicated | 10 frames a second, one per keepalive | A keepalive every 8 ms once ffmpeg echoes the record. NACKs then queue, so repairs are unreliable. |
| close_notify | ffmpeg was still blocked after 35 s, past its 30 s consent timeout | Not sent |

We looked for a datagram that ends ffmpeg at once. A close_notify padded to 1,400 bytes and an empty datagram both left it running.
Only an ICMP error does, and a relay that shares one port among all sessions cannot send one without privileges.

## Slides

ffmpeg holds audio back until the next video frame, so at 1 frame a second it sends 50 packets at once. The WHEP sender took more than 25
for an outage and skipped them: Chromium got 943 to 1,077 of 2,250 packets. The limit now includes the video frame interval, and it got all
2,250, with no concealment.

## A suspension

After SIGSTOP for 4 s, ffmpeg continues its timestamps and runs at 1.05 times real time for 80 s. Chromium's video timing does not follow
that. The timeline now restarts after a pause, and removes a growing lead gradually, so video timestamps advance in real time. The table
covers the 40 s that start 1 s after the suspension.

| Audio | Picture minus sound, ms | Frames of 1,260 | Freezes | Mean audio buffer, ms |
|---|---|---|---|---|
| Before | -1,951 to 1,973, the limit of the probe | 954 to 1,033 | 0 to 3 | 377 to 414 |
| Contiguous timestamps: Chromium speeds up by 5% | -230 to -40 | 1,248 to 1,250 | 0 | 293 to 379 |
| The relay drops 2%, Chromium speeds up by 3% (chosen) | -154 to -17 | 1,258 to 1,260 | 0 | 113 to 168 |

We expected Chromium to absorb all 5%. On a beep with silence it removed about 4%, and its buffer grew by 35 ms every 4.5 s.
Dropping all 5% was not built: it would cut the sound every 400 ms. We did not listen to speech or music.

## Intra refresh

Starting at a recovery point was not built: WebRTC players wait for an IDR frame, and a relay cannot make one without decoding. The
origin refuses the host after 10 s, which lets an encoder that answers PLI stay. Any GOP that outgrows the cache has the same effect, so
that is refused too, but only 30 s later, because x264's default GOP exceeds 4 MiB from 4 Mbit/s on.

## Pixel formats

x264 keeps the pixel format of its input, so an RGB screen capture becomes 4:4:4 video, which phones cannot decode. Version 0.1.0 relayed
that, 4:2:2 and 10-bit video without a message. The origin now reads the format from the SPS of each keyframe, logs `-pix_fmt yuv420p` and
counts the keyframe. It does not refuse the host. Unlike intra refresh, such video plays in software decoders, so a refusal would end shows
that work today, and take the sound from phones too. It would tell the host nothing either: ffmpeg does not notice a refusal, and the
reason goes to the same log. We did not test a phone.
