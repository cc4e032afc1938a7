/** One WHIP or WHEP session: an RTCPeerConnection and its HTTP resource. */
/** An HTTP response whose status is not 2xx. */
export declare class StatusError extends Error {
    readonly status: number;
    readonly retryAfterMs: number;
    constructor(status: number, message: string, retryAfterMs?: number);
}
export declare function sleep(durationMs: number): Promise<void>;
export declare class Connection {
    #private;
    readonly peer: RTCPeerConnection;
    /** The duration of the POST, which is at least one round trip. */
    signalingTimeMs: number;
    /** The last segment of the session's URL, which also names its relay. */
    get name(): string;
    /** True after the relay's DTLS close_notify. */
    get isClosedByRelay(): boolean;
    /** Exchanges the offer for an answer. No packet goes to the relay until `connect`. */
    negotiate(endpoint: URL, token: string): Promise<void>;
    /** Starts ICE and DTLS. Candidates are gathered now, on the current network. */
    connect(): Promise<void>;
    /** Restarts ICE with a PATCH (RFC 9725 4.3.3). DTLS, SRTP and the decoder continue. */
    restartIce(): Promise<void>;
    /** Returns the time since a call last saw new input, in milliseconds. */
    measureSilence(): Promise<number>;
    /** Ends the session. Resolves to the relay's reason if it had ended the session for good. */
    close(): Promise<StatusError | undefined>;
}
