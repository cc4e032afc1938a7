/** Connection supervision that the player and the publisher share. */
import { StatusError, isFinalError, sleep } from "./connection.js";
import { SignaledConnection } from "./signaled-connection.js";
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
const increaseDelay = (delayMs) => Math.min(Math.max(2 * delayMs, MIN_RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);
export class Client {
    options;
    protocol;
    silenceTimeoutMs;
    #tokens;
    #state = "idle";
    #hasReportedError = false;
    #lifetime = new AbortController();
    /** Set while a new connection is being made. */
    #attempt;
    #restartTime = -Infinity;
    #iceTimeoutCount = 0;
    #connectTime = -Infinity;
    /** The backoff if the current session fails within MIN_SESSION_DURATION_MS. It is 0 unless the previous one did too. */
    #shortSessionDelayMs = 0;
    /** A connection whose POST has failed. The next one reuses it, because Chromium allows a page about 500. */
    #unusedConnection;
    /** A connection that its relay has closed, until the next one replaces it. */
    #closedConnection;
    /** The latest session that connected or timed out. The next offer avoids its relay. */
    previousSession = "";
    /** The sessions that have failed before previousSession, latest first. A gateway ranks a host's origins in a fixed order. */
    #earlierFailures = [];
    connection;
    /** An idle relay sends a keepalive every 100 ms, so `silenceTimeoutMs` without input means a fault. */
    constructor(options, protocol, silenceTimeoutMs) {
        this.options = options;
        this.protocol = protocol;
        this.silenceTimeoutMs = silenceTimeoutMs;
        this.#tokens = new TokenSource(options);
    }
    /** Returns a new connection for `negotiate`. */
    createConnection() {
        return new SignaledConnection();
    }
    /** Reports whether `addTransceivers` would still give `peer` the tracks that it has. */
    hasCurrentTracks(_peer) {
        return true;
    }
    /** Runs when `connection` replaces the current one, which is still open. */
    adoptConnection(_connection) { }
    /** Reports whether the end of the current session would interrupt media. */
    hasMedia() {
        return true;
    }
    /** Runs every POLL_INTERVAL_MS, after the statistics of the current connection, if any, have been read. */
    handlePoll() { }
    get state() {
        return this.#state;
    }
    /** The current session's connection, for `getStats`. Each change of relay replaces it. */
    get peerConnection() {
        return (this.connection ?? (this.#state === "connected" ? this.#closedConnection : undefined))?.peer;
    }
    /** Connects, and stays connected until `stop` or a final error. Later calls do nothing. */
    start() {
        if (this.#state !== "idle")
            return;
        const { signal } = this.#lifetime;
        const network = navigator.connection;
        let networkType = network?.type;
        const handleChange = () => {
            // The event also fires for each new bandwidth estimate.
            if (network?.type !== networkType)
                this.notifyNetworkChange();
            networkType = network?.type;
        };
        network?.addEventListener("change", handleChange, { signal });
        addEventListener("online", () => this.notifyNetworkChange(), { signal });
        addEventListener("pagehide", (event) => this.#handlePageHide(event), { signal });
        addEventListener("pageshow", (event) => event.persisted && this.#restartAttempt(), { signal });
        this.#setState("connecting");
        void this.#replaceConnection();
        this.#monitorConnection().catch((error) => this.stop(error));
    }
    /** Ends the session. A stopped client cannot start again. */
    stop(error) {
        this.#lifetime.abort();
        this.#disconnect();
        this.#setState("stopped", error);
    }
    /** Moves to the current network. The browser's own network events call it too. */
    notifyNetworkChange() {
        this.#restartTime = performance.now();
        // After a failed restart, silence leads to a new session.
        this.connection?.followNetworkChange().catch(() => (this.#restartTime = -Infinity));
        // The candidates of a running attempt belong to the previous network.
        if (this.#attempt || this.connection?.isOnPreviousNetwork)
            this.#restartAttempt();
    }
    /** Describes the largest video stream of the current session. */
    async getStatistics() {
        const statistics = { width: 0, height: 0, framesPerSecond: 0, byteCount: 0, roundTripTimeMs: 0 };
        for (const report of (await this.connection?.peer.getStats())?.values() ?? []) {
            if (report.type === "candidate-pair" && report.nominated)
                statistics.roundTripTimeMs = 1000 * (report.currentRoundTripTime ?? 0);
            if (report.type !== "inbound-rtp" && report.type !== "outbound-rtp")
                continue;
            if (report.kind === "video")
                statistics.byteCount += report.bytesReceived ?? report.bytesSent;
            if (report.frameWidth > statistics.width) {
                Object.assign(statistics, { width: report.frameWidth, height: report.frameHeight, framesPerSecond: report.framesPerSecond ?? 0 });
            }
        }
        return statistics;
    }
    /** Returns the URL of one of the show's endpoints at the gateway. */
    buildShowUrl(endpoint) {
        const { gateway, show } = this.options;
        return new URL(`${gateway.replace(/\/+$/, "")}/v1/shows/${encodeURIComponent(show)}/${endpoint}`, location.href);
    }
    getToken() {
        return this.#tokens.getToken();
    }
    /** Posts an offer, with `parameters` in the query, for a relay other than the previous one. */
    async negotiate(parameters = {}, headers = {}) {
        const url = this.buildShowUrl(this.protocol);
        url.search = String(new URLSearchParams(parameters));
        if (this.previousSession)
            url.searchParams.set("avoid", this.previousSession);
        if (this.protocol === "whip")
            for (const name of this.#earlierFailures)
                url.searchParams.append("avoid", name);
        if (this.#unusedConnection && !this.hasCurrentTracks(this.#unusedConnection.peer)) {
            void this.#unusedConnection.close();
            this.#unusedConnection = undefined;
        }
        const connection = this.#unusedConnection ?? this.createConnection();
        this.#unusedConnection = undefined;
        let hasTransceivers = false;
        try {
            if (connection.peer.getTransceivers().length === 0)
                this.addTransceivers(connection.peer);
            hasTransceivers = true;
            await connection.negotiate({ url, token: await this.getToken() }, headers);
            return connection;
        }
        catch (error) {
            if (!hasTransceivers || this.#unusedConnection || this.#state === "stopped")
                void connection.close();
            else
                this.#unusedConnection = connection;
            throw error;
        }
    }
    /** Resolves when `connection` has its keys. Otherwise it closes the connection and rejects. */
    async establish(connection, signal) {
        const { peer } = connection;
        try {
            signal.throwIfAborted();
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
                    if (!connection.isWaitingForIce)
                        return;
                    this.#iceTimeoutCount++;
                    if (this.previousSession)
                        this.#earlierFailures = [this.previousSession, ...this.#earlierFailures.slice(0, 1)];
                    this.previousSession = connection.name;
                    fail();
                };
                const iceTimeoutMs = Math.min(connection.getIceTimeoutMs(this.#iceTimeoutCount), MAX_ICE_TIMEOUT_MS);
                connection.connect().then(() => setTimeout(checkIce, iceTimeoutMs), reject);
            });
            return connection;
        }
        catch (error) {
            void connection.close();
            throw error;
        }
    }
    #setState(state, error, reportsSameState = error !== undefined) {
        if (this.#state === "stopped" || (state === this.#state && !reportsSameState))
            return;
        this.#state = state;
        this.#hasReportedError = error !== undefined;
        try {
            this.options.onStateChange?.(state, error);
        }
        catch (exception) {
            console.error(exception); // An exception in the app must not end the retries.
        }
    }
    #disconnect() {
        this.#attempt?.abort();
        void this.connection?.close();
        void this.#unusedConnection?.close();
        this.connection = undefined;
        this.#unusedConnection = undefined;
    }
    /** A viewer connects again if Back restores the page. A host must not go live unasked. */
    #handlePageHide(event) {
        if (!event.persisted || this.protocol === "whip")
            return this.stop();
        this.#disconnect();
        this.#setState("recovering");
    }
    #restartAttempt() {
        this.#attempt?.abort();
        void this.#replaceConnection();
    }
    /** Retries until a new session connects. The old one stays open, because it may recover first. */
    async #replaceConnection(isSessionShort = false) {
        const attempt = (this.#attempt = new AbortController());
        if (isSessionShort && this.#shortSessionDelayMs > 0)
            await sleep(this.#shortSessionDelayMs * (0.5 + Math.random()));
        for (let delayMs = MIN_RETRY_DELAY_MS; !attempt.signal.aborted && !this.#lifetime.signal.aborted; delayMs = increaseDelay(delayMs)) {
            try {
                const connection = await this.openConnection(attempt.signal);
                if (attempt.signal.aborted)
                    return void connection.close();
                this.adoptConnection(connection);
                void this.#deletePrevious(this.connection ?? this.#closedConnection);
                this.#closedConnection = undefined;
                this.connection = connection;
                this.previousSession = connection.name;
                this.#connectTime = performance.now();
                this.#shortSessionDelayMs = isSessionShort ? increaseDelay(this.#shortSessionDelayMs) : 0;
                return this.#endAttempt();
            }
            catch (error) {
                if (attempt.signal.aborted)
                    return;
                // An expired token does not end a session that may still recover.
                const isForbidden = error instanceof StatusError && (error.status === 403 || error.status === 410);
                const canRecover = !isForbidden && this.connection && this.connection.peer.connectionState !== "failed";
                if (isFinalError(error) && !canRecover)
                    return this.stop(error);
                this.#setState(this.#state === "connected" && !this.connection ? "recovering" : this.#state, error);
                // The gateway's Retry-After is already randomized, so it replaces the backoff.
                const retryAfterMs = error instanceof StatusError ? error.retryAfterMs : 0;
                await sleep(retryAfterMs + (retryAfterMs > 0 ? MIN_RETRY_DELAY_MS : delayMs) * (0.5 + Math.random()));
            }
        }
    }
    /**
     * Stops a player whose previous session the relay had ended for good, because it may have missed the notice. A host's
     * offer asks for that instead, before its first frame can replace another host.
     */
    async #deletePrevious(previous) {
        const joinTime = performance.now();
        if (previous?.isAskedToMove)
            await sleep(MOVE_CLOSE_DELAY_MS);
        let finalError = await previous?.close();
        if (!previous || this.protocol === "whip")
            return;
        for (let count = 0; count < DELETE_RETRY_COUNT && !previous.isDeleted && this.#state !== "stopped"; count++) {
            await sleep(DELETE_RETRY_DELAY_MS * (0.5 + Math.random()));
            finalError = await previous.sendReport("DELETE");
        }
        // The new session states its age, so the limit closes it too if another device was the cause.
        const mayBeOwnEviction = finalError?.message.includes("session_limit") && performance.now() - joinTime >= MIN_EVICTION_DELAY_MS;
        if (finalError && !mayBeOwnEviction)
            this.stop(finalError);
    }
    #endAttempt() {
        this.#attempt?.abort();
        this.#attempt = undefined;
        this.#iceTimeoutCount = 0;
        this.#earlierFailures = [];
        // The app must learn that an error is over, also if the state has stayed the same.
        this.#setState("connected", undefined, this.#hasReportedError);
    }
    async #monitorConnection() {
        for (; !this.#lifetime.signal.aborted; await sleep(POLL_INTERVAL_MS)) {
            const connection = this.connection;
            const silenceMs = (await connection?.measureSilence()) ?? 0;
            this.handlePoll();
            if (!connection || connection !== this.connection)
                continue;
            if (connection.isClosedByRelay) {
                this.connection = undefined;
                this.#closedConnection = connection;
                const finalError = await connection.close();
                if (finalError)
                    return this.stop(finalError);
                if (this.connection)
                    continue;
            }
            else if (silenceMs === 0) {
                if (performance.now() - this.#restartTime > PREVIOUS_NETWORK_TIMEOUT_MS)
                    connection.isOnPreviousNetwork = false;
                if (!connection.isAskedToMove && !connection.isOnPreviousNetwork)
                    this.#endAttempt();
                else if (!this.#attempt)
                    void this.#replaceConnection();
                this.#setState("connected");
                continue;
            }
            else if (Math.min(silenceMs, (performance.now() - this.#restartTime) / 2) < this.silenceTimeoutMs) {
                continue; // A restart gets twice the timeout, because it includes an HTTP exchange.
            }
            // Only media carries a request to move. Without media, a close is that request, and the move may still succeed.
            if (this.connection || this.hasMedia())
                this.#setState("recovering");
            if (!this.#attempt)
                void this.#replaceConnection(performance.now() - this.#connectTime < MIN_SESSION_DURATION_MS);
        }
    }
}
