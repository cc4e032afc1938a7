/** Sends a request to the best of the app's gateways that works. journal/gateway-failover.md has the reasons. */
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
var _ProbeRound_failures, _ProbeRound_selected, _GatewayList_instances, _GatewayList_gateways, _GatewayList_failureTimes, _GatewayList_probes, _GatewayList_getRecentProbes, _GatewayList_sortGateways;
import { fetchWithTimeout } from "./compatibility.js";
import { StatusError, isFinalError, sleep } from "./connection.js";
export const REGION_HEADER = "Liverelay-Region";
/** How long the preferred gateway has for a request before all are probed. */
const PROBE_DELAY_MS = 400;
/** Covers TCP, TLS and the request on a round trip of 1 s, and one retransmission. */
const PROBE_TIMEOUT_MS = 5000;
/** A request uses the probes that began this recently. */
const PROBE_LIFETIME_MS = 3000;
/**
 * A gateway is silent if it has not answered its probe this long after the first one did. That answer rules out the
 * device's own outage. After FAILURE_DELAY_MS, it counts as failed.
 */
const SILENCE_DELAY_MS = 200;
const FAILURE_DELAY_MS = 1000;
/** A gateway that answers its probe has this long, and the probe's duration, to find a relay. */
const ANSWER_TIMEOUT_MS = 750;
/** How long a gateway or a region is tried last. */
const FAILURE_LIFETIME_MS = 30000;
const POLL_INTERVAL_MS = 20;
/** One round probes at most this many gateways, of which the first PREFERRED_PROBE_COUNT are the preferred ones. */
const MAX_PROBE_COUNT = 8;
const PREFERRED_PROBE_COUNT = 3;
export class Gateway {
    constructor(baseUrl) {
        this.baseUrl = baseUrl;
    }
    buildUrl(path) {
        return new URL(`${this.baseUrl}/v1/${path}`, location.href);
    }
    /** Sends no token, and so needs no CORS preflight. It rejects unless the gateway answers. */
    async sendProbe() {
        var _a;
        const response = await fetchWithTimeout(this.buildUrl("time"), {}, PROBE_TIMEOUT_MS);
        await response.text();
        if (!response.ok)
            throw new Error(`the probe of ${this.baseUrl} has status ${response.status}, expected 200`);
        this.region = (_a = response.headers.get(REGION_HEADER)) !== null && _a !== void 0 ? _a : undefined;
    }
}
/** Draws the rest of a long list from ranges of growing size, so that the next region and distant ones are likely to be included. */
function selectGateways(gateways) {
    if (gateways.length <= MAX_PROBE_COUNT)
        return gateways;
    const selected = gateways.slice(0, PREFERRED_PROBE_COUNT);
    for (let start = PREFERRED_PROBE_COUNT; selected.length < MAX_PROBE_COUNT;) {
        const end = Math.max(Math.round(start * (gateways.length / start) ** (1 / (MAX_PROBE_COUNT - selected.length))), start + 1);
        selected.push(gateways[start + Math.floor(Math.random() * (end - start))]);
        start = end;
    }
    return selected;
}
/** One probe of each selected gateway, all at once. The others count as failed, but not as lost. */
class ProbeRound {
    /** `gateways` is in the order of preference. */
    constructor(gateways) {
        this.startTime = performance.now();
        this.answerTimes = new Map();
        _ProbeRound_failures.set(this, new Set());
        _ProbeRound_selected.set(this, void 0);
        __classPrivateFieldSet(this, _ProbeRound_selected, selectGateways(gateways), "f");
        for (const gateway of __classPrivateFieldGet(this, _ProbeRound_selected, "f")) {
            gateway.sendProbe().then(() => this.answerTimes.set(gateway, performance.now()), () => __classPrivateFieldGet(this, _ProbeRound_failures, "f").add(gateway));
        }
    }
    getState(gateway) {
        if (this.answerTimes.has(gateway))
            return "answered";
        const delayMs = performance.now() - Math.min(...this.answerTimes.values());
        if (!this.hasProbed(gateway) || __classPrivateFieldGet(this, _ProbeRound_failures, "f").has(gateway) || delayMs >= FAILURE_DELAY_MS)
            return "failed";
        return delayMs >= SILENCE_DELAY_MS ? "silent" : "pending";
    }
    hasProbed(gateway) {
        return __classPrivateFieldGet(this, _ProbeRound_selected, "f").includes(gateway);
    }
    /** Reports whether `gateway` has not answered, although another has. */
    isLost(gateway) {
        return this.answerTimes.size > 0 && this.hasProbed(gateway) && ["silent", "failed"].includes(this.getState(gateway));
    }
}
_ProbeRound_failures = new WeakMap(), _ProbeRound_selected = new WeakMap();
export class GatewayList {
    constructor(urls) {
        _GatewayList_instances.add(this);
        _GatewayList_gateways.set(this, void 0);
        _GatewayList_failureTimes.set(this, new Map());
        _GatewayList_probes.set(this, void 0);
        const baseUrls = [].concat(urls).map((url) => url.replace(/\/+$/, ""));
        __classPrivateFieldSet(this, _GatewayList_gateways, Array.from(new Set(baseUrls), (url) => new Gateway(url)), "f");
        if (__classPrivateFieldGet(this, _GatewayList_gateways, "f").length === 0)
            throw new TypeError("gateway is an empty list, expected at least one URL");
    }
    get preferred() {
        return __classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_sortGateways).call(this, __classPrivateFieldGet(this, _GatewayList_failureTimes, "f"))[0];
    }
    get hasProbeAnswer() {
        var _a;
        return Boolean((_a = __classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_getRecentProbes).call(this)) === null || _a === void 0 ? void 0 : _a.answerTimes.size);
    }
    /** Lets the next request skip the dead gateways at once. */
    startProbes() {
        var _a;
        if (__classPrivateFieldGet(this, _GatewayList_gateways, "f").length > 1)
            __classPrivateFieldSet(this, _GatewayList_probes, (_a = __classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_getRecentProbes).call(this)) !== null && _a !== void 0 ? _a : new ProbeRound(__classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_sortGateways).call(this, __classPrivateFieldGet(this, _GatewayList_failureTimes, "f"))), "f");
    }
    /** Drops what the probes have found, because the fault is over or the network has changed. */
    discardProbes() {
        __classPrivateFieldSet(this, _GatewayList_probes, undefined, "f");
    }
    /** Reports whether recent probes have reached another gateway, and not `gateway`. */
    isLost(gateway) {
        var _a;
        var _b;
        return (_b = (_a = __classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_getRecentProbes).call(this)) === null || _a === void 0 ? void 0 : _a.isLost(gateway)) !== null && _b !== void 0 ? _b : false;
    }
    /** Tries the region of `gateway` last, because its relays do not work. */
    avoidRegion(gateway) {
        var _a;
        __classPrivateFieldGet(this, _GatewayList_failureTimes, "f").set((_a = gateway.region) !== null && _a !== void 0 ? _a : gateway, performance.now());
    }
    /** Resolves to a gateway of `region` that answers, or to the only one. */
    findGateway(region) {
        return this.send(async (gateway) => {
            var _a;
            if (__classPrivateFieldGet(this, _GatewayList_gateways, "f").length === 1)
                return gateway;
            if (((_a = gateway.region) !== null && _a !== void 0 ? _a : region) === region)
                await gateway.sendProbe();
            if (gateway.region !== region)
                throw new StatusError(503, `the gateway is not in the region ${region}`);
            return gateway;
        });
    }
    /**
     * Calls `request` for the preferred gateway, and for the next whenever the one before has failed or is late. It settles
     * with the first success or final refusal, or when all have failed. `discard` gets each later success.
     */
    async send(request, discard) {
        var _a, _b;
        if (__classPrivateFieldGet(this, _GatewayList_gateways, "f").length === 1)
            return request(__classPrivateFieldGet(this, _GatewayList_gateways, "f")[0]);
        const attempts = [];
        let outcome;
        let reportedError;
        let wake = () => { };
        let probes = __classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_getRecentProbes).call(this);
        // These count only if another gateway succeeds, because the device's own outage fails them all.
        const failureTimes = new Map(__classPrivateFieldGet(this, _GatewayList_failureTimes, "f"));
        const startAttempt = (gateway) => {
            const attempt = { gateway, startTime: performance.now(), state: "pending" };
            attempts.push(attempt);
            const response = request(gateway);
            const handleResult = (result) => {
                var _a, _b;
                if (outcome)
                    return discard === null || discard === void 0 ? void 0 : discard(result);
                outcome = response;
                for (const [key, time] of failureTimes)
                    __classPrivateFieldGet(this, _GatewayList_failureTimes, "f").set(key, Math.max(time, (_a = __classPrivateFieldGet(this, _GatewayList_failureTimes, "f").get(key)) !== null && _a !== void 0 ? _a : 0));
                for (const other of __classPrivateFieldGet(this, _GatewayList_gateways, "f"))
                    if (probes === null || probes === void 0 ? void 0 : probes.isLost(other))
                        __classPrivateFieldGet(this, _GatewayList_failureTimes, "f").set(other, performance.now());
                // The next request must not wait for the gateways that the sample has passed over.
                for (const other of order.slice(0, order.indexOf(gateway)))
                    if (probes && !probes.hasProbed(other))
                        __classPrivateFieldGet(this, _GatewayList_failureTimes, "f").set(other, performance.now());
                for (const key of [gateway, (_b = gateway.region) !== null && _b !== void 0 ? _b : ""])
                    __classPrivateFieldGet(this, _GatewayList_failureTimes, "f").delete(key);
            };
            const handleError = (error) => {
                attempt.state = error instanceof StatusError ? "refused" : "unreachable";
                if (attempt.state === "refused" || !reportedError)
                    reportedError = error; // An answer says more than silence.
                const isWrongPath = error instanceof StatusError && error.status === 404;
                if (isFinalError(error) && !isWrongPath)
                    outcome !== null && outcome !== void 0 ? outcome : (outcome = response);
            };
            void response.then(handleResult, handleError).then(() => wake());
        };
        const order = __classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_sortGateways).call(this, failureTimes);
        startAttempt((_a = order.find((gateway) => !probes || (probes.hasProbed(gateway) && !probes.isLost(gateway)))) !== null && _a !== void 0 ? _a : order[0]);
        for (;;) {
            await Promise.race([sleep(POLL_INTERVAL_MS), new Promise((resolve) => (wake = resolve))]);
            if (outcome)
                return outcome;
            const latest = attempts[attempts.length - 1];
            if (!probes && latest.state === "pending" && performance.now() - latest.startTime < PROBE_DELAY_MS)
                continue;
            probes !== null && probes !== void 0 ? probes : (probes = __classPrivateFieldSet(this, _GatewayList_probes, (_b = __classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_getRecentProbes).call(this)) !== null && _b !== void 0 ? _b : new ProbeRound(order), "f"));
            if (!isOver(latest, probes))
                continue;
            // A change of the device's network fails a request too, so the first gateway gets another once it has answered.
            const tried = attempts.filter(({ state }, index) => index > 0 || state !== "unreachable").map(({ gateway }) => gateway);
            for (const [index, gateway] of tried.entries()) {
                // The gateways of a region share their relays.
                failureTimes.set((probes.getState(gateway) === "answered" && gateway.region) || gateway, performance.now() + index);
            }
            const states = __classPrivateFieldGet(this, _GatewayList_instances, "m", _GatewayList_sortGateways).call(this, failureTimes)
                .map((gateway) => ({ gateway, state: probes.getState(gateway) }))
                .filter(({ gateway, state }) => state === "pending" || (state !== "failed" && !tried.includes(gateway)));
            const next = states.find(({ state }) => state !== "silent");
            if ((next === null || next === void 0 ? void 0 : next.state) === "answered")
                startAttempt(next.gateway);
            else if (states.length === 0 && attempts.every(({ state }) => state !== "pending"))
                throw reportedError;
        }
    }
}
_GatewayList_gateways = new WeakMap(), _GatewayList_failureTimes = new WeakMap(), _GatewayList_probes = new WeakMap(), _GatewayList_instances = new WeakSet(), _GatewayList_getRecentProbes = function _GatewayList_getRecentProbes() {
    return __classPrivateFieldGet(this, _GatewayList_probes, "f") && performance.now() - __classPrivateFieldGet(this, _GatewayList_probes, "f").startTime < PROBE_LIFETIME_MS ? __classPrivateFieldGet(this, _GatewayList_probes, "f") : undefined;
}, _GatewayList_sortGateways = function _GatewayList_sortGateways(failureTimes) {
    const getFailureTime = (gateway) => {
        var _a, _b, _c;
        const time = Math.max((_a = failureTimes.get(gateway)) !== null && _a !== void 0 ? _a : -Infinity, (_c = failureTimes.get((_b = gateway.region) !== null && _b !== void 0 ? _b : "")) !== null && _c !== void 0 ? _c : -Infinity);
        return performance.now() - time < FAILURE_LIFETIME_MS ? time : 0;
    };
    return [...__classPrivateFieldGet(this, _GatewayList_gateways, "f")].sort((a, b) => getFailureTime(a) - getFailureTime(b));
};
/** Reports whether `attempt` has failed, or is so late that another gateway should get the request too. */
function isOver({ gateway, startTime, state }, probes) {
    var _a;
    if (state !== "pending" || probes.isLost(gateway))
        return true;
    const answerTime = (_a = probes.answerTimes.get(gateway)) !== null && _a !== void 0 ? _a : Infinity;
    // After an outage, the probe's duration says nothing about the link.
    const probeDurationMs = Math.min(answerTime - probes.startTime, FAILURE_DELAY_MS);
    return performance.now() > Math.max(startTime, answerTime) + ANSWER_TIMEOUT_MS + probeDurationMs;
}
