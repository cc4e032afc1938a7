/** Reads the messages that a show's origin writes into its encoded video and audio. See internal/media/cue. */
import type { Guest } from "./guest-group.js";
export interface CueMessage {
    id: string;
    key?: string;
    data: unknown;
    age_ms: number;
    ttl_s?: number;
    /** When the origin had the frame. Only a frame's first message has it. */
    time_ms?: number;
    /** In the audio: the ID of the unexpired cue before this one, and the show's presentation delay. */
    after?: string;
    delay_ms?: number;
}
export interface GuestList {
    /** Rises with each change. */
    revision: number;
    guests: Guest[];
}
/** A frame that has cues or a guest list, or changes the presentation delay. */
export interface FrameMessages {
    /** Identifies the connection that has delivered the frame. */
    peerIndex: number;
    kind: string;
    rtpTimestamp: number;
    messages: CueMessage[];
    /** The presentation delay, if it differs from that of the connection's previous video frame. It starts at 0. */
    delayMs?: number;
    guestList?: GuestList;
}
export declare class FrameReader {
    #private;
    private readonly signal;
    private readonly handleFrame;
    /** Resolves to false if the browser gives a page no encoded frames. The other members need its result. */
    readonly initialization: Promise<boolean>;
    /** `handleFrame` runs until `signal` aborts. */
    constructor(signal: AbortSignal, handleFrame: (frame: FrameMessages) => void);
    /** The options that a connection needs for `attachPeer`. */
    get peerConfiguration(): RTCConfiguration;
    getPeerIndex(peer: RTCPeerConnection): number;
    /**
     * Chromium bypasses a transform unless it is set in the task that creates the receiver. The sound starts with a buffer
     * of `audioBufferMs`, which the browser by itself would reach only by 0.15 s a second.
     */
    attachPeer(peer: RTCPeerConnection, audioBufferMs: number): void;
}
