/** Holds a player's pass, and renews it. */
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
var _PassStore_instances, _PassStore_pass, _PassStore_renewalTimer, _PassStore_isStopped, _PassStore_unavailableDelayMs, _PassStore_requestPass, _PassStore_computeRenewalDelay;
import { StatusError, isFinalError } from "./connection.js";
/** A pass is renewed at half of its lifetime, and this often at least, so that its relays are current. */
const MAX_RENEWAL_DELAY_MS = 280000;
/** Also the least time between renewals, because a pass cannot outlive its token. */
const RETRY_DELAY_MS = 20000;
function decodeBase64(text) {
    return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}
async function parsePass(source, show, gateway) {
    const document = typeof source === "string" ? JSON.parse(source) : source;
    if (document.version !== 1)
        throw new Error(`the pass has version ${document.version}, expected 1`);
    if (document.show !== show)
        throw new Error(`the pass is for the show ${document.show}, expected ${show}`);
    const algorithm = { name: "HMAC", hash: "SHA-256" };
    return {
        show,
        region: document.region,
        gateway,
        expiry: Date.now() + 1000 * document.lifetime_s,
        sealed: decodeBase64(document.pass),
        secret: await crypto.subtle.importKey("raw", decodeBase64(document.secret), algorithm, false, ["sign"]),
        fingerprint: document.fingerprint,
        relays: document.relays.map(({ id, addresses }) => ({ id: BigInt(id).toString(16).padStart(16, "0"), addresses })),
    };
}
export class PassStore {
    constructor(show, gateways, 
    /** Resolves to a function that asks one gateway for a pass. */
    prepareRequest) {
        _PassStore_instances.add(this);
        this.show = show;
        this.gateways = gateways;
        this.prepareRequest = prepareRequest;
        _PassStore_pass.set(this, void 0);
        _PassStore_renewalTimer.set(this, void 0);
        _PassStore_isStopped.set(this, false);
        /** The backoff after status 503. It starts at twice the Retry-After, and is 0 after a success. */
        _PassStore_unavailableDelayMs.set(this, 0);
    }
    /** The pass, unless it has expired or names no relay. */
    get pass() {
        const pass = __classPrivateFieldGet(this, _PassStore_pass, "f");
        return pass && Date.now() < pass.expiry && pass.relays.length > 0 ? pass : undefined;
    }
    /** Rejects if `source` is not a pass for the show. */
    async setPass(source) {
        __classPrivateFieldSet(this, _PassStore_pass, await parsePass(source, this.show), "f");
    }
    /** Fetches a pass now, and then before each expiry. It resolves without one after status 404 or 503. */
    async fetchPass() {
        if (!isSecureContext)
            return; // The page has no Web Crypto API.
        try {
            __classPrivateFieldSet(this, _PassStore_pass, await __classPrivateFieldGet(this, _PassStore_instances, "m", _PassStore_requestPass).call(this), "f");
            __classPrivateFieldSet(this, _PassStore_unavailableDelayMs, 0, "f");
            this.scheduleRenewal();
        }
        catch (error) {
            if (error instanceof StatusError && error.status === 503) {
                __classPrivateFieldSet(this, _PassStore_unavailableDelayMs, Math.min(2 * Math.max(error.retryAfterMs, __classPrivateFieldGet(this, _PassStore_unavailableDelayMs, "f")), RETRY_DELAY_MS), "f");
                return this.scheduleRenewal(__classPrivateFieldGet(this, _PassStore_unavailableDelayMs, "f") || RETRY_DELAY_MS);
            }
            if (!isFinalError(error))
                this.scheduleRenewal(RETRY_DELAY_MS);
            const gatewayLacksPasses = error instanceof StatusError && error.status === 404;
            if (!gatewayLacksPasses)
                throw error;
        }
    }
    /** Fetches a pass after a random delay, from half of `maxDelayMs` up to it. */
    scheduleRenewal(maxDelayMs = __classPrivateFieldGet(this, _PassStore_instances, "m", _PassStore_computeRenewalDelay).call(this)) {
        clearTimeout(__classPrivateFieldGet(this, _PassStore_renewalTimer, "f"));
        if (__classPrivateFieldGet(this, _PassStore_isStopped, "f"))
            return;
        // After a failure the player connects with a POST, which reports the cause.
        __classPrivateFieldSet(this, _PassStore_renewalTimer, setTimeout(() => this.fetchPass().catch(() => { }), (maxDelayMs * (1 + Math.random())) / 2), "f");
    }
    stopRenewal() {
        __classPrivateFieldSet(this, _PassStore_isStopped, true, "f");
        clearTimeout(__classPrivateFieldGet(this, _PassStore_renewalTimer, "f"));
    }
    /** Drops the pass if its region is not that of the session's `gateway`, and so has failed or is full. */
    discardOtherPass(gateway) {
        const pass = __classPrivateFieldGet(this, _PassStore_pass, "f");
        if (pass && pass.gateway !== gateway && gateway.region && pass.region !== gateway.region)
            __classPrivateFieldSet(this, _PassStore_pass, undefined, "f");
    }
}
_PassStore_pass = new WeakMap(), _PassStore_renewalTimer = new WeakMap(), _PassStore_isStopped = new WeakMap(), _PassStore_unavailableDelayMs = new WeakMap(), _PassStore_instances = new WeakSet(), _PassStore_requestPass = 
/** Resolves to a pass that names a relay, or to undefined if a region is full and no other has answered with one. */
async function _PassStore_requestPass() {
    const sendRequest = await this.prepareRequest();
    const fullRegion = new StatusError(503, "no relay of this region has room");
    const requestFrom = async (gateway) => {
        const pass = await parsePass(await (await sendRequest(gateway)).text(), this.show, gateway);
        if (pass.relays.length === 0)
            throw fullRegion;
        return pass;
    };
    return this.gateways.send(requestFrom).catch((error) => (error === fullRegion ? undefined : Promise.reject(error)));
}, _PassStore_computeRenewalDelay = function _PassStore_computeRenewalDelay() {
    var _a;
    var _b;
    const remainingMs = ((_b = (_a = this.pass) === null || _a === void 0 ? void 0 : _a.expiry) !== null && _b !== void 0 ? _b : 0) - Date.now();
    return Math.min(Math.max(remainingMs / 2, RETRY_DELAY_MS), MAX_RENEWAL_DELAY_MS);
};
