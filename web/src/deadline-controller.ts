/**
 * Steers one connection's buffers to the show's presentation delay. The relay requests a little less than that delay
 * in the playout-delay extension, and the browser uses the larger of both values. See journal/browser-deadline.md.
 */

/** Each correction follows the median of this many frames, which single late frames do not move. */
const WINDOW_FRAME_COUNT = 9;
/** Frames appear on the display's grid of about 17 ms. */
const TOLERANCE_MS = 10;
/** A larger correction would be a visible stop. Frames are often late for reasons that a lower target does not remove. */
const MAX_RISE_MS = 60;
const MAX_FALL_MS = 15;
/** The usual time that the decoder and the display add to the video's buffer. */
const DISPLAY_DELAY_MS = 15;
/** How far the browser's estimate of the arrival times may be from their median. */
const MAX_ERROR_MS = 100;
/** Keeps the audio slightly early, because the browser's A/V sync would delay the video for late audio. */
const AUDIO_MARGIN_MS = 20;
/** A larger `jitterBufferTarget` is a RangeError. */
const MAX_TARGET_MS = 4000;
/** Applies until a video frame has been presented. */
const USUAL_TRANSIT_TIME_MS = 100;
/** Each change of the audio's target costs some time stretching. */
const AUDIO_TOLERANCE_MS = 40;
/** After this long without a frame, a follower goes by the transit time of the show that it follows. */
const FRAME_TIMEOUT_MS = 2000;

export const findMedian = (values: number[]) => [...values].sort((a, b) => a - b)[values.length >> 1];
const clamp = (value: number, low: number, high: number) => Math.min(Math.max(value, low), high);

/** Returns the audio's target for a delay from the capture, of which the way to the browser takes `transitTimeMs`. */
export const computeAudioTarget = (delayMs: number, transitTimeMs = USUAL_TRANSIT_TIME_MS) => Math.max(0, delayMs - transitTimeMs - AUDIO_MARGIN_MS);

export class DeadlineController {
  #presentationDelayMs = 0;
  #delaysMs: number[] = [];
  #transitTimesMs: number[] = [];
  /** True if the delay is that of another show, of which the relay knows nothing. */
  #isFollowing = false;
  #frameTime = -Infinity;
  readonly #targetsMs = { audio: 0, video: 0 };

  constructor(private readonly peer: RTCPeerConnection) {}

  /** `delayMs` is 0 for a show without a deadline. */
  setPresentationDelay(delayMs: number): void {
    if (delayMs === this.#presentationDelayMs) return;
    this.#presentationDelayMs = delayMs;
    // The relay moves the video gradually.
    this.#setTarget("video", 0);
    this.#setTarget("audio", computeAudioTarget(delayMs));
  }

  /** Steers to the delay of another show, which may change at each call. */
  followDelay(delayMs: number, transitTimeMs = USUAL_TRANSIT_TIME_MS): void {
    [this.#presentationDelayMs, this.#isFollowing] = [delayMs, true];
    if (performance.now() - this.#frameTime < FRAME_TIMEOUT_MS) return;
    if (this.#updateAudioTarget(delayMs - transitTimeMs)) this.#setTarget("video", delayMs - transitTimeMs - DISPLAY_DELAY_MS);
  }

  /** Takes a presented frame's times from its capture to the screen, and to its arrival. */
  addFrame(delayMs: number, transitTimeMs: number): void {
    if (this.#presentationDelayMs === 0) return;
    this.#frameTime = performance.now();
    this.#transitTimesMs.push(transitTimeMs);
    if (this.#delaysMs.push(delayMs) < WINDOW_FRAME_COUNT) return;
    const errorMs = this.#presentationDelayMs - findMedian(this.#delaysMs.splice(0));
    const remainingMs = this.#presentationDelayMs - findMedian(this.#transitTimesMs.splice(0));
    this.#updateAudioTarget(remainingMs);
    // The relay removes a large error from the show's own delay by itself.
    if (Math.abs(errorMs) <= TOLERANCE_MS || (Math.abs(errorMs) > MAX_ERROR_MS && !this.#isFollowing)) return;
    // The target has no effect while the relay's is larger, so it must not drift far below the expected value.
    const expectedMs = remainingMs - DISPLAY_DELAY_MS;
    const nextMs = this.#targetsMs.video > 0 ? this.#targetsMs.video + clamp(errorMs, -MAX_FALL_MS, MAX_RISE_MS) : expectedMs;
    this.#setTarget("video", clamp(nextMs, expectedMs - MAX_ERROR_MS, expectedMs + MAX_ERROR_MS));
  }

  /** Returns whether the target has changed. The browser's A/V sync would move the audio by only some 40 ms a second. */
  #updateAudioTarget(remainingMs: number): boolean {
    const targetMs = computeAudioTarget(remainingMs, 0);
    const isOutdated = Math.abs(targetMs - this.#targetsMs.audio) > AUDIO_TOLERANCE_MS;
    if (isOutdated) this.#setTarget("audio", targetMs);
    return isOutdated;
  }

  #setTarget(kind: "audio" | "video", requestedMs: number): void {
    const targetMs = (this.#targetsMs[kind] = clamp(requestedMs, 0, MAX_TARGET_MS));
    const receiver = this.peer.getReceivers().find(({ track }) => track.kind === kind);
    // Chrome before 124 has only the second name, in seconds.
    if (receiver) Object.assign(receiver, "jitterBufferTarget" in receiver ? { jitterBufferTarget: targetMs } : { playoutDelayHint: targetMs / 1000 });
  }
}
