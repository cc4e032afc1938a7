/** One session at a relay: an RTCPeerConnection and its HTTP resource. */
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var __classPrivateFieldSet = (this && this.__classPrivateFieldSet) || function (receiver, state, value, kind, f) {
    if (kind === "m") throw new TypeError("Private method is not writable");
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a setter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot write private member to an object whose class did not declare it");
    return (kind === "a" ? f.call(receiver, value) : f ? f.value = value : state.set(receiver, value)), value;
};
var _Connection_instances, _Connection_isClosed, _Connection_receivedBytes, _Connection_lastInputTime, _Connection_readBitrates;
import { UnsupportedBrowserError, fetchWithTimeout, requireWebRtc } from "./compatibility.js";
const REQUEST_TIMEOUT_MS = 5000;
const MOVE_DURATION_MS = 10000;
/** A draining relay adds this CSRC, "MOVE" in ASCII, to its packets. */
const MOVE_CSRC = 0x4d4f5645;
/** The answer to a report has it. docs/whip-whep.md describes it. */
const BITRATES_HEADER = "Liverelay-Bitrates";
/** An HTTP response whose status is not 2xx. */
export class StatusError extends Error {
    constructor(status, message, retryAfterMs = 0) {
        super(`${message.trim()} (HTTP ${status})`);
        this.status = status;
        this.retryAfterMs = retryAfterMs;
    }
}
/** Reports whether a retry of the same request would fail again. */
export function isFinalError(error) {
    if (error instanceof UnsupportedBrowserError)
        return true;
    return error instanceof StatusError && error.status < 500 && error.status !== 408 && error.status !== 429;
}
export function sleep(durationMs) {
    return new Promise((resolve) => setTimeout(resolve, durationMs));
}
/** Rejects with a StatusError unless the response's status is 2xx. */
export async function sendRequest(method, { url, token }, headers = {}, body, timeoutMs = REQUEST_TIMEOUT_MS) {
    // `fetch` would reject such a header with the same TypeError as a network failure.
    if (/[^!-~]/.test(String(token).trim()))
        throw new StatusError(401, "the token has a character that no JWT has");
    const options = { method, body, headers: { ...headers, Authorization: `Bearer ${token}` }, keepalive: method === "DELETE" };
    const response = await fetchWithTimeout(url, options, timeoutMs);
    if (response.ok)
        return response;
    const retryAfterMs = 1000 * (Number(response.headers.get("Retry-After")) || 0);
    throw new StatusError(response.status, await response.text(), retryAfterMs);
}
/** Chromium decodes Opus as mono unless its own description has `stereo=1` (RFC 7587 6.1). */
export function enableStereo({ type, sdp = "" }) {
    var _a;
    const payloadType = (_a = sdp.match(/^a=rtpmap:(\d+) opus\//im)) === null || _a === void 0 ? void 0 : _a[1];
    const monoFormat = new RegExp(`^a=fmtp:${payloadType} (?!(.*;)?stereo=).*`, "m");
    return { type, sdp: sdp.replace(monoFormat, "$&;stereo=1") };
}
export class Connection {
    constructor(configuration) {
        _Connection_instances.add(this);
        /** Set once the network has changed under a connection that cannot follow it. */
        this.isOnPreviousNetwork = false;
        /** From this time on, for MOVE_DURATION_MS, the client tries to replace the session while it plays. */
        this.moveTime = Infinity;
        /** The counts at the latest `measureSilence`. */
        this.decodedFrameCount = 0;
        this.videoPacketCount = 0;
        this.sentFrameCount = 0;
        this.roundTripTimeMs = 0;
        /** Received bytes, with RTP headers. */
        this.byteCounts = { audio: 0, video: 0 };
        /** True once a DELETE has got an answer from the relay, or from a gateway that no longer knows the relay. */
        this.isDeleted = false;
        _Connection_isClosed.set(this, false);
        _Connection_receivedBytes.set(this, 0);
        _Connection_lastInputTime.set(this, 0);
        requireWebRtc();
        this.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle", ...configuration });
    }
    /** The last segment of the session's URL, which also names its relay. */
    get name() {
        var _a;
        var _b;
        return (_b = (_a = this.resource) === null || _a === void 0 ? void 0 : _a.url.pathname.split("/").pop()) !== null && _b !== void 0 ? _b : "";
    }
    /** True until the relay answers a check, or the connection closes. */
    get isWaitingForIce() {
        return this.peer.iceConnectionState === "new" || this.peer.iceConnectionState === "checking";
    }
    /** True after the relay's DTLS close_notify. */
    get isClosedByRelay() {
        var _a, _b;
        return ((_b = (_a = this.peer.getReceivers()[0]) === null || _a === void 0 ? void 0 : _a.transport) === null || _b === void 0 ? void 0 : _b.state) === "closed";
    }
    get isAskedToMove() {
        return this.isRelayDraining || (performance.now() >= this.moveTime && performance.now() < this.moveTime + MOVE_DURATION_MS);
    }
    /** True if the relay will close the session in a few seconds. */
    get isRelayDraining() {
        const sources = this.peer.getReceivers().flatMap((receiver) => receiver.getContributingSources());
        return sources.some(({ source }) => source === MOVE_CSRC);
    }
    /** Returns the time since a call last saw new input, or feedback to a publisher's media, in milliseconds. */
    async measureSilence() {
        var _a, _b, _c, _d;
        const sampleTime = performance.now();
        let receivedBytes = 0;
        let sentFrameCount = 0;
        const reports = [...(await this.peer.getStats()).values()];
        for (const report of reports) {
            if (report.type === "candidate-pair" && report.nominated)
                this.roundTripTimeMs = 1000 * ((_a = report.currentRoundTripTime) !== null && _a !== void 0 ? _a : 0);
            if (report.type === "candidate-pair")
                receivedBytes += (_b = report.bytesReceived) !== null && _b !== void 0 ? _b : 0;
            if (report.type === "inbound-rtp" && report.framesDecoded)
                this.decodedFrameCount = report.framesDecoded;
            if (report.type === "inbound-rtp" && report.kind === "video")
                this.videoPacketCount = report.packetsReceived;
            if (report.type === "inbound-rtp")
                this.byteCounts[report.kind] = report.bytesReceived + ((_c = report.headerBytesReceived) !== null && _c !== void 0 ? _c : 0);
            if (report.type === "outbound-rtp")
                sentFrameCount += (_d = report.framesEncoded) !== null && _d !== void 0 ? _d : 0;
        }
        this.sentFrameCount = sentFrameCount;
        const current = reports.find(({ type }) => type === "peer-connection");
        const senderReport = reports.find(({ type }) => type === "remote-outbound-rtp");
        if (current && (senderReport === null || senderReport === void 0 ? void 0 : senderReport.remoteTimestamp)) {
            const arrivalTime = performance.now() - (current.timestamp - senderReport.timestamp);
            this.clockReading = { relayTime: senderReport.remoteTimestamp, arrivalTime, roundTripTimeMs: this.roundTripTimeMs };
        }
        // The sum falls when the browser prunes a pair.
        if (receivedBytes > __classPrivateFieldGet(this, _Connection_receivedBytes, "f") || __classPrivateFieldGet(this, _Connection_lastInputTime, "f") === 0)
            __classPrivateFieldSet(this, _Connection_lastInputTime, performance.now(), "f");
        __classPrivateFieldSet(this, _Connection_receivedBytes, receivedBytes, "f");
        return Math.max(0, sampleTime - __classPrivateFieldGet(this, _Connection_lastInputTime, "f"), this.measureMissingFeedback(reports));
    }
    /** Returns how long the relay has acknowledged nothing that it was sent, less any time that a repair may take. */
    measureMissingFeedback(_reports) {
        return 0;
    }
    /** Ends the session. Resolves to the relay's reason if it had ended the session for good. */
    async close() {
        var _a;
        if (__classPrivateFieldGet(this, _Connection_isClosed, "f"))
            return undefined;
        __classPrivateFieldSet(this, _Connection_isClosed, true, "f");
        const deletion = this.sendReport("DELETE");
        (_a = this.beforeClose) === null || _a === void 0 ? void 0 : _a.call(this);
        this.peer.close();
        return deletion;
    }
    /**
     * Sends a request with the session's report, if it has one, and resolves to the error of a 410. It ignores other
     * failures, because the next report repeats the totals.
     */
    async sendReport(method = "POST") {
        var _a, _b;
        var _c;
        if (!this.resource || (__classPrivateFieldGet(this, _Connection_isClosed, "f") && method === "POST"))
            return undefined;
        const { report, confirm } = (_c = (_a = this.prepareReport) === null || _a === void 0 ? void 0 : _a.call(this)) !== null && _c !== void 0 ? _c : {};
        try {
            const headers = report && { "Content-Type": "application/json" };
            __classPrivateFieldGet(this, _Connection_instances, "m", _Connection_readBitrates).call(this, await sendRequest(method, this.resource, headers, JSON.stringify(report)));
            confirm === null || confirm === void 0 ? void 0 : confirm();
            this.isDeleted || (this.isDeleted = method === "DELETE");
        }
        catch (error) {
            if (!(error instanceof StatusError))
                return void ((_b = this.onGatewayFailure) === null || _b === void 0 ? void 0 : _b.call(this));
            this.isDeleted || (this.isDeleted = method === "DELETE" && isFinalError(error));
            if (error.status === 410)
                return error;
            // A relay also takes the report of a session that it has just closed.
            if (error.status === 404 && method === "DELETE")
                confirm === null || confirm === void 0 ? void 0 : confirm();
        }
        return undefined;
    }
}
_Connection_isClosed = new WeakMap(), _Connection_receivedBytes = new WeakMap(), _Connection_lastInputTime = new WeakMap(), _Connection_instances = new WeakSet(), _Connection_readBitrates = function _Connection_readBitrates(response) {
    var _a, _b;
    var _c;
    const [, link, lowest] = (_c = (_b = (_a = response.headers.get(BITRATES_HEADER)) === null || _a === void 0 ? void 0 : _a.match(/^link=(\d+), lowest=(\d+)/)) === null || _b === void 0 ? void 0 : _b.map(Number)) !== null && _c !== void 0 ? _c : [];
    if (link > 0)
        this.linkEstimate = { bitrate: link, time: performance.now() };
    this.lowestVideoBitrate = lowest;
};
