/** Connection supervision that the player and the publisher share. */
import { type Connection } from "./connection.js";
import { type Gateway, GatewayList } from "./gateways.js";
import { RelayClock } from "./relay-clock.js";
import type { SignaledConnection } from "./signaled-connection.js";
import { type TokenOption } from "./token-source.js";
/** Browsers cache statistics for 50 ms. */
export declare const POLL_INTERVAL_MS = 60;
export type State = "idle" | "connecting" | "connected" | "recovering" | "stopped";
export interface ClientOptions {
    /** The gateway's base URL, such as `https://live.example.com`, or those of several regions, the nearest first. */
    gateway: string | string[];
    show: string;
    /** A session token, or a function that returns an unexpired one for each new session. */
    token: TokenOption;
    /** `error` says why the client has stopped, or why it is about to retry. */
    onStateChange?: (state: State, error?: Error) => void;
}
export interface Statistics {
    width: number;
    height: number;
    framesPerSecond: number;
    /** Video payload bytes of the current session. */
    byteCount: number;
    roundTripTimeMs: number;
}
export declare abstract class Client<Options extends ClientOptions> {
    #private;
    protected readonly options: Options;
    private readonly protocol;
    private readonly silenceTimeoutMs;
    private readonly owner?;
    /** Aborts at `stop`. */
    protected readonly stopSignal: AbortSignal;
    protected readonly gateways: GatewayList;
    protected readonly clock: RelayClock;
    /** The latest session that connected or timed out. The next offer avoids its relay. */
    protected previousSession: string;
    protected connection?: Connection;
    /**
     * An idle relay sends a keepalive every 100 ms, so `silenceTimeoutMs` without input means a fault. A client with an
     * `owner` uses that one's tokens, gateways and clock, and leaves the browser's network events to it.
     */
    protected constructor(options: Options, protocol: "whip" | "whep", silenceTimeoutMs: number, owner?: Client<ClientOptions> | undefined);
    /** Returns a connected session, or rejects. It closes the session if `signal` aborts first. */
    protected abstract openConnection(signal: AbortSignal): Promise<Connection>;
    /** Adds the transceivers of a new session. */
    protected abstract addTransceivers(peer: RTCPeerConnection): void;
    /** Returns a new connection for `negotiate`. */
    protected abstract createConnection(): SignaledConnection;
    /** Reports whether `peer` has all that `addTransceivers` would add now. Otherwise a new session replaces its own. */
    protected hasAllTransceivers(_peer: RTCPeerConnection): boolean;
    /** Runs when `connection` replaces the current one, which is still open. */
    protected adoptConnection(_connection: Connection): void;
    /** Reports whether the end of the current session would interrupt media. */
    protected hasMedia(): boolean;
    /** Returns the factor by which the silence of `connection` may exceed the usual limits. */
    protected getSilenceFactor(_connection: Connection, _silenceMs: number): number;
    /** Runs every POLL_INTERVAL_MS, after the statistics of the current connection, if any, have been read. */
    protected handlePoll(): void;
    get state(): State;
    /** The current session's connection, for `getStats`. Each change of relay replaces it. */
    get peerConnection(): RTCPeerConnection | undefined;
    /** Returns the relays' time in Unix milliseconds, whatever the device's clock says, from soon after the first connection. */
    getServerTime(): number | undefined;
    /** Connects, and stays connected until `stop` or a final error. Later calls do nothing. */
    start(): void;
    /** Ends the session. A stopped client cannot start again. */
    stop(error?: Error): void;
    /** Moves to the current network. The browser's own network events call it too. */
    notifyNetworkChange(): void;
    /** Describes the largest video stream of the current session. */
    getStatistics(): Promise<Statistics>;
    /** Returns the URL of one of the show's endpoints. */
    protected buildShowUrl(gateway: Gateway, endpoint: string): URL;
    /** Sends the session's requests to a gateway of its region that answers. Without one, only those requests fail. */
    protected updateGateway(connection: Connection): Promise<void>;
    protected getToken(): Promise<string>;
    /** Posts an offer, with `parameters` in the query, for a relay other than the previous one. */
    protected negotiate(parameters?: Record<string, string>, headers?: Record<string, string>): Promise<SignaledConnection>;
    /** Resolves when `connection` has its keys. Otherwise it closes the connection and rejects. */
    protected establish(connection: Connection, signal: AbortSignal): Promise<Connection>;
}
