# Ingest: from a host's RTP to whole frames

## Problem

Encoders differ in parameter sets, padding, packet size, marker bits, clocks and feedback. The origin
reassembles frames and emits only decodable ones, so each difference is handled once.
`internal/webrtc/rtpmedia/receiver_test.go` has a test for each. The choices below were reasoned, not compared
by measurement, unless they give a figure.

## Decisions

- **B-frames close the connection.** The alternative was to relay them and log a warning. The host cannot
  see the relay's log, so a warning means a broken show that nobody notices until viewers do. The first
  GStreamer test sent no B-frames despite `bframes=2`, until its caps asked for the Main profile.
- **Audio is the reference clock.** A track starts at its arrival time, so none waits for a sender report.
  Reports then move video onto the audio's clock by at most half a frame interval per frame; a 300 ms
  error takes 18 frames. The host's NTP time is never used directly, because it may be wrong by hours.
  Correcting audio instead would overlap its timestamps.
- **The origin bounds the GOP at 3 s by PLI.** The first version sent PLI only on loss or request.
  A browser host sends keyframes only on request, so its cached GOP would have grown until new viewers
  could not start. A host that answers PLI therefore cannot have a longer GOP.
- **NACK intervals grow from one RTT.** With constant spacing, 10 retries at a 1 ms RTT are spent within
  one short outage. The RTT comes from the time between a NACK and its repair, so before the first repair
  it is assumed to be 100 ms, and a 300 ms path gets two early retries.
- **An IDR whose own SPS was lost is dropped** although an older SPS is stored, because browsers change
  resolution at any keyframe.

## The synthetic stream

Load tests need frames of a chosen size that other servers relay and that viewers can verify. Random
bytes behind a slice header do not decode, and servers may strip filler or SEI. So the content is
uncompressed I_PCM macroblocks: ffmpeg and Chromium decode it, and MediaMTX relays it. The cost is a size
step of 386 bytes, which later frames compensate, and a minimum of 93 kbit/s at 30 fps.

The last macroblock holds the show, frame number, capture time and a CRC-32C. `VerifyFrame` ran at 9 GB/s
without allocation on a busy machine (`go test ./internal/media/source -run '^$' -bench .`).

## A client that could not be run

Debian's `simple-whip-client` aborts on a libsoup version conflict before it connects.
