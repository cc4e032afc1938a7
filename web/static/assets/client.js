/** Connection supervision that the player and the publisher share. */
import { Connection, StatusError, sleep } from "./connection.js";
/** Browsers cache statistics for 50 ms. */
const POLL_INTERVAL_MS = 60;
const CONNECT_TIMEOUT_MS = 8000;
/**
 * A relay must answer an ICE check within MIN_ICE_TIMEOUT_MS or ICE_ROUND_TRIPS, whichever is longer. The round
 * trips cover a TCP handshake, a check and one retransmission. Each timeout in a row doubles the next.
 */
const MIN_ICE_TIMEOUT_MS = 600;
const ICE_ROUND_TRIPS = 3;
const MIN_RETRY_DELAY_MS = 200;
const MAX_RETRY_DELAY_MS = 2000;
/** Reports whether a retry of the same request would fail again. */
export function isFinalError(error) {
    return error instanceof StatusError && error.status < 500 && error.status !== 408 && error.status !== 429;
}
export class Client {
    options;
    protocol;
    silenceTimeoutMs;
    #state = "idle";
    #lifetime = new AbortController();
    /** Set while a new connection is being made. */
    #attempt;
    #restartTime = -Infinity;
    #iceTimeoutCount = 0;
    /** The latest session that connected or timed out. The next offer avoids its relay. */
    #previousSession = "";
    connection;
    /** An idle relay sends a keepalive every 100 ms, so `silenceTimeoutMs` without input means a fault. */
    constructor(options, protocol, silenceTimeoutMs) {
        this.options = options;
        this.protocol = protocol;
        this.silenceTimeoutMs = silenceTimeoutMs;
    }
    /** Runs when `connection` replaces the current one, which is still open. */
    adoptConnection(_connection) { }
    get state() {
        return this.#state;
    }
    /** The current session's connection, for `getStats`. Each change of relay replaces it. */
    get peerConnection() {
        return this.connection?.peer;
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
        addEventListener("pagehide", () => this.stop(), { signal });
        this.#setState("connecting");
        void this.#replaceConnection();
        this.#monitorConnection().catch((error) => this.stop(error));
    }
    /** Ends the session. A stopped client cannot start again. */
    stop(error) {
        this.#lifetime.abort();
        this.#attempt?.abort();
        void this.connection?.close();
        this.connection = undefined;
        this.#setState("stopped", error);
    }
    /** Restarts ICE. The browser's own network events call it too. */
    notifyNetworkChange() {
        this.#restartTime = performance.now();
        // After a failed restart, silence leads to a new session.
        this.connection?.restartIce().catch(() => (this.#restartTime = -Infinity));
        if (this.#attempt) {
            // Its candidates belong to the previous network.
            this.#attempt.abort();
            void this.#replaceConnection();
        }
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
    /** Posts an offer, with `parameters` in the query, for a relay other than the previous one. */
    async negotiate(parameters = {}) {
        const { gateway, show, token } = this.options;
        const endpoint = new URL(`${gateway.replace(/\/+$/, "")}/v1/shows/${encodeURIComponent(show)}/${this.protocol}`, location.href);
        endpoint.search = String(new URLSearchParams(parameters));
        if (this.#previousSession)
            endpoint.searchParams.set("avoid", this.#previousSession);
        const connection = new Connection();
        try {
            this.addTransceivers(connection.peer);
            await connection.negotiate(endpoint, typeof token === "string" ? token : await token());
            return connection;
        }
        catch (error) {
            void connection.close();
            throw error;
        }
    }
    /** Resolves when `connection` has its keys. Otherwise it closes the connection and rejects. */
    async establish(connection, signal) {
        const { peer } = connection;
        const firstIceTimeoutMs = Math.max(MIN_ICE_TIMEOUT_MS, ICE_ROUND_TRIPS * connection.signalingTimeMs);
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
                    if (peer.iceConnectionState !== "new" && peer.iceConnectionState !== "checking")
                        return;
                    this.#iceTimeoutCount++;
                    this.#previousSession = connection.name;
                    fail();
                };
                connection.connect().then(() => setTimeout(checkIce, firstIceTimeoutMs * 2 ** this.#iceTimeoutCount), reject);
            });
            return connection;
        }
        catch (error) {
            void connection.close();
            throw error;
        }
    }
    #setState(state, error) {
        if (this.#state === "stopped" || (state === this.#state && !error))
            return;
        this.#state = state;
        this.options.onStateChange?.(state, error);
    }
    /** Retries until a new session connects. The old one stays open, because it may recover first. */
    async #replaceConnection() {
        const attempt = (this.#attempt = new AbortController());
        for (let delayMs = MIN_RETRY_DELAY_MS; !attempt.signal.aborted && !this.#lifetime.signal.aborted; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
            try {
                const connection = await this.openConnection(attempt.signal);
                if (attempt.signal.aborted)
                    return void connection.close();
                this.adoptConnection(connection);
                void this.connection?.close();
                this.connection = connection;
                this.#previousSession = connection.name;
                return this.#endAttempt();
            }
            catch (error) {
                if (attempt.signal.aborted)
                    return;
                // An expired token does not end a session that may still recover.
                const canRecover = this.connection && this.connection.peer.connectionState !== "failed";
                if (isFinalError(error) && !canRecover)
                    return this.stop(error);
                this.#setState(this.#state, error);
                // The gateway's Retry-After is already randomized, so it replaces the backoff.
                const retryAfterMs = error instanceof StatusError ? error.retryAfterMs : 0;
                await sleep(retryAfterMs + (retryAfterMs > 0 ? MIN_RETRY_DELAY_MS : delayMs) * (0.5 + Math.random()));
            }
        }
    }
    #endAttempt() {
        this.#attempt?.abort();
        this.#attempt = undefined;
        this.#iceTimeoutCount = 0;
        this.#setState("connected");
    }
    async #monitorConnection() {
        for (; !this.#lifetime.signal.aborted; await sleep(POLL_INTERVAL_MS)) {
            const connection = this.connection;
            if (!connection)
                continue;
            const silenceMs = await connection.measureSilence();
            if (connection !== this.connection)
                continue;
            if (connection.isClosedByRelay) {
                this.connection = undefined;
                const finalError = await connection.close();
                if (finalError)
                    return this.stop(finalError);
                if (this.connection)
                    continue;
            }
            else if (silenceMs === 0) {
                this.#endAttempt();
                continue;
            }
            else if (Math.min(silenceMs, (performance.now() - this.#restartTime) / 2) < this.silenceTimeoutMs) {
                continue; // A restart gets twice the timeout, because it includes an HTTP exchange.
            }
            this.#setState("recovering");
            if (!this.#attempt)
                void this.#replaceConnection();
        }
    }
}
