/** Plays one show in one element, through any number of sessions. The player and each of its guests are one of these. */
import { Client, type ClientOptions } from "./client.js";
import { type Connection } from "./connection.js";
import { type FrameMessages, FrameReader } from "./frame-reader.js";
import type { LinkUsage } from "./link-allocator.js";
import type { Pass, Relay } from "./pass-store.js";
import { PlaybackReporter } from "./playback-reporter.js";
import type { Presentation } from "./presentation.js";
import type { RenditionLimiter } from "./rendition-limits.js";
import { SignaledConnection } from "./signaled-connection.js";
import { type VideoOutput } from "./video-output.js";
/** An element, and all that depends on it. */
export interface View {
    video: HTMLVideoElement;
    output: VideoOutput;
    presentation: Presentation;
    limiter: RenditionLimiter;
}
export declare abstract class Viewer<Options extends ClientOptions> extends Client<Options> {
    #private;
    protected abstract view: View;
    protected readonly reporter: PlaybackReporter;
    protected readonly frames: FrameReader;
    protected constructor(options: Options, owner?: Client<ClientOptions>);
    /** Resolves once a session may be opened, to the pass for it if there is one. */
    protected abstract loadPass(): Promise<Pass | undefined>;
    /** Receives the messages in the show's frames. */
    protected handleFrame(_frame: FrameMessages): void;
    /** Returns the buffer with which a new session's sound starts. */
    protected getAudioBufferMs(): number;
    /** When the frame on screen was captured, on the clock of `getServerTime`. */
    get captureTime(): number | undefined;
    /** The time from that capture until the frame appeared. A player that trails the deadline exceeds `presentationDelayMs`. */
    get delayMs(): number | undefined;
    protected createConnection(): SignaledConnection;
    protected addTransceivers(peer: RTCPeerConnection): void;
    protected openConnection(signal: AbortSignal): Promise<Connection>;
    protected adoptConnection(connection: Connection): void;
    protected handlePoll(): void;
    protected showPeer(peer: RTCPeerConnection): void;
    /** Describes the current session for a LinkAllocator. */
    protected measureUsage(): LinkUsage;
    /** Replaces the session soon, because a new one reaches a lower delay sooner. */
    protected scheduleMove(): void;
    /** Returns the relays of `pass` that have not failed, and then the others, by the time of their failure. */
    protected rankRelays(pass: Pass): Relay[];
    /** Waits until a change from `playing` to `next` repeats no frames, or `canWait` returns false. */
    protected waitForHandoverFrame(playing: Connection, next: Connection, canWait: () => boolean): Promise<void>;
}
