/** A viewer's session that starts without an HTTP exchange. */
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
var _PassConnection_join;
import { Connection, enableStereo } from "./connection.js";
import { createCredentials, formatCandidates, formatOffer } from "./pass-offer.js";
/** Covers the wait for UDP, and then three round trips of 400 ms over TCP. The POST serves slower links. */
const ICE_TIMEOUT_MS = 1500;
export class PassConnection extends Connection {
    constructor(join, configuration) {
        super({ ...configuration, certificates: [join.browser.certificate] });
        _PassConnection_join.set(this, void 0);
        __classPrivateFieldSet(this, _PassConnection_join, join, "f");
        this.gateway = join.gateway;
        this.region = join.pass.region;
    }
    async connect() {
        const { pass, relay, browser, start, ageMs, endpoint } = __classPrivateFieldGet(this, _PassConnection_join, "f");
        const credentials = await createCredentials(pass, browser, start, ageMs, this.limits);
        this.resource = { url: new URL(`${endpoint}/${relay.id}-${credentials.sessionKey}`), token: credentials.password };
        const sdp = formatOffer(pass, browser, credentials, relay.addresses);
        await this.peer.setRemoteDescription({ type: "offer", sdp });
        await this.peer.setLocalDescription(enableStereo(await this.peer.createAnswer()));
    }
    /** False for the app's own pass, which names no gateway. */
    get hasIssuingGateway() {
        return __classPrivateFieldGet(this, _PassConnection_join, "f").pass.gateway !== undefined;
    }
    /** TCP comes later than UDP, because the session stays on the path of the first check that arrives. */
    async addTcpCandidates() {
        for (const candidate of formatCandidates(__classPrivateFieldGet(this, _PassConnection_join, "f").relay.addresses, "tcp")) {
            await this.peer.addIceCandidate({ candidate, sdpMLineIndex: 0 });
        }
    }
    getIceTimeoutMs() {
        return ICE_TIMEOUT_MS;
    }
    async followNetworkChange() {
        this.isOnPreviousNetwork = true;
    }
}
_PassConnection_join = new WeakMap();
