# Presenting at a show's deadline in a browser

**Problem.** A browser showed each frame about 150 ms after its capture, and the SDK after 870 ms, so web bidders won every close bid.
A page cannot schedule a WebRTC frame. It can only raise the jitter buffer's minimum, which counts from the browser's own estimate of the frame's arrival.

## Options

| Option | Result |
|---|---|
| The relay alone sets the playout-delay extension to what remains of the delay | It also serves stock players. But the relay cannot see the display's delay or the browser's estimate. With a margin of 70 ms, frames were at 323 to 327 ms instead of 400 while the page's target was off. |
| The page alone sets `jitterBufferTarget` | It leaves stock players 250 ms ahead, and Safari before 27 too. Not built. |
| **Both: the relay stays 40 ms short, and the page adds the rest** | The browser uses the larger value. The page's own reading stayed at 383 to 419 ms. |
| Decode with WebCodecs, and draw at the deadline | Exact, but it is [a second player](browser-engine.md). |

The page reads a frame's capture time from its RTP timestamp, and compares it with `expectedDisplayTime` on the relay's clock. Every 9 frames it corrects its
target by the median error. The relay's clock is the largest recent offset of the sender reports, plus half of the least round trip. Safari reveals no sender
report, by MDN's data, so there the page asks the gateway.

## Wrong guesses

- **The browser's A/V sync would move the audio.** With the audio's target 60 ms short, the sound stayed 55 to 94 ms early for 30 s. With no margin it was within 25 ms,
  after the first 3 s. The margin is 20 ms, because the browser delays the picture for late sound, and the page cannot undo that.
- **Corrections could be symmetric.** After a stall of the link, the browser's own estimate is the larger one, so lowering the target changed nothing until that estimate
  fell, and the picture was then 73 ms early. The target now falls by 15 ms a step, and rises by 60.
- **A keyframe without the delay's SEI means 0.** One run lost its deadline for a second. The likely cause is that Chromium delivers a keyframe whose first packets are lost.
  The page now takes a missing SEI for 0 only if the frame has its SPS, and no later run showed the fault.
- **The relay's usual buffer could stay as a floor.** It is the sum of two repairs, a keyframe's transfer and the host's stalls, which by calculation exceeds the 275 ms
  that remain on `cell_good`. With a deadline, the floor is the largest single one of them.

## Keyframes

The `Publisher` asks for them through `setParameters` with `encodingOptions`, which Chromium applies to single renditions. Requests from the origin would need no page,
but would also reach encoders whose owners chose their own interval.

## Measuring

`liverelay-load browser-auction` gives Chromium's fake camera a file with a barcode in each frame, and the viewer's page paints each cue as another barcode.
The times are those of Chromium's screencast, so they cover the compositor, and no real display. The camera's time is when the publisher's page gets the frame.
[docs/benchmarks.md](../docs/benchmarks.md#browsers) has the results.
