/** The embeddable player. docs/browsers.md describes its use. */
import { Client, type ClientOptions } from "./client.js";
import { type Connection } from "./connection.js";
import type { Cue } from "./cues.js";
import { type PassDocument } from "./pass-store.js";
import { type ShowState } from "./show-state.js";
import { SignaledConnection } from "./signaled-connection.js";
export type { State, Statistics } from "./client.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
export type { Cue } from "./cues.js";
export type { PassDocument } from "./pass-store.js";
export type { ShowState } from "./show-state.js";
export interface PlayerOptions extends ClientOptions {
    /** Give it the attributes `autoplay`, `muted` and `playsinline`. */
    video: HTMLVideoElement;
    /** A new pass from the app's backend, as an object or as JSON. With it, `start` needs no HTTP exchange. */
    pass?: PassDocument | string;
    /** Keeps a current pass while playing, so that recovery needs no gateway. Default: true. */
    prepareRecovery?: boolean;
    /** The relay sends the best rendition up to this many bits per second, or else the lowest. Default: 0, which is no limit. */
    maxBitrate?: number;
    /** The relay sends at most the smallest rendition that covers the element. Default: true. */
    followsSize?: boolean;
    /** Receives the time from `start` to the first frame on screen. */
    onFirstFrame?: (elapsedMs: number) => void;
    /** Runs if the browser refuses to play without a tap. Call `video.play()` from the handler of one. */
    onPlaybackBlocked?: () => void;
    /** Receives the show's first known state, and each change. */
    onShowStateChange?: (state: ShowState) => void;
    /** Receives true after 2 s in which the relay has had no video, as when the camera is off, and false when it has again. */
    onVideoMissing?: (isMissing: boolean) => void;
    /** Receives each cue once, when its frame is on screen. */
    onCue?: (cue: Cue) => void;
    /** Runs once if no cue will fire, because the browser gives a page no encoded frames. The show still plays. */
    onCuesUnsupported?: () => void;
}
export declare class Player extends Client<PlayerOptions> {
    #private;
    constructor(options: PlayerOptions);
    /** True while the next connection needs no HTTP exchange. */
    get isPrepared(): boolean;
    /** When the frame on screen was captured, on the clock of `getServerTime`. */
    get captureTime(): number | undefined;
    /** The time from that capture until the frame appeared. A player that trails the deadline exceeds `presentationDelayMs`. */
    get delayMs(): number | undefined;
    /** The show's `presentation_delay_ms`, or 0 if it has none. */
    get presentationDelayMs(): number;
    /**
     * Fetches a pass ahead of `start`, for example when a show's tile becomes visible, and renews it until `stop`.
     * It uses no capacity at any relay.
     */
    prepare(): Promise<void>;
    /** Changes the option `maxBitrate`, from a keyframe within about 2 s. */
    setMaxBitrate(bitsPerSecond: number): void;
    start(): void;
    stop(error?: Error): void;
    protected createConnection(): SignaledConnection;
    protected addTransceivers(peer: RTCPeerConnection): void;
    protected openConnection(signal: AbortSignal): Promise<Connection>;
    protected adoptConnection(connection: Connection): void;
    protected hasMedia(): boolean;
    protected handlePoll(): void;
}
