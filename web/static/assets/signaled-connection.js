/** A session that starts with a WHIP or WHEP offer. */
var __classPrivateFieldSet = (this && this.__classPrivateFieldSet) || function (receiver, state, value, kind, f) {
    if (kind === "m") throw new TypeError("Private method is not writable");
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a setter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot write private member to an object whose class did not declare it");
    return (kind === "a" ? f.call(receiver, value) : f ? f.value = value : state.set(receiver, value)), value;
};
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var _SignaledConnection_signalingTimeMs, _SignaledConnection_offer, _SignaledConnection_answer, _SignaledConnection_isRestarting;
import { requireCodecs } from "./compatibility.js";
import { Connection, enableStereo, sendRequest } from "./connection.js";
import { REGION_HEADER } from "./gateways.js";
/**
 * A relay must answer an ICE check within MIN_ICE_TIMEOUT_MS or ICE_ROUND_TRIPS, whichever is longer. The round
 * trips cover a TCP handshake, a check and one retransmission. Each timeout in a row doubles the next.
 */
const MIN_ICE_TIMEOUT_MS = 600;
const ICE_ROUND_TRIPS = 3;
/** Lets a host reconnect with a token that has expired since. docs/publishing-reference.md describes it. */
export const ADMISSION_HEADER = "Liverelay-Admission";
/** Keeps a host that reconnects from counting as a later host. docs/publishing-reference.md describes it. */
const RECONNECT_HEADER = "Liverelay-Reconnect";
export class SignaledConnection extends Connection {
    constructor() {
        super(...arguments);
        /** The latest value of ADMISSION_HEADER, which only a host gets. */
        this.admission = null;
        /** The value of RECONNECT_HEADER, which only a host gets. */
        this.reconnectValue = null;
        /** The duration of the POST, which is at least one round trip. */
        _SignaledConnection_signalingTimeMs.set(this, 0);
        _SignaledConnection_offer.set(this, void 0);
        _SignaledConnection_answer.set(this, "");
        _SignaledConnection_isRestarting.set(this, false);
    }
    /** Exchanges the offer for an answer. No packet goes to the relay until `connect`. A failed call may be repeated. */
    async negotiate(gateways, buildEndpoint, extraHeaders) {
        var _a;
        __classPrivateFieldSet(this, _SignaledConnection_offer, enableStereo(await this.peer.createOffer()), "f");
        const headers = { ...extraHeaders, "Content-Type": "application/sdp" };
        const { sdp = "" } = __classPrivateFieldGet(this, _SignaledConnection_offer, "f");
        requireCodecs(sdp);
        const postOffer = async (gateway) => {
            var _a;
            const [startTime, endpoint] = [performance.now(), buildEndpoint(gateway)];
            const response = await sendRequest("POST", endpoint, headers, this.convertOffer(sdp));
            // Location lacks the path prefix of a reverse proxy that does not tell the gateway of it.
            const sessionName = (_a = response.headers.get("Location")) === null || _a === void 0 ? void 0 : _a.split("/").pop();
            const resource = { url: new URL(`${new URL(response.url).pathname}/${sessionName}`, response.url), token: endpoint.token };
            return { gateway, startTime, response, resource, answer: await response.text() };
        };
        // A session that stays after a failure expires.
        const { gateway, startTime, response, resource, answer } = await gateways.send(postOffer, (late) => {
            sendRequest("DELETE", late.resource).catch(() => { });
        });
        this.admission = response.headers.get(ADMISSION_HEADER);
        this.reconnectValue = response.headers.get(RECONNECT_HEADER);
        [this.gateway, this.resource] = [gateway, resource];
        this.region = (_a = response.headers.get(REGION_HEADER)) !== null && _a !== void 0 ? _a : undefined;
        __classPrivateFieldSet(this, _SignaledConnection_answer, this.convertAnswer(answer, sdp), "f");
        __classPrivateFieldSet(this, _SignaledConnection_signalingTimeMs, performance.now() - startTime, "f");
    }
    /** Returns the SDP that the gateway gets for the browser's `offer`. */
    convertOffer(offer) {
        return offer;
    }
    /** Returns the SDP that the browser gets for the gateway's `answer`. */
    convertAnswer(answer, _offer) {
        return answer;
    }
    /** `endpoint` is the WHIP endpoint at a gateway of any region. */
    async renewAdmission(endpoint) {
        var _a;
        if (!this.resource || !this.admission)
            return;
        const resource = { ...this.resource, url: new URL(`${endpoint}/${this.name}`) };
        const response = await sendRequest("POST", resource, { [ADMISSION_HEADER]: this.admission });
        this.admission = (_a = response.headers.get(ADMISSION_HEADER)) !== null && _a !== void 0 ? _a : this.admission;
    }
    async connect() {
        await Promise.all([
            this.peer.setLocalDescription(__classPrivateFieldGet(this, _SignaledConnection_offer, "f")),
            this.peer.setRemoteDescription({ type: "answer", sdp: __classPrivateFieldGet(this, _SignaledConnection_answer, "f") }),
        ]);
    }
    getIceTimeoutMs(timeoutCount) {
        return Math.max(MIN_ICE_TIMEOUT_MS, ICE_ROUND_TRIPS * __classPrivateFieldGet(this, _SignaledConnection_signalingTimeMs, "f")) * 2 ** timeoutCount;
    }
    /** Restarts ICE with a PATCH (RFC 9725 4.3.3). DTLS, SRTP and the decoder continue. */
    async followNetworkChange() {
        var _a;
        var _b;
        if (!this.resource || __classPrivateFieldGet(this, _SignaledConnection_isRestarting, "f"))
            return;
        __classPrivateFieldSet(this, _SignaledConnection_isRestarting, true, "f");
        try {
            // The offer is applied only after the relay has accepted it, so a failure changes nothing.
            const offer = enableStereo(await this.peer.createOffer({ iceRestart: true }));
            const credentials = [/^a=ice-ufrag:.*/gm, /^a=ice-pwd:.*/gm];
            const lines = [/^m=.*/m, /^a=mid:.*/m, ...credentials].map((line) => { var _a, _b; return `${(_b = (_a = offer.sdp) === null || _a === void 0 ? void 0 : _a.match(line)) === null || _b === void 0 ? void 0 : _b[0]}\r\n`; });
            const headers = { "Content-Type": "application/trickle-ice-sdpfrag", "If-Match": "*" };
            const reply = await (await sendRequest("PATCH", this.resource, headers, lines.join(""))).text();
            for (const line of credentials)
                __classPrivateFieldSet(this, _SignaledConnection_answer, __classPrivateFieldGet(this, _SignaledConnection_answer, "f").replace(line, (_b = (_a = reply.match(line)) === null || _a === void 0 ? void 0 : _a[0]) !== null && _b !== void 0 ? _b : ""), "f");
            __classPrivateFieldSet(this, _SignaledConnection_offer, offer, "f");
            await this.connect();
        }
        finally {
            __classPrivateFieldSet(this, _SignaledConnection_isRestarting, false, "f");
        }
    }
}
_SignaledConnection_signalingTimeMs = new WeakMap(), _SignaledConnection_offer = new WeakMap(), _SignaledConnection_answer = new WeakMap(), _SignaledConnection_isRestarting = new WeakMap();
