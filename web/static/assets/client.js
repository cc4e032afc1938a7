/** Connection supervision that the player and the publisher share. */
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
var _Client_instances, _Client_tokens, _Client_state, _Client_hasReportedError, _Client_lifetime, _Client_attempt, _Client_restartTime, _Client_iceTimeoutCount, _Client_connectTime, _Client_shortSessionDelayMs, _Client_unusedConnection, _Client_closedConnection, _Client_earlierFailures, _Client_setState, _Client_disconnect, _Client_handlePageHide, _Client_restartAttempt, _Client_replaceConnection, _Client_deletePrevious, _Client_endAttempt, _Client_checkSilence, _Client_monitorConnection;
import { addListener, callApp, throwIfAborted } from "./compatibility.js";
import { StatusError, isFinalError, sleep } from "./connection.js";
import { GatewayList } from "./gateways.js";
import { addNat64Candidates } from "./nat64.js";
import { RelayClock } from "./relay-clock.js";
import { TokenSource } from "./token-source.js";
/** Browsers cache statistics for 50 ms. */
export const POLL_INTERVAL_MS = 60;
const CONNECT_TIMEOUT_MS = 8000;
/** It is below CONNECT_TIMEOUT_MS, whose expiry does not make the next offer avoid the relay. */
const MAX_ICE_TIMEOUT_MS = 7500;
/** A session that still has input this long after a network event does not need to be replaced. */
const PREVIOUS_NETWORK_TIMEOUT_MS = 5000;
const MIN_RETRY_DELAY_MS = 200;
const MAX_RETRY_DELAY_MS = 2000;
/** A session that fails sooner than this after its connection counts as a failed attempt. */
const MIN_SESSION_DURATION_MS = 2000;
/** The repetitions of a DELETE cover the 8 s after which a new session counts toward the session limit. */
const DELETE_RETRY_COUNT = 7;
const DELETE_RETRY_DELAY_MS = 1000;
/** A new session can evict the player's previous one 3 s after its admission, which precedes its connection. */
const MIN_EVICTION_DELAY_MS = 2500;
/** Closing a connection blocks the page, which must not delay the first frame after a move. */
const MOVE_CLOSE_DELAY_MS = 300;
/** The first sender report follows the first media. */
const SENDER_REPORT_TIMEOUT_MS = 1000;
/** A silence of this length starts the probes of the gateways, unless it has already started a new session. */
const PROBE_SILENCE_MS = 400;
/** A silence of this length is a fault if the session's gateway is lost too, as in the death of a zone or a region. */
const LOST_GATEWAY_SILENCE_MS = 600;
/** After this many ICE timeouts in a row, the next offer goes to another region. */
const REGION_ICE_TIMEOUT_COUNT = 2;
const increaseDelay = (delayMs) => Math.min(Math.max(2 * delayMs, MIN_RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);
export class Client {
    /**
     * An idle relay sends a keepalive every 100 ms, so `silenceTimeoutMs` without input means a fault. A client with an
     * `owner` uses that one's tokens, gateways and clock, and leaves the browser's network events to it.
     */
    constructor(options, protocol, silenceTimeoutMs, owner) {
        var _a, _b;
        _Client_instances.add(this);
        this.options = options;
        this.protocol = protocol;
        this.silenceTimeoutMs = silenceTimeoutMs;
        this.owner = owner;
        _Client_tokens.set(this, void 0);
        _Client_state.set(this, "idle");
        _Client_hasReportedError.set(this, false);
        _Client_lifetime.set(this, new AbortController());
        /** Aborts at `stop`. */
        this.stopSignal = __classPrivateFieldGet(this, _Client_lifetime, "f").signal;
        /** Set while a new connection is being made. */
        _Client_attempt.set(this, void 0);
        _Client_restartTime.set(this, -Infinity);
        _Client_iceTimeoutCount.set(this, 0);
        _Client_connectTime.set(this, -Infinity);
        /** The backoff if the current session fails within MIN_SESSION_DURATION_MS. It is 0 unless the previous one did too. */
        _Client_shortSessionDelayMs.set(this, 0);
        /** A connection whose POST has failed. The next one reuses it, because Chromium allows a page about 500. */
        _Client_unusedConnection.set(this, void 0);
        /** A connection that its relay has closed, until the next one replaces it. */
        _Client_closedConnection.set(this, void 0);
        /** The latest session that connected or timed out. The next offer avoids its relay. */
        this.previousSession = "";
        /** The sessions that have failed before previousSession, latest first. A gateway ranks a host's origins in a fixed order. */
        _Client_earlierFailures.set(this, []);
        __classPrivateFieldSet(this, _Client_tokens, owner ? __classPrivateFieldGet(owner, _Client_tokens, "f") : new TokenSource(options), "f");
        this.gateways = (_a = owner === null || owner === void 0 ? void 0 : owner.gateways) !== null && _a !== void 0 ? _a : new GatewayList(options.gateway);
        this.clock = (_b = owner === null || owner === void 0 ? void 0 : owner.clock) !== null && _b !== void 0 ? _b : new RelayClock();
    }
    /** Reports whether `peer` has all that `addTransceivers` would add now. Otherwise a new session replaces its own. */
    hasAllTransceivers(_peer) {
        return true;
    }
    /** Runs when `connection` replaces the current one, which is still open. */
    adoptConnection(_connection) { }
    /** Reports whether the end of the current session would interrupt media. */
    hasMedia() {
        return true;
    }
    /** Returns the factor by which the silence of `connection` may exceed the usual limits. */
    getSilenceFactor(_connection, _silenceMs) {
        return 1;
    }
    /** Runs every POLL_INTERVAL_MS, after the statistics of the current connection, if any, have been read. */
    handlePoll() { }
    get state() {
        return __classPrivateFieldGet(this, _Client_state, "f");
    }
    /** The current session's connection, for `getStats`. Each change of relay replaces it. */
    get peerConnection() {
        var _a;
        var _b;
        return (_a = ((_b = this.connection) !== null && _b !== void 0 ? _b : (__classPrivateFieldGet(this, _Client_state, "f") === "connected" ? __classPrivateFieldGet(this, _Client_closedConnection, "f") : undefined))) === null || _a === void 0 ? void 0 : _a.peer;
    }
    /** Returns the relays' time in Unix milliseconds, whatever the device's clock says, from soon after the first connection. */
    getServerTime() {
        return this.clock.getTime();
    }
    /** Connects, and stays connected until `stop` or a final error. Later calls do nothing. */
    start() {
        if (__classPrivateFieldGet(this, _Client_state, "f") !== "idle")
            return;
        const { signal } = __classPrivateFieldGet(this, _Client_lifetime, "f");
        const network = navigator.connection;
        let networkType = network === null || network === void 0 ? void 0 : network.type;
        const handleChange = () => {
            // The event also fires for each new bandwidth estimate.
            if ((network === null || network === void 0 ? void 0 : network.type) !== networkType)
                this.notifyNetworkChange();
            networkType = network === null || network === void 0 ? void 0 : network.type;
        };
        if (!this.owner) {
            addListener(network, "change", signal, handleChange);
            addListener(window, "online", signal, () => this.notifyNetworkChange());
        }
        addListener(window, "pagehide", signal, (event) => __classPrivateFieldGet(this, _Client_instances, "m", _Client_handlePageHide).call(this, event));
        addListener(window, "pageshow", signal, (event) => event.persisted && __classPrivateFieldGet(this, _Client_instances, "m", _Client_restartAttempt).call(this));
        __classPrivateFieldGet(this, _Client_instances, "m", _Client_setState).call(this, "connecting");
        void __classPrivateFieldGet(this, _Client_instances, "m", _Client_replaceConnection).call(this);
        __classPrivateFieldGet(this, _Client_instances, "m", _Client_monitorConnection).call(this).catch((error) => this.stop(error));
    }
    /** Ends the session. A stopped client cannot start again. */
    stop(error) {
        __classPrivateFieldGet(this, _Client_lifetime, "f").abort();
        __classPrivateFieldGet(this, _Client_instances, "m", _Client_disconnect).call(this);
        __classPrivateFieldGet(this, _Client_instances, "m", _Client_setState).call(this, "stopped", error);
    }
    /** Moves to the current network. The browser's own network events call it too. */
    notifyNetworkChange() {
        var _a, _b;
        __classPrivateFieldSet(this, _Client_restartTime, performance.now(), "f");
        this.gateways.discardProbes();
        // After a failed restart, silence leads to a new session.
        (_a = this.connection) === null || _a === void 0 ? void 0 : _a.followNetworkChange().catch(() => (__classPrivateFieldSet(this, _Client_restartTime, -Infinity, "f")));
        // The candidates of a running attempt belong to the previous network.
        if (__classPrivateFieldGet(this, _Client_attempt, "f") || ((_b = this.connection) === null || _b === void 0 ? void 0 : _b.isOnPreviousNetwork))
            __classPrivateFieldGet(this, _Client_instances, "m", _Client_restartAttempt).call(this);
    }
    /** Describes the largest video stream of the current session. */
    async getStatistics() {
        var _a, _b;
        var _c, _d, _e, _f;
        const statistics = { width: 0, height: 0, framesPerSecond: 0, byteCount: 0, roundTripTimeMs: 0 };
        for (const report of (_c = (_b = (await ((_a = this.connection) === null || _a === void 0 ? void 0 : _a.peer.getStats()))) === null || _b === void 0 ? void 0 : _b.values()) !== null && _c !== void 0 ? _c : []) {
            if (report.type === "candidate-pair" && report.nominated)
                statistics.roundTripTimeMs = 1000 * ((_d = report.currentRoundTripTime) !== null && _d !== void 0 ? _d : 0);
            if (report.type !== "inbound-rtp" && report.type !== "outbound-rtp")
                continue;
            if (report.kind === "video")
                statistics.byteCount += (_e = report.bytesReceived) !== null && _e !== void 0 ? _e : report.bytesSent;
            if (report.frameWidth > statistics.width) {
                Object.assign(statistics, { width: report.frameWidth, height: report.frameHeight, framesPerSecond: (_f = report.framesPerSecond) !== null && _f !== void 0 ? _f : 0 });
            }
        }
        return statistics;
    }
    /** Returns the URL of one of the show's endpoints. */
    buildShowUrl(gateway, endpoint) {
        return gateway.buildUrl(`shows/${encodeURIComponent(this.options.show)}/${endpoint}`);
    }
    /** Sends the session's requests to a gateway of its region that answers. Without one, only those requests fail. */
    async updateGateway(connection) {
        if (!connection.region)
            return;
        const gateway = await this.gateways.findGateway(connection.region).catch(() => undefined);
        if (!gateway || gateway === connection.gateway)
            return;
        connection.gateway = gateway;
        connection.resource.url = new URL(`${this.buildShowUrl(gateway, this.protocol)}/${connection.name}`);
        if (connection.prepareReport)
            void connection.sendReport(); // The relay may lack the latest limits.
    }
    getToken() {
        return __classPrivateFieldGet(this, _Client_tokens, "f").getToken();
    }
    /** Posts an offer, with `parameters` in the query, for a relay other than the previous one. */
    async negotiate(parameters = {}, headers = {}) {
        var _a;
        const query = new URLSearchParams(parameters);
        if (this.previousSession)
            query.set("avoid", this.previousSession);
        if (this.protocol === "whip")
            for (const name of __classPrivateFieldGet(this, _Client_earlierFailures, "f"))
                query.append("avoid", name);
        if (__classPrivateFieldGet(this, _Client_unusedConnection, "f") && !this.hasAllTransceivers(__classPrivateFieldGet(this, _Client_unusedConnection, "f").peer)) {
            void __classPrivateFieldGet(this, _Client_unusedConnection, "f").close();
            __classPrivateFieldSet(this, _Client_unusedConnection, undefined, "f");
        }
        const connection = (_a = __classPrivateFieldGet(this, _Client_unusedConnection, "f")) !== null && _a !== void 0 ? _a : this.createConnection();
        __classPrivateFieldSet(this, _Client_unusedConnection, undefined, "f");
        let hasTransceivers = false;
        try {
            if (connection.peer.getTransceivers().length === 0)
                this.addTransceivers(connection.peer);
            hasTransceivers = true;
            const token = await this.getToken();
            const buildUrl = (gateway) => Object.assign(this.buildShowUrl(gateway, this.protocol), { search: String(query) });
            await connection.negotiate(this.gateways, (gateway) => ({ url: buildUrl(gateway), token }), headers);
            return connection;
        }
        catch (error) {
            if (!hasTransceivers || __classPrivateFieldGet(this, _Client_unusedConnection, "f") || __classPrivateFieldGet(this, _Client_state, "f") === "stopped")
                void connection.close();
            else
                __classPrivateFieldSet(this, _Client_unusedConnection, connection, "f");
            throw error;
        }
    }
    /** Resolves when `connection` has its keys. Otherwise it closes the connection and rejects. */
    async establish(connection, signal) {
        const { peer } = connection;
        try {
            throwIfAborted(signal);
            await new Promise((resolve, reject) => {
                const fail = () => reject(new Error("the relay is unreachable over UDP and TCP"));
                peer.onconnectionstatechange = () => {
                    if (peer.connectionState === "connected")
                        resolve();
                    if (peer.connectionState === "failed")
                        fail();
                };
                signal.addEventListener("abort", fail);
                setTimeout(fail, CONNECT_TIMEOUT_MS);
                const checkIce = () => {
                    var _a;
                    if (!connection.isWaitingForIce)
                        return;
                    if (__classPrivateFieldSet(this, _Client_iceTimeoutCount, (_a = __classPrivateFieldGet(this, _Client_iceTimeoutCount, "f"), ++_a), "f") % REGION_ICE_TIMEOUT_COUNT === 0)
                        this.gateways.avoidRegion(connection.gateway);
                    else
                        this.gateways.startProbes();
                    if (this.previousSession)
                        __classPrivateFieldSet(this, _Client_earlierFailures, [this.previousSession, ...__classPrivateFieldGet(this, _Client_earlierFailures, "f").slice(0, 1)], "f");
                    this.previousSession = connection.name;
                    fail();
                };
                const iceTimeoutMs = Math.min(connection.getIceTimeoutMs(__classPrivateFieldGet(this, _Client_iceTimeoutCount, "f")), MAX_ICE_TIMEOUT_MS);
                const startChecks = () => {
                    setTimeout(checkIce, iceTimeoutMs);
                    addNat64Candidates(peer, () => connection.isWaitingForIce).catch(() => { }); // It fails once `peer` has closed.
                };
                connection.connect().then(startChecks, reject);
            });
            return connection;
        }
        catch (error) {
            void connection.close();
            throw error;
        }
    }
}
_Client_tokens = new WeakMap(), _Client_state = new WeakMap(), _Client_hasReportedError = new WeakMap(), _Client_lifetime = new WeakMap(), _Client_attempt = new WeakMap(), _Client_restartTime = new WeakMap(), _Client_iceTimeoutCount = new WeakMap(), _Client_connectTime = new WeakMap(), _Client_shortSessionDelayMs = new WeakMap(), _Client_unusedConnection = new WeakMap(), _Client_closedConnection = new WeakMap(), _Client_earlierFailures = new WeakMap(), _Client_instances = new WeakSet(), _Client_setState = function _Client_setState(state, error, reportsSameState = error !== undefined) {
    if (__classPrivateFieldGet(this, _Client_state, "f") === "stopped" || (state === __classPrivateFieldGet(this, _Client_state, "f") && !reportsSameState))
        return;
    __classPrivateFieldSet(this, _Client_state, state, "f");
    __classPrivateFieldSet(this, _Client_hasReportedError, error !== undefined, "f");
    callApp(this.options.onStateChange, state, error);
}, _Client_disconnect = function _Client_disconnect() {
    var _a, _b, _c;
    (_a = __classPrivateFieldGet(this, _Client_attempt, "f")) === null || _a === void 0 ? void 0 : _a.abort();
    void ((_b = this.connection) === null || _b === void 0 ? void 0 : _b.close());
    void ((_c = __classPrivateFieldGet(this, _Client_unusedConnection, "f")) === null || _c === void 0 ? void 0 : _c.close());
    this.connection = undefined;
    __classPrivateFieldSet(this, _Client_unusedConnection, undefined, "f");
}, _Client_handlePageHide = function _Client_handlePageHide(event) {
    if (!event.persisted || this.protocol === "whip")
        return this.stop();
    __classPrivateFieldGet(this, _Client_instances, "m", _Client_disconnect).call(this);
    __classPrivateFieldGet(this, _Client_instances, "m", _Client_setState).call(this, "recovering");
}, _Client_restartAttempt = function _Client_restartAttempt() {
    var _a;
    (_a = __classPrivateFieldGet(this, _Client_attempt, "f")) === null || _a === void 0 ? void 0 : _a.abort();
    void __classPrivateFieldGet(this, _Client_instances, "m", _Client_replaceConnection).call(this);
}, _Client_replaceConnection = 
/** Retries until a new session connects. The old one stays open, because it may recover first. */
async function _Client_replaceConnection(isSessionShort = false) {
    var _a;
    const attempt = (__classPrivateFieldSet(this, _Client_attempt, new AbortController(), "f"));
    if (isSessionShort && __classPrivateFieldGet(this, _Client_shortSessionDelayMs, "f") > 0)
        await sleep(__classPrivateFieldGet(this, _Client_shortSessionDelayMs, "f") * (0.5 + Math.random()));
    for (let delayMs = MIN_RETRY_DELAY_MS; !attempt.signal.aborted && !__classPrivateFieldGet(this, _Client_lifetime, "f").signal.aborted; delayMs = increaseDelay(delayMs)) {
        try {
            const connection = await this.openConnection(attempt.signal);
            if (attempt.signal.aborted)
                return void connection.close();
            connection.onGatewayFailure = () => {
                if (connection === this.connection && !__classPrivateFieldGet(this, _Client_attempt, "f"))
                    void this.updateGateway(connection);
            };
            this.adoptConnection(connection);
            void __classPrivateFieldGet(this, _Client_instances, "m", _Client_deletePrevious).call(this, (_a = this.connection) !== null && _a !== void 0 ? _a : __classPrivateFieldGet(this, _Client_closedConnection, "f"));
            __classPrivateFieldSet(this, _Client_closedConnection, undefined, "f");
            this.connection = connection;
            this.previousSession = connection.name;
            __classPrivateFieldSet(this, _Client_connectTime, performance.now(), "f");
            __classPrivateFieldSet(this, _Client_shortSessionDelayMs, isSessionShort ? increaseDelay(__classPrivateFieldGet(this, _Client_shortSessionDelayMs, "f")) : 0, "f");
            return __classPrivateFieldGet(this, _Client_instances, "m", _Client_endAttempt).call(this);
        }
        catch (error) {
            if (attempt.signal.aborted)
                return;
            // An expired token does not end a session that may still recover.
            const isForbidden = error instanceof StatusError && (error.status === 403 || error.status === 410);
            const canRecover = !isForbidden && this.connection && this.connection.peer.connectionState !== "failed";
            if (isFinalError(error) && !canRecover)
                return this.stop(error);
            __classPrivateFieldGet(this, _Client_instances, "m", _Client_setState).call(this, __classPrivateFieldGet(this, _Client_state, "f") === "connected" && !this.connection ? "recovering" : __classPrivateFieldGet(this, _Client_state, "f"), error);
            // The gateway's Retry-After is already randomized, so it replaces the backoff.
            const retryAfterMs = error instanceof StatusError ? error.retryAfterMs : 0;
            await sleep(retryAfterMs + (retryAfterMs > 0 ? MIN_RETRY_DELAY_MS : delayMs) * (0.5 + Math.random()));
        }
    }
}, _Client_deletePrevious = 
/**
 * Stops a player whose previous session the relay had ended for good, because it may have missed the notice. A host's
 * offer asks for that instead, before its first frame can replace another host.
 */
async function _Client_deletePrevious(previous) {
    const joinTime = performance.now();
    if (previous === null || previous === void 0 ? void 0 : previous.isAskedToMove)
        await sleep(MOVE_CLOSE_DELAY_MS);
    let finalError = await (previous === null || previous === void 0 ? void 0 : previous.close());
    if (!previous || this.protocol === "whip")
        return;
    for (let count = 0; count < DELETE_RETRY_COUNT && !previous.isDeleted && __classPrivateFieldGet(this, _Client_state, "f") !== "stopped"; count++) {
        await sleep(DELETE_RETRY_DELAY_MS * (0.5 + Math.random()));
        finalError = await previous.sendReport("DELETE");
    }
    // The new session states its age, so the limit closes it too if another device was the cause.
    const mayBeOwnEviction = (finalError === null || finalError === void 0 ? void 0 : finalError.message.includes("session_limit")) && performance.now() - joinTime >= MIN_EVICTION_DELAY_MS;
    if (finalError && !mayBeOwnEviction)
        this.stop(finalError);
}, _Client_endAttempt = function _Client_endAttempt() {
    var _a;
    if (__classPrivateFieldGet(this, _Client_attempt, "f"))
        this.gateways.discardProbes();
    (_a = __classPrivateFieldGet(this, _Client_attempt, "f")) === null || _a === void 0 ? void 0 : _a.abort();
    __classPrivateFieldSet(this, _Client_attempt, undefined, "f");
    __classPrivateFieldSet(this, _Client_iceTimeoutCount, 0, "f");
    __classPrivateFieldSet(this, _Client_earlierFailures, [], "f");
    // The app must learn that an error is over, also if the state has stayed the same.
    __classPrivateFieldGet(this, _Client_instances, "m", _Client_setState).call(this, "connected", undefined, __classPrivateFieldGet(this, _Client_hasReportedError, "f"));
}, _Client_checkSilence = function _Client_checkSilence(connection, silenceMs) {
    // A restart gets twice the timeout, because it includes an HTTP exchange.
    const elapsedMs = Math.min(silenceMs, (performance.now() - __classPrivateFieldGet(this, _Client_restartTime, "f")) / 2) / this.getSilenceFactor(connection, silenceMs);
    if (elapsedMs >= this.silenceTimeoutMs)
        return true;
    if (elapsedMs >= PROBE_SILENCE_MS)
        this.gateways.startProbes();
    if (elapsedMs < LOST_GATEWAY_SILENCE_MS)
        return false;
    // An answer to a probe rules out the device's own outage, for which half of the timeout allows.
    return this.gateways.isLost(connection.gateway) || (this.gateways.hasProbeAnswer && elapsedMs >= this.silenceTimeoutMs / 2);
}, _Client_monitorConnection = async function _Client_monitorConnection() {
    var _a;
    for (; !__classPrivateFieldGet(this, _Client_lifetime, "f").signal.aborted; await sleep(POLL_INTERVAL_MS)) {
        const connection = this.connection;
        const silenceMs = (_a = (await (connection === null || connection === void 0 ? void 0 : connection.measureSilence()))) !== null && _a !== void 0 ? _a : 0;
        if ((connection === null || connection === void 0 ? void 0 : connection.clockReading) && !this.owner)
            this.clock.addReading(connection.clockReading);
        if (connection && !this.owner && performance.now() - __classPrivateFieldGet(this, _Client_connectTime, "f") > SENDER_REPORT_TIMEOUT_MS) {
            this.clock.refresh(connection.gateway.buildUrl("time")).catch(() => { }); // A later poll asks again.
        }
        this.handlePoll();
        if (!connection || connection !== this.connection)
            continue;
        if (connection.isClosedByRelay) {
            this.connection = undefined;
            __classPrivateFieldSet(this, _Client_closedConnection, connection, "f");
            const finalError = await connection.close();
            if (finalError)
                return this.stop(finalError);
            if (this.connection)
                continue;
        }
        else if (silenceMs === 0) {
            if (performance.now() - __classPrivateFieldGet(this, _Client_restartTime, "f") > PREVIOUS_NETWORK_TIMEOUT_MS)
                connection.isOnPreviousNetwork = false;
            const isCurrent = !connection.isAskedToMove && !connection.isOnPreviousNetwork && this.hasAllTransceivers(connection.peer);
            if (isCurrent)
                __classPrivateFieldGet(this, _Client_instances, "m", _Client_endAttempt).call(this);
            else if (!__classPrivateFieldGet(this, _Client_attempt, "f"))
                void __classPrivateFieldGet(this, _Client_instances, "m", _Client_replaceConnection).call(this);
            __classPrivateFieldGet(this, _Client_instances, "m", _Client_setState).call(this, "connected");
            continue;
        }
        else if (!__classPrivateFieldGet(this, _Client_instances, "m", _Client_checkSilence).call(this, connection, silenceMs)) {
            continue;
        }
        // Only media carries a request to move. Without media, a close is that request, and the move may still succeed.
        if (this.connection || this.hasMedia())
            __classPrivateFieldGet(this, _Client_instances, "m", _Client_setState).call(this, "recovering");
        if (!__classPrivateFieldGet(this, _Client_attempt, "f"))
            void __classPrivateFieldGet(this, _Client_instances, "m", _Client_replaceConnection).call(this, performance.now() - __classPrivateFieldGet(this, _Client_connectTime, "f") < MIN_SESSION_DURATION_MS);
    }
};
