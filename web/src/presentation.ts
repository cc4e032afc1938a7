/** Follows the frame on screen, and dates it on the relay's clock. */

import { requestFrameCallback } from "./compatibility.js";
import { DeadlineController } from "./deadline-controller.js";
import type { FrameMessages } from "./frame-reader.js";
import type { RelayClock } from "./relay-clock.js";

/** A video timestamp is the frame's capture time in Unix milliseconds times this, modulo 2^32. */
const TICKS_PER_MS = 90;
/** A browser lowers its buffers by 40 to 60 ms a second, so a new session reaches a deadline that falls this much sooner. */
const MIN_LARGE_FALL_MS = 200;

interface PresentedFrame {
  peerIndex: number;
  rtpTimestamp?: number;
  /** On the clock of `performance.now()`. */
  displayTime: number;
}

export class Presentation {
  /** The frame on screen. It stays there until the next connection has a frame. */
  frame?: PresentedFrame;
  /** The show's presentation delay, or 0. */
  targetDelayMs = 0;
  #controller?: DeadlineController;
  #peerIndex = -1;
  /** The presentation delay of each connection that has stated one. */
  readonly #delaysMs = new Map<number, number>();

  /** `onFrame` runs for each presented frame, until `signal` aborts. `onLargeFall` runs if the delay falls by MIN_LARGE_FALL_MS. */
  constructor(
    private readonly video: HTMLVideoElement,
    private readonly clock: RelayClock,
    signal: AbortSignal,
    onFrame: () => void,
    private readonly onLargeFall: () => void,
  ) {
    const handleFrame = (metadata?: VideoFrameCallbackMetadata) => {
      if (signal.aborted) return;
      requestFrameCallback(video, handleFrame);
      this.#recordFrame(metadata);
      onFrame();
    };
    requestFrameCallback(video, handleFrame);
  }

  /** False while the page cannot learn when a frame is on screen. */
  get reportsFrames(): boolean {
    const lacksMetadata = this.frame !== undefined && this.frame.rtpTimestamp === undefined;
    return !document.hidden && !this.video.paused && !lacksMetadata;
  }

  /** When the frame on screen was captured, in Unix milliseconds. */
  get captureTime(): number | undefined {
    const relayTime = this.clock.getTime(this.frame?.displayTime);
    if (relayTime === undefined || this.frame?.rtpTimestamp === undefined) return undefined;
    const wholeTime = Math.round(relayTime);
    return wholeTime - ((Math.imul(wholeTime, TICKS_PER_MS) - this.frame.rtpTimestamp) | 0) / TICKS_PER_MS;
  }

  /** The time from the capture of the frame on screen until it appeared. */
  get delayMs(): number | undefined {
    const { captureTime } = this;
    return captureTime && Math.max(0, Math.round(this.clock.getTime(this.frame!.displayTime)! - captureTime));
  }

  /** Call it when the element starts to play `peer`. */
  setPeer(peer: RTCPeerConnection, peerIndex: number): void {
    this.#delaysMs.delete(this.#peerIndex);
    this.#peerIndex = peerIndex;
    this.#controller = new DeadlineController(peer);
    this.#updateTarget();
  }

  handleFrame({ peerIndex, kind, messages, delayMs }: FrameMessages): void {
    const statedDelayMs = kind === "audio" ? (messages[0]?.delay_ms ?? 0) : delayMs;
    if (statedDelayMs !== undefined) this.#delaysMs.set(peerIndex, statedDelayMs);
    const previousMs = this.targetDelayMs;
    this.#updateTarget();
    if (this.targetDelayMs > 0 && previousMs - this.targetDelayMs >= MIN_LARGE_FALL_MS) this.onLargeFall();
  }

  #recordFrame(metadata?: VideoFrameCallbackMetadata): void {
    const displayTime = metadata?.expectedDisplayTime ?? performance.now();
    this.frame = { peerIndex: this.#peerIndex, rtpTimestamp: metadata?.rtpTimestamp, displayTime };
    const { delayMs } = this;
    if (delayMs === undefined || !metadata?.receiveTime) return;
    this.#controller?.addFrame(delayMs, delayMs - (displayTime - metadata.receiveTime));
  }

  #updateTarget(): void {
    this.targetDelayMs = this.#delaysMs.get(this.#peerIndex) ?? 0;
    this.#controller?.setPresentationDelay(this.targetDelayMs);
  }
}
