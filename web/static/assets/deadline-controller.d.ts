/**
 * Steers one connection's buffers to the show's presentation delay. The relay requests a little less than that delay
 * in the playout-delay extension, and the browser uses the larger of both values. See journal/browser-deadline.md.
 */
export declare const findMedian: (values: number[]) => number;
/** Returns the audio's target for a delay from the capture, of which the way to the browser takes `transitTimeMs`. */
export declare const computeAudioTarget: (delayMs: number, transitTimeMs?: number) => number;
export declare class DeadlineController {
    #private;
    private readonly peer;
    constructor(peer: RTCPeerConnection);
    /** `delayMs` is 0 for a show without a deadline. */
    setPresentationDelay(delayMs: number): void;
    /** Steers to the delay of another show, which may change at each call. */
    followDelay(delayMs: number, transitTimeMs?: number): void;
    /** Takes a presented frame's times from its capture to the screen, and to its arrival. */
    addFrame(delayMs: number, transitTimeMs: number): void;
}
