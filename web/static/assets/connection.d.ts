/** One session at a relay: an RTCPeerConnection and its HTTP resource. */
import type { Gateway } from "./gateways.js";
import type { ClockReading } from "./relay-clock.js";
/** An HTTP response whose status is not 2xx. */
export declare class StatusError extends Error {
    readonly status: number;
    readonly retryAfterMs: number;
    constructor(status: number, message: string, retryAfterMs?: number);
}
/** Reports whether a retry of the same request would fail again. */
export declare function isFinalError(error: unknown): boolean;
export declare function sleep(durationMs: number): Promise<void>;
/** Rejects with a StatusError unless the response's status is 2xx. */
export declare function sendRequest(method: string, { url, token }: Resource, headers?: Record<string, string>, body?: string, timeoutMs?: number): Promise<Response>;
/** Chromium decodes Opus as mono unless its own description has `stereo=1` (RFC 7587 6.1). */
export declare function enableStereo({ type, sdp }: RTCSessionDescriptionInit): RTCSessionDescriptionInit;
/** A gateway's URL, and the bearer token that it requires. */
export interface Resource {
    url: URL;
    token: string;
}
/** What a player asks of its relay's choice of a rendition. 0 is no limit. */
export interface RenditionLimits {
    max_bitrate: number;
    display_size: number;
    /** The relay sends no video while even the lowest rendition exceeds this. */
    video_cutoff: number;
    /** The part of the link that other sessions need. */
    reserved_bitrate: number;
}
/** The bitrate of the whole link as a relay has measured it, and the `performance.now()` of that. */
export interface LinkEstimate {
    bitrate: number;
    time: number;
}
/** A player's totals for one session. docs/whip-whep.md describes the fields. */
export interface PlaybackReport {
    first_frame_ms: number;
    watch_ms: number;
    stall_ms: number;
    stall_count: number;
    age_ms?: number;
    delay_ms?: number;
    limits?: RenditionLimits;
}
export declare abstract class Connection {
    #private;
    readonly peer: RTCPeerConnection;
    /** Set once the network has changed under a connection that cannot follow it. */
    isOnPreviousNetwork: boolean;
    /** From this time on, for MOVE_DURATION_MS, the client tries to replace the session while it plays. */
    moveTime: number;
    /** The limits that the relay has got, or is about to get. */
    limits?: RenditionLimits;
    /** The counts at the latest `measureSilence`. */
    decodedFrameCount: number;
    videoPacketCount: number;
    sentFrameCount: number;
    roundTripTimeMs: number;
    /** Received bytes, with RTP headers. */
    readonly byteCounts: {
        audio: number;
        video: number;
    };
    /** From the answers to reports. The second is 0 while the show has no video. */
    linkEstimate?: LinkEstimate;
    lowestVideoBitrate?: number;
    /** The relay's latest sender report. */
    clockReading?: ClockReading;
    /** Returns the session's report, and a function to call once the relay has it. */
    prepareReport?: () => {
        report: PlaybackReport;
        confirm: () => void;
    };
    /** Runs before `peer` closes. */
    beforeClose?: () => void;
    /** The session's resource, once it is known. */
    resource?: Resource;
    /** The gateway of `resource`. */
    gateway?: Gateway;
    /** Any gateway of this region serves the session's requests. */
    region?: string;
    /** Runs when one of those requests has got no answer. */
    onGatewayFailure?: () => void;
    /** True once a DELETE has got an answer from the relay, or from a gateway that no longer knows the relay. */
    isDeleted: boolean;
    constructor(configuration?: RTCConfiguration);
    /** Starts ICE and DTLS. Candidates are gathered now, on the current network. */
    abstract connect(): Promise<void>;
    /** Moves the session to the current network, or sets `isOnPreviousNetwork`. */
    abstract followNetworkChange(): Promise<void>;
    /** Returns how long the relay has to answer a check, after `timeoutCount` such timeouts in a row. */
    abstract getIceTimeoutMs(timeoutCount: number): number;
    /** The last segment of the session's URL, which also names its relay. */
    get name(): string;
    /** True until the relay answers a check, or the connection closes. */
    get isWaitingForIce(): boolean;
    /** True after the relay's DTLS close_notify. */
    get isClosedByRelay(): boolean;
    get isAskedToMove(): boolean;
    /** True if the relay will close the session in a few seconds. */
    get isRelayDraining(): boolean;
    /** Returns the time since a call last saw new input, or feedback to a publisher's media, in milliseconds. */
    measureSilence(): Promise<number>;
    /** Returns how long the relay has acknowledged nothing that it was sent, less any time that a repair may take. */
    protected measureMissingFeedback(_reports: any[]): number;
    /** Ends the session. Resolves to the relay's reason if it had ended the session for good. */
    close(): Promise<StatusError | undefined>;
    /**
     * Sends a request with the session's report, if it has one, and resolves to the error of a 410. It ignores other
     * failures, because the next report repeats the totals.
     */
    sendReport(method?: "POST" | "DELETE"): Promise<StatusError | undefined>;
}
