/** Follows the frame on screen, and dates it on the relay's clock. */

import { requestFrameCallback } from "./compatibility.js";
import { DeadlineController, findMedian } from "./deadline-controller.js";
import type { FrameMessages } from "./frame-reader.js";
import type { RelayClock } from "./relay-clock.js";

/** A video timestamp is the frame's capture time in Unix milliseconds times this, modulo 2^32. */
const TICKS_PER_MS = 90;
/** A browser lowers its buffers by 40 to 60 ms a second, so a new session reaches a deadline that falls this much sooner. */
const MIN_LARGE_FALL_MS = 200;
/** A follower goes by the median of this many frames, unless that is within DEADLINE_TOLERANCE_MS of the deadline. */
const RECENT_FRAME_COUNT = 15;
const DEADLINE_TOLERANCE_MS = 25;
/** Older frames say less than the deadline about the delay of the sound. */
const MAX_FRAME_AGE_MS = 2000;
/** The least transit time rises by this much per frame, so that it follows a longer path within a minute. */
const BASE_TRANSIT_RISE_MS = 0.1;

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
  /** The latest frames' times from their capture to the screen, and to their arrival. */
  readonly #recentFrames: { delayMs: number; transitTimeMs: number }[] = [];
  #baseTransitTimeMs = Infinity;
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
    this.#baseTransitTimeMs = Infinity;
    this.#updateTarget();
  }

  /** Presents frames as long after their capture as `leader` does now. Call it regularly, instead of `handleFrame`. */
  follow(leader: Presentation): void {
    this.#controller?.followDelay(...leader.measureRecentDelays());
    this.#setTargetDelay(leader.targetDelayMs);
  }

  /** Returns the recent time from the capture to the screen, or else the deadline, and that to the arrival. */
  measureRecentDelays(): [delayMs: number, transitTimeMs?: number] {
    const isCurrent = this.reportsFrames && performance.now() - (this.frame?.displayTime ?? 0) < MAX_FRAME_AGE_MS;
    const frames = isCurrent || this.targetDelayMs === 0 ? this.#recentFrames : [];
    const delayMs = findMedian(frames.map((frame) => frame.delayMs)) ?? this.targetDelayMs;
    const isAtDeadline = Math.abs(delayMs - this.targetDelayMs) <= DEADLINE_TOLERANCE_MS;
    return [isAtDeadline ? this.targetDelayMs : delayMs, findMedian(this.#recentFrames.map((frame) => frame.transitTimeMs))];
  }

  /** Returns how long even the fastest recent frame has waited on its way, or undefined if no frames are presented. */
  measureQueueDelay(): number | undefined {
    if (!this.frame || !this.reportsFrames || this.#recentFrames.length === 0) return undefined;
    const queueDelayMs = Math.min(...this.#recentFrames.map((frame) => frame.transitTimeMs)) - this.#baseTransitTimeMs;
    return Math.max(queueDelayMs, 0);
  }

  handleFrame({ peerIndex, kind, messages, delayMs }: FrameMessages): void {
    const statedDelayMs = kind === "audio" ? (messages[0]?.delay_ms ?? 0) : delayMs;
    if (statedDelayMs !== undefined) this.#delaysMs.set(peerIndex, statedDelayMs);
    this.#setTargetDelay(this.#delaysMs.get(this.#peerIndex) ?? 0);
    this.#updateTarget();
  }

  #setTargetDelay(delayMs: number): void {
    if (delayMs > 0 && this.targetDelayMs - delayMs >= MIN_LARGE_FALL_MS) this.onLargeFall();
    this.targetDelayMs = delayMs;
  }

  #recordFrame(metadata?: VideoFrameCallbackMetadata): void {
    const displayTime = metadata?.expectedDisplayTime ?? performance.now();
    this.frame = { peerIndex: this.#peerIndex, rtpTimestamp: metadata?.rtpTimestamp, displayTime };
    const { delayMs } = this;
    if (delayMs === undefined || !metadata?.receiveTime) return;
    const transitTimeMs = delayMs - (displayTime - metadata.receiveTime);
    this.#controller?.addFrame(delayMs, transitTimeMs);
    if (this.#recentFrames.push({ delayMs, transitTimeMs }) > RECENT_FRAME_COUNT) this.#recentFrames.shift();
    const typicalMs = findMedian(this.#recentFrames.map((frame) => frame.transitTimeMs));
    this.#baseTransitTimeMs = Math.min(this.#baseTransitTimeMs + BASE_TRANSIT_RISE_MS, typicalMs);
  }

  #updateTarget(): void {
    this.targetDelayMs = this.#delaysMs.get(this.#peerIndex) ?? 0;
    this.#controller?.setPresentationDelay(this.targetDelayMs);
  }
}
