# The ingest server

## Problem
OBS's defaults cannot be published over WHIP, and a single rendition freezes on weak links. Our manual offered an ffmpeg command per show that
authenticated nobody.

## Decisions
- **Our WHIP client publishes, not ffmpeg's muxer.** The muxer has no simulcast, and notices a silent origin only after 30 s
  ([real-publishers](real-publishers.md)). The server keeps the current GOP, so a new origin gets a keyframe at once and ffmpeg keeps running.
- **No keys.** As a fourth node role it could verify tokens itself, but then a decoder of untrusted input would run beside the regional secret.
  The WHIP offer is the check, and it precedes both the slot and ffmpeg.
- **One MPEG-TS pipe each way.** RTP on loopback ports would save the demuxer's frame of delay, but any local process could write to those
  ports. It was not built.
- **A 1 s GOP.** A reconnection repeats at most one GOP, and the silence timeout is 1 s, so after a crash no frame is shown twice.
- **No listener by default.** Two of the three protocols show the token on the path.

## What failed
The first version produced no frame. I suspected that the MPEG-TS reader needs reads of whole packets, and wrote an adapter, which changed
nothing. The cause was `time.Until(zeroTime) - maxLead`: the saturated duration overflowed into a wait of 292 years.
