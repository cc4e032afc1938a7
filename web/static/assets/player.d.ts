/** The embeddable player. docs/browsers.md describes its use. */
import { type ClientOptions } from "./client.js";
import { type Connection } from "./connection.js";
import type { Cue } from "./cues.js";
import type { FrameMessages } from "./frame-reader.js";
import { type Guest } from "./guest-group.js";
import { type Pass, type PassDocument } from "./pass-store.js";
import { type ShowState } from "./show-state.js";
import { type View, Viewer } from "./viewer.js";
export type { State, Statistics } from "./client.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
export type { Cue } from "./cues.js";
export type { Guest } from "./guest-group.js";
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
    /** Receives the show's guests, the earliest first, at each change. Their sound plays by itself. See `setGuestVideo`. */
    onGuestsChange?: (guests: readonly Guest[]) => void;
    /** Receives true after 2 s without a frame in a guest's element, as on a slow link, and false when it has one again. */
    onGuestVideoMissing?: (show: string, isMissing: boolean) => void;
}
export declare class Player extends Viewer<PlayerOptions> {
    #private;
    protected readonly view: View;
    constructor(options: PlayerOptions);
    /** True while the next connection needs no HTTP exchange. */
    get isPrepared(): boolean;
    /** The show's `presentation_delay_ms`, or 0 if it has none. */
    get presentationDelayMs(): number;
    /** The latest argument of `onGuestsChange`. */
    get guests(): readonly Guest[];
    /** Shows the picture of the guest `show` in `video`, or nowhere. Without an element, only the guest's sound uses the link. */
    setGuestVideo(show: string, video?: HTMLVideoElement | null): void;
    notifyNetworkChange(): void;
    /**
     * Fetches a pass ahead of `start`, for example when a show's tile becomes visible, and renews it until `stop`.
     * It uses no capacity at any relay.
     */
    prepare(): Promise<void>;
    /** Changes the option `maxBitrate`, from a keyframe within about 2 s. */
    setMaxBitrate(bitsPerSecond: number): void;
    start(): void;
    stop(error?: Error): void;
    protected adoptConnection(connection: Connection): void;
    protected hasMedia(): boolean;
    protected handlePoll(): void;
    protected loadPass(): Promise<Pass | undefined>;
    protected handleFrame(frame: FrameMessages): void;
    /** Also waits until the change skips no cue's frame. */
    protected waitForHandoverFrame(playing: Connection, next: Connection, canWait: () => boolean): Promise<void>;
}
