/** Follows the frame on screen, and dates it on the relay's clock. */
import type { FrameMessages } from "./frame-reader.js";
import type { RelayClock } from "./relay-clock.js";
interface PresentedFrame {
    peerIndex: number;
    rtpTimestamp?: number;
    /** On the clock of `performance.now()`. */
    displayTime: number;
}
export declare class Presentation {
    #private;
    private readonly video;
    private readonly clock;
    private readonly onLargeFall;
    /** The frame on screen. It stays there until the next connection has a frame. */
    frame?: PresentedFrame;
    /** The show's presentation delay, or 0. */
    targetDelayMs: number;
    /** `onFrame` runs for each presented frame, until `signal` aborts. `onLargeFall` runs if the delay falls by MIN_LARGE_FALL_MS. */
    constructor(video: HTMLVideoElement, clock: RelayClock, signal: AbortSignal, onFrame: () => void, onLargeFall: () => void);
    /** False while the page cannot learn when a frame is on screen. */
    get reportsFrames(): boolean;
    /** When the frame on screen was captured, in Unix milliseconds. */
    get captureTime(): number | undefined;
    /** The time from the capture of the frame on screen until it appeared. */
    get delayMs(): number | undefined;
    /** Call it when the element starts to play `peer`. */
    setPeer(peer: RTCPeerConnection, peerIndex: number): void;
    /** Presents frames as long after their capture as `leader` does now. Call it regularly, instead of `handleFrame`. */
    follow(leader: Presentation): void;
    /** Returns the recent time from the capture to the screen, or else the deadline, and that to the arrival. */
    measureRecentDelays(): [delayMs: number, transitTimeMs?: number];
    /** Returns how long even the fastest recent frame has waited on its way, or undefined if no frames are presented. */
    measureQueueDelay(): number | undefined;
    handleFrame({ peerIndex, kind, messages, delayMs }: FrameMessages): void;
}
export {};
