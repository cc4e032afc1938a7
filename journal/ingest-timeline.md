# One timeline for a seller's two tracks

## Problem

A phone's encoder starts a track late, pauses it, lets its timestamps jump, or changes its format. In 0.2.0 one ffmpeg process got both
tracks as they came. It waited for a declared track, closed a long gap in one track only, and kept its first picture size and frame rate.

## Design

- **Our code demuxes.** The readers of gortmplib and mediacommon fix the tracks at the start, so we use the layers below them.
- **Timestamps are trusted until arrivals contradict them.** A jump is closed, and the second track takes the first one's correction, which
  keeps the exact sync. A track that is late after its own silence, and does not catch up, had a stopped clock and is moved forward.
- **One chain of ffmpeg processes per track.** ffmpeg cannot reconfigure an encoder, so a new sequence header starts a new process. For a new
  bitrate, the successor decodes the cached GOP and takes over a second later.
- **Gaps stay gaps.** Silence could be inserted only once the audio is known to be missing and not just late, and by then a viewer's buffer has run out. It was not built.
- **A reconnecting host proves its first admission** with a signed time, and the gateway verifies the token as of that time. A long-lived
  replacement token would have survived the removal of its signing key.

## Results

One run each on a busy 8-vCPU machine, with the SDK of 0.2.0 recording 15 s as MPEG-TS.

| Input | 0.2.0 | Now |
|---|---|---|
| ffmpeg 5.1 sends SRT and transcodes it: pictures of 450 | 4 | 439 |
| 360×640 at 1 Mbit/s: kbit/s of the recording, with audio | 2,206 | 909 |
| 720p with the process that encodes video held to 0.3 cores: audio packets of 750 | 368 | 747 |
| The same: pictures | 271 of a 30 fps show, falling behind | 225, live at 15 fps |
| The same: `/readyz` | 200 | 503 |

`BenchmarkShow` at 720p, three runs of both versions side by side on a saturated machine: 0.97 to 0.99 cores before, and 0.83 to 0.96 now. The delays of those runs say nothing.

The timeline's property tests pass on 20,000 seeds (`-timeline-seeds`). `TestIngestSurvivesEncoderFaults` passed on seeds 24 to 41, which were
not used for debugging, with a largest sync error of 13 to 61 ms. About 13 ms of that appears without any fault.

## What failed

| Attempt | Failure | Fix |
|---|---|---|
| Placing the packet after a jump by its arrival | A jump during a 4 s network stall left a 4 s error. | Continue from the previous packet, and move forward only if no burst follows. |
| Mapping and writing to ffmpeg on one goroutine; no way back from an inserted pause | A burst that halted for 250 ms passed for a stopped clock, and left the tracks 2.7 s apart. I first blamed the blocked reader, and separating it did not help. | The lateness must be steady, and a later burst reverts the pause. |
| Keeping the estimate after a jump of one track | At 10 fps, sync errors of 99 and 116 ms. | Compare with the earlier skew of arrivals: 15 and 33 ms. |
| Ignoring that a PES packet without a length ends at the next one | A sync error of 100 ms over SRT when the frame rate changed during a pause of the audio. | Count one frame interval as its duration: 46 ms, together with the previous fix. |
| `aresample=async=1` | A 34 ms gap was never filled: 47 ms. | Stretch by up to 0.5%: 27 ms. |
| Replacing any process that is 2 s behind | On a starved machine, ffmpeg was killed before its first frame, again and again. | It gets 5 s to start. |
| Holding the first frame in every `rtpmedia.Receiver`, to see whether a marker bit ends only a slice | WHEP test viewers measured 30 ms more to their first frame. | Only an origin holds it. |

Two failures were the test's. It located tones only for delays above 300 ms, which I first took for a slow restart of the audio process. And two pictures 5 ms apart got the same barcode.

The test also fails when the machine lacks CPU, as it did at load averages of 25 to 160 on 8 vCPUs. ffmpeg takes 90 to 130 ms of CPU to load. The pipeline's delay
normally hides that, but on a starved machine the picture is late for a moment after a change of format. A spare process would remove it, at the price of an idle ffmpeg per show. It was not built.
