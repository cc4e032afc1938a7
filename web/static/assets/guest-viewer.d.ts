/** Plays one guest: its sound in an element of its own, and its picture in the app's. */
import type { Client, ClientOptions } from "./client.js";
import type { Connection } from "./connection.js";
import type { GuestUsage } from "./link-allocator.js";
import type { Pass } from "./pass-store.js";
import { Presentation } from "./presentation.js";
import { type View, Viewer } from "./viewer.js";
export interface GuestViewerOptions extends ClientOptions {
    followsSize: boolean;
    /** The element of the host, whose pause, mute, volume and output device apply. A publisher has none. */
    hostVideo?: HTMLVideoElement;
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
    followDelay(host: Presentation): void;
    /** Also retries a start that the browser has refused. */
    followHostElement(): void;
    requestReport(): void;
    measureUsage(): GuestUsage;
    stop(error?: Error): void;
    protected loadPass(): Promise<Pass | undefined>;
    protected adoptConnection(connection: Connection): void;
}
