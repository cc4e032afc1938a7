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

### All runs

Each has 120 cues at 400 ms, on 3 cores that other work also used, but seeds 21 to 24 on 32 idle ones. A range covers both browsers, or the four pairs of a browser and an SDK viewer. Times are in ms.

| Seed | Camera | Links | Camera to screen, p50 | Cue against the SDK, p95 | Browser's frames a second, at the end |
|---|---|---|---|---|---|
| 1 | 360p | `wifi`, `cell_good` | 429 | 58 to 71 | 29 |
| 2 | 360p | | 437 to 438 | 54 to 55 | 30 |
| 3 | 360p | | 360 to 369 | **297 to 352** | 17 to 18 |
| 4 | 720p | | 688 to 730 | **477 to 1,312** | 24 |
| 5 | 720p | | 439 to 496 | **256 to 279** | 19 |
| 6 | 720p | | 424 to 425 | 77 to 92 | 28 to 29 |
| 8 | 720p | | 439 to 441 | 75 to 87 | 28 |
| 9 | 720p | | 430 to 431 | 82 to 85 | 28 |
| 10 | 720p | | 432 | 75 to 88 | 27 to 28 |
| 21 | 720p | | 442 | 70 to 90 | 28 |
| 22 | 720p | | 440 | 66 to 80 | 27 to 28 |
| 23 | 720p | | 439 | 54 to 71 | 27 to 28 |
| 24 | 720p | | 425 to 426 | 51 to 79 | 27 to 28 |
| 7 | 360p | `cell_weak`, `cell_edge` | 572, 638 | 134 to 241 | 21 |

Seeds 3 to 5 miss the goal of 100 ms. They ran one after the other while the machine's load average rose to 79 on 32 cores, and the SDK viewers froze too, so a lack of CPU time
is the likely cause. On the idle machine no run missed it. The cores' use was recorded only from seed 8 on. In seeds 4 and 7, some cues never appeared on a screen: the run ended first, or the next cue
replaced the barcode before it was painted, which the tool cannot tell from a lost cue.

The pixels are about 30 ms later than the page's own `delayMs`. That is the encoder's delay, which the origin cannot see, and the compositor's.

**Cost.** Every player now passes its frames through a worker. In three alternating runs of 12 joins, the median first frame went from 280 to 292 ms to 294 to 305 ms without a pass,
and from 186 to 200 ms to 191 to 195 ms with one.

## A change of the delay

With a camera at 20 frames a second, Chromium took 8 s from 400 to 2,000 ms, when its sound was still 0.8 s early, and then fell by 40 ms a second toward 300. Lowering the relay's request at once put the picture and the cues at 305 ms
within 2.5 s. But the audio buffer still shrank by only 60 ms a second, so the sound was 0.8 s late, and in a smaller step the browser delayed the picture again.

We then also left out as much audio at the relay as the delay fell, hoping that the gap in the timestamps would make Chromium skip. From 1,000 to 700 ms it did. From 2,000 to 400, the picture was on time after 0.5 s, but Chromium
concealed 1,140 ms of the gap, and its audio buffer still held 930 ms after 10 s. We infer that its A/V sync keeps a minimum from the earlier rise, which a page cannot reset.

So the player now starts a new session when the delay falls by 200 ms or more, with the handover of a drain. From 2,000 to 400 ms, the picture is below 500 ms after 2.0 to 3.3 s (8 runs of `TestPlayerSkipsToALowerDelay`), of which up to 2 s spread the crowd's
handshakes. Those handshakes were not measured under load. A rise stays gradual, because a new session starts without a buffer too.
