/** The embeddable WHEP player. docs/browsers.md describes its use. */
import { Client, type ClientOptions } from "./client.js";
import { type Connection } from "./connection.js";
export type { State, Statistics } from "./client.js";
export { StatusError } from "./connection.js";
export interface PlayerOptions extends ClientOptions {
    /** Give it the attributes `autoplay`, `muted` and `playsinline`. */
    video: HTMLVideoElement;
    /** Keeps a deferred answer from a second relay, so that recovery needs no gateway. Default: true. */
    prepareRecovery?: boolean;
    /** Receives the time from `start` to the first frame on screen. */
    onFirstFrame?: (elapsedMs: number) => void;
}
export declare class Player extends Client<PlayerOptions> {
    #private;
    constructor(options: PlayerOptions);
    /** True while the next connection needs no HTTP exchange. */
    get isPrepared(): boolean;
    /**
     * Does the HTTP exchange ahead of `start`, for example when a show's tile becomes visible. The
     * result lasts almost 5 minutes and uses no capacity at any relay.
     */
    prepare(): Promise<void>;
    start(): void;
    stop(error?: Error): void;
    protected addTransceivers(peer: RTCPeerConnection): void;
    protected openConnection(signal: AbortSignal): Promise<Connection>;
    protected adoptConnection(connection: Connection): void;
}
