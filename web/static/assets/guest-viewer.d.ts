/** Plays one guest: its sound in an element of its own, and its picture in the app's. */
import type { Client, ClientOptions } from "./client.js";
import type { Connection } from "./connection.js";
import type { GuestUsage } from "./link-allocator.js";
import type { Pass } from "./pass-store.js";
import { type View, Viewer } from "./viewer.js";
export interface GuestViewerOptions extends ClientOptions {
    followsSize: boolean;
    /** The host's delay applies, and its element's pause, mute, volume and output device. A publisher has none. */
    hostView?: View;
    /** Returns the parent's pass. */
    getPass: () => Pass | undefined;
    onPlaybackBlocked: () => void;
}
export declare class GuestViewer extends Viewer<GuestViewerOptions> {
    #private;
    protected view: View;
    /**
     * Not an audio element, which may not start even muted without a tap. Not Web Audio, whose output some browsers do
     * not cancel from the microphone.
     */
    readonly speaker: HTMLVideoElement & {
        playsInline: boolean;
    };
    constructor(options: GuestViewerOptions, owner: Client<ClientOptions>);
    /** The display time of the latest frame. */
    get frameTime(): number | undefined;
    setVideo(video?: HTMLVideoElement): void;
    /** 0 is sound only. */
    setMaxBitrate(bitsPerSecond: number): void;
    followHostDelay(): void;
    /** Also retries a start that the browser has refused. */
    followHostElement(): void;
    requestReport(): void;
    measureUsage(): GuestUsage;
    stop(error?: Error): void;
    protected loadPass(): Promise<Pass | undefined>;
    /** A later session starts without one, as the host's does after the same fault. */
    protected getAudioBufferMs(): number;
    protected adoptConnection(connection: Connection): void;
}
