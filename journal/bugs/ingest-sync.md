# Sound and picture stayed 1 to 2 s apart through ingest

**Found by** a model that tested hosts.

**Symptom.** Slides at 1 fps had their picture 2 s behind the sound. A microphone that started 1.2 s late with its clock at 0 stayed 1.2 s off.

**Cause.** ffmpeg holds two video frames, and the audio left at once, so the SDK took the 2 s for wrong timestamps. And RTMP had MPEG-TS's tolerance of 1.5 s at a track's start.

**Fix.** While video is slower than 2.5 fps, audio waits until it leads by 0.5 s. An RTMP track whose first packet is late counts as paused, and moves forward unless it catches up within 200 ms.
Simply lowering the tolerance was rejected: a muxer at 1 fps sends its first audio a second late, in a burst with right timestamps.

**Cost.** A slow show's sound has one gap when the wait starts. A picture that an RTMP encoder sends over 0.7 s after the sound of the same time looks like a late camera, and is now moved by that delay.
Arrival times cannot tell the two apart, which is also why MPEG-TS keeps its tolerance.

The wait was [later removed](slow-video-stops-sound.md): slow frames are flushed instead.

**Tests.** `TestVideoThatBecomesSlowStaysInSync` and `TestTrackThatStartsLateIsInSync`.
`TestLateVideoIsInSyncWithEachProtocol` shows the wrong case of each protocol as an expected failure.

## A track that caught up stayed shifted

**Found by** a model that tested the clients, with an RTMP encoder that does not interleave. Audio that was 0.6 s late for 6 s, and video that was 0.8 s late for 8 s, stayed 0.4 and 0.8 s out of sync. 0.3.0 played both in sync.

**Cause.** The shift for a late start could be undone only by a burst within 2 s.

**Fix.** It is undone whenever the track has gained half of it, on both the other track and real time. Both encoders then ended within 0.02 s (`TestShiftOfALateTrackEndsOnlyIfThatTrackCatchesUp`).
A model that tested this fix found the same for a delay in the middle of a show, as in 0.3.0. The rule now covers that shift too (`TestShiftInTheMiddleOfAShowEndsOnlyIfTheTrackCatchesUp`).

**Cost.** The track skips that much media once. Audio that always arrives over 0.3 s late still looks like a late microphone, for the reason below, and 0.3.0 played it in sync.

After a pause in the middle of a show, a falling encoder delay first counted as such a gain, which left the picture 0.5 to 0.9 s off. A model that tested the fix found that.
The delay from before the pause no longer counts (`TestPausedVideoStaysInSyncWhenItsEncoderDelayFalls`).

A model that tested the clients then found two more delays whose shift of 0.5 to 0.8 s stayed, as in 0.3.0. A constant encoder delay was subtracted from the gain, and no shift was undone after an earlier pause.
Now the latest shift is undone by itself, and a gain of the whole shift counts if it exceeds the encoder's delay by 150 ms. On real processes, all three cases ended within 0.02 s (`TestDelayedVideoCatchesUpBesideAnEncoderDelayOrAfterAPause`).
A model that tested this found that the first of two overlapping delays then kept its shift, so that one is remembered too (`TestVideoCatchesUpAfterTwoOverlappingDelays`).
A delay within those 150 ms stays, because a pause and a falling encoder delay give the same arrivals.

## Why no fix is possible

Take two encoders whose audio starts at 0 and arrives at once.

| | Its picture with timestamp t was captured at | It arrives at | It belongs to the sound of |
|---|---|---|---|
| The camera starts 1 s late, with its clock at 0 | t + 1 s | t + 1 s | t + 1 s |
| The video encoder has 1 s of lookahead | t | t + 1 s | t |

The server gets the same timestamps at the same times from both, for the whole show. Neither protocol requires a capture time, so only the scene could tell them apart.
Any one placement is at least 0.5 s wrong for one of them. A threshold only selects which: the more common encoder of each protocol is the one that is right.

## Why late audio is still moved

0.3.0 made the other choice for RTMP audio. These are the median errors at an SDK viewer, on real processes:

| The encoder's audio | 0.3.0 | Now |
|---|---|---|
| Starts 0.5 or 1.2 s late, with its clock at 0 | 0.50, 1.20 s | 0.02, 0.01 s |
| Always arrives 0.5 or 1.2 s late, with right timestamps | 0.02, 0.01 s | 0.47, 1.18 s |
| Is delayed by a filter inside ffmpeg | 0.01 s | 0.00 s |

The errors are equal, so the more frequent case is the worse one. That frequency was not measured, but three things point to the first:

- It needs only a microphone that opens late. HaishinKit, an RTMP library for iOS, starts each track's timestamps at 0 (`Sources/RTMP/RTMPMuxer.swift` at 000d9c7).
- The second needs an encoder that does not interleave, unlike ffmpeg, and whose audio is always 0.3 s slower than its video. Video is normally the slower one.
- The first error never ends, and broke a documented promise. The second ends if the audio catches up.
