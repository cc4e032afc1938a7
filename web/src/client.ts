/** Connection supervision that the player and the publisher share. */

import { addListener, callApp, throwIfAborted } from "./compatibility.js";
import { type Connection, StatusError, isFinalError, sleep } from "./connection.js";
import { type Gateway, GatewayList } from "./gateways.js";
import { addNat64Candidates } from "./nat64.js";
import { RelayClock } from "./relay-clock.js";
import type { SignaledConnection } from "./signaled-connection.js";
import { type TokenOption, TokenSource } from "./token-source.js";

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

const increaseDelay = (delayMs: number) => Math.min(Math.max(2 * delayMs, MIN_RETRY_DELAY_MS), MAX_RETRY_DELAY_MS);

export type State = "idle" | "connecting" | "connected" | "recovering" | "stopped";

export interface ClientOptions {
  /** The gateway's base URL, such as `https://live.example.com`, or those of several regions, the nearest first. */
  gateway: string | string[];
  show: string;
  /** A session token, or a function that returns an unexpired one for each new session. */
  token: TokenOption;
  /** `error` says why the client has stopped, or why it is about to retry. */
  onStateChange?: (state: State, error?: Error) => void;
}

export interface Statistics {
  width: number;
  height: number;
  framesPerSecond: number;
  /** Video payload bytes of the current session. */
  byteCount: number;
  roundTripTimeMs: number;
}

export abstract class Client<Options extends ClientOptions> {
  readonly #tokens: TokenSource;
  #state: State = "idle";
  #hasReportedError = false;
  readonly #lifetime = new AbortController();
  /** Aborts at `stop`. */
  protected readonly stopSignal = this.#lifetime.signal;
  protected readonly gateways: GatewayList;
  protected readonly clock: RelayClock;
  /** Set while a new connection is being made. */
  #attempt?: AbortController;
  #restartTime = -Infinity;
  #iceTimeoutCount = 0;
  #connectTime = -Infinity;
  /** The backoff if the current session fails within MIN_SESSION_DURATION_MS. It is 0 unless the previous one did too. */
  #shortSessionDelayMs = 0;
  /** A connection whose POST has failed. The next one reuses it, because Chromium allows a page about 500. */
  #unusedConnection?: SignaledConnection;
  /** A connection that its relay has closed, until the next one replaces it. */
  #closedConnection?: Connection;
  /** The latest session that connected or timed out. The next offer avoids its relay. */
  protected previousSession = "";
  /** The sessions that have failed before previousSession, latest first. A gateway ranks a host's origins in a fixed order. */
  #earlierFailures: string[] = [];
  protected connection?: Connection;

  /**
   * An idle relay sends a keepalive every 100 ms, so `silenceTimeoutMs` without input means a fault. A client with an
   * `owner` uses that one's tokens, gateways and clock, and leaves the browser's network events to it.
   */
  protected constructor(
    protected readonly options: Options,
    private readonly protocol: "whip" | "whep",
    private readonly silenceTimeoutMs: number,
    private readonly owner?: Client<ClientOptions>,
  ) {
    this.#tokens = owner ? owner.#tokens : new TokenSource(options);
    this.gateways = owner?.gateways ?? new GatewayList(options.gateway);
    this.clock = owner?.clock ?? new RelayClock();
  }

  /** Returns a connected session, or rejects. It closes the session if `signal` aborts first. */
  protected abstract openConnection(signal: AbortSignal): Promise<Connection>;
  /** Adds the transceivers of a new session. */
  protected abstract addTransceivers(peer: RTCPeerConnection): void;
  /** Returns a new connection for `negotiate`. */
  protected abstract createConnection(): SignaledConnection;
  /** Reports whether `peer` has all that `addTransceivers` would add now. Otherwise a new session replaces its own. */
  protected hasAllTransceivers(_peer: RTCPeerConnection): boolean {
    return true;
  }
  /** Runs when `connection` replaces the current one, which is still open. */
  protected adoptConnection(_connection: Connection): void {}
  /** Reports whether the end of the current session would interrupt media. */
  protected hasMedia(): boolean {
    return true;
  }
  /** Returns the factor by which the silence of `connection` may exceed the usual limits. */
  protected getSilenceFactor(_connection: Connection, _silenceMs: number): number {
    return 1;
  }
  /** Runs every POLL_INTERVAL_MS, after the statistics of the current connection, if any, have been read. */
  protected handlePoll(): void {}

  get state(): State {
    return this.#state;
  }

  /** The current session's connection, for `getStats`. Each change of relay replaces it. */
  get peerConnection(): RTCPeerConnection | undefined {
    return (this.connection ?? (this.#state === "connected" ? this.#closedConnection : undefined))?.peer;
  }

  /** Returns the relays' time in Unix milliseconds, whatever the device's clock says, from soon after the first connection. */
  getServerTime(): number | undefined {
    return this.clock.getTime();
  }

  /** Connects, and stays connected until `stop` or a final error. Later calls do nothing. */
  start(): void {
    if (this.#state !== "idle") return;
    const { signal } = this.#lifetime;
    const network = (navigator as { connection?: EventTarget & { type?: string } }).connection;
    let networkType = network?.type;
    const handleChange = () => {
      // The event also fires for each new bandwidth estimate.
      if (network?.type !== networkType) this.notifyNetworkChange();
      networkType = network?.type;
    };
    if (!this.owner) {
      addListener(network, "change", signal, handleChange);
      addListener(window, "online", signal, () => this.notifyNetworkChange());
    }
    addListener(window, "pagehide", signal, (event: PageTransitionEvent) => this.#handlePageHide(event));
    addListener(window, "pageshow", signal, (event: PageTransitionEvent) => event.persisted && this.#restartAttempt());
    this.#setState("connecting");
    void this.#replaceConnection();
    this.#monitorConnection().catch((error: Error) => this.stop(error));
  }

  /** Ends the session. A stopped client cannot start again. */
  stop(error?: Error): void {
    this.#lifetime.abort();
    this.#disconnect();
    this.#setState("stopped", error);
  }

  /** Moves to the current network. The browser's own network events call it too. */
  notifyNetworkChange(): void {
    this.#restartTime = performance.now();
    this.gateways.discardProbes();
    // After a failed restart, silence leads to a new session.
    this.connection?.followNetworkChange().catch(() => (this.#restartTime = -Infinity));
    // The candidates of a running attempt belong to the previous network.
    if (this.#attempt || this.connection?.isOnPreviousNetwork) this.#restartAttempt();
  }

  /** Describes the largest video stream of the current session. */
  async getStatistics(): Promise<Statistics> {
    const statistics = { width: 0, height: 0, framesPerSecond: 0, byteCount: 0, roundTripTimeMs: 0 };
    for (const report of (await this.connection?.peer.getStats())?.values() ?? []) {
      if (report.type === "candidate-pair" && report.nominated) statistics.roundTripTimeMs = 1000 * (report.currentRoundTripTime ?? 0);
      if (report.type !== "inbound-rtp" && report.type !== "outbound-rtp") continue;
      if (report.kind === "video") statistics.byteCount += report.bytesReceived ?? report.bytesSent;
      if (report.frameWidth > statistics.width) {
        Object.assign(statistics, { width: report.frameWidth, height: report.frameHeight, framesPerSecond: report.framesPerSecond ?? 0 });
      }
    }
    return statistics;
  }

  /** Returns the URL of one of the show's endpoints. */
  protected buildShowUrl(gateway: Gateway, endpoint: string): URL {
    return gateway.buildUrl(`shows/${encodeURIComponent(this.options.show)}/${endpoint}`);
  }

  /** Sends the session's requests to a gateway of its region that answers. Without one, only those requests fail. */
  protected async updateGateway(connection: Connection): Promise<void> {
    if (!connection.region) return;
    const gateway = await this.gateways.findGateway(connection.region).catch(() => undefined);
    if (!gateway || gateway === connection.gateway) return;
    connection.gateway = gateway;
    connection.resource!.url = new URL(`${this.buildShowUrl(gateway, this.protocol)}/${connection.name}`);
    if (connection.prepareReport) void connection.sendReport(); // The relay may lack the latest limits.
  }

  protected getToken(): Promise<string> {
    return this.#tokens.getToken();
  }

  /** Posts an offer, with `parameters` in the query, for a relay other than the previous one. */
  protected async negotiate(
    parameters: Record<string, string> = {},
    headers: Record<string, string> = {},
  ): Promise<SignaledConnection> {
    const query = new URLSearchParams(parameters);
    if (this.previousSession) query.set("avoid", this.previousSession);
    if (this.protocol === "whip") for (const name of this.#earlierFailures) query.append("avoid", name);
    if (this.#unusedConnection && !this.hasAllTransceivers(this.#unusedConnection.peer)) {
      void this.#unusedConnection.close();
      this.#unusedConnection = undefined;
    }
    const connection = this.#unusedConnection ?? this.createConnection();
    this.#unusedConnection = undefined;
    let hasTransceivers = false;
    try {
      if (connection.peer.getTransceivers().length === 0) this.addTransceivers(connection.peer);
      hasTransceivers = true;
      const token = await this.getToken();
      const buildUrl = (gateway: Gateway) => Object.assign(this.buildShowUrl(gateway, this.protocol), { search: String(query) });
      await connection.negotiate(this.gateways, (gateway) => ({ url: buildUrl(gateway), token }), headers);
      return connection;
    } catch (error) {
      if (!hasTransceivers || this.#unusedConnection || this.#state === "stopped") void connection.close();
      else this.#unusedConnection = connection;
      throw error;
    }
  }

  /** Resolves when `connection` has its keys. Otherwise it closes the connection and rejects. */
  protected async establish(connection: Connection, signal: AbortSignal): Promise<Connection> {
    const { peer } = connection;
    try {
      throwIfAborted(signal);
      await new Promise<void>((resolve, reject) => {
        const fail = () => reject(new Error("the relay is unreachable over UDP and TCP"));
        peer.onconnectionstatechange = () => {
          if (peer.connectionState === "connected") resolve();
          if (peer.connectionState === "failed") fail();
        };
        signal.addEventListener("abort", fail);
        setTimeout(fail, CONNECT_TIMEOUT_MS);
        const checkIce = () => {
          if (!connection.isWaitingForIce) return;
          if (++this.#iceTimeoutCount % REGION_ICE_TIMEOUT_COUNT === 0) this.gateways.avoidRegion(connection.gateway!);
          else this.gateways.startProbes();
          if (this.previousSession) this.#earlierFailures = [this.previousSession, ...this.#earlierFailures.slice(0, 1)];
          this.previousSession = connection.name;
          fail();
        };
        const iceTimeoutMs = Math.min(connection.getIceTimeoutMs(this.#iceTimeoutCount), MAX_ICE_TIMEOUT_MS);
        const startChecks = () => {
          setTimeout(checkIce, iceTimeoutMs);
          addNat64Candidates(peer, () => connection.isWaitingForIce).catch(() => {}); // It fails once `peer` has closed.
        };
        connection.connect().then(startChecks, reject);
      });
      return connection;
    } catch (error) {
      void connection.close();
      throw error;
    }
  }

  #setState(state: State, error?: Error, reportsSameState = error !== undefined): void {
    if (this.#state === "stopped" || (state === this.#state && !reportsSameState)) return;
    this.#state = state;
    this.#hasReportedError = error !== undefined;
    callApp(this.options.onStateChange, state, error);
  }

  #disconnect(): void {
    this.#attempt?.abort();
    void this.connection?.close();
    void this.#unusedConnection?.close();
    this.connection = undefined;
    this.#unusedConnection = undefined;
  }

  /** A viewer connects again if Back restores the page. A host must not go live unasked. */
  #handlePageHide(event: PageTransitionEvent): void {
    if (!event.persisted || this.protocol === "whip") return this.stop();
    this.#disconnect();
    this.#setState("recovering");
  }

  #restartAttempt(): void {
    this.#attempt?.abort();
    void this.#replaceConnection();
  }

  /** Retries until a new session connects. The old one stays open, because it may recover first. */
  async #replaceConnection(isSessionShort = false): Promise<void> {
    const attempt = (this.#attempt = new AbortController());
    if (isSessionShort && this.#shortSessionDelayMs > 0) await sleep(this.#shortSessionDelayMs * (0.5 + Math.random()));
    for (let delayMs = MIN_RETRY_DELAY_MS; !attempt.signal.aborted && !this.#lifetime.signal.aborted; delayMs = increaseDelay(delayMs)) {
      try {
        const connection = await this.openConnection(attempt.signal);
        if (attempt.signal.aborted) return void connection.close();
        connection.onGatewayFailure = () => {
          if (connection === this.connection && !this.#attempt) void this.updateGateway(connection);
        };
        this.adoptConnection(connection);
        void this.#deletePrevious(this.connection ?? this.#closedConnection);
        this.#closedConnection = undefined;
        this.connection = connection;
        this.previousSession = connection.name;
        this.#connectTime = performance.now();
        this.#shortSessionDelayMs = isSessionShort ? increaseDelay(this.#shortSessionDelayMs) : 0;
        return this.#endAttempt();
      } catch (error) {
        if (attempt.signal.aborted) return;
        // An expired token does not end a session that may still recover.
        const isForbidden = error instanceof StatusError && (error.status === 403 || error.status === 410);
        const canRecover = !isForbidden && this.connection && this.connection.peer.connectionState !== "failed";
        if (isFinalError(error) && !canRecover) return this.stop(error as Error);
        this.#setState(this.#state === "connected" && !this.connection ? "recovering" : this.#state, error as Error);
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
  async #deletePrevious(previous?: Connection): Promise<void> {
    const joinTime = performance.now();
    if (previous?.isAskedToMove) await sleep(MOVE_CLOSE_DELAY_MS);
    let finalError = await previous?.close();
    if (!previous || this.protocol === "whip") return;
    for (let count = 0; count < DELETE_RETRY_COUNT && !previous.isDeleted && this.#state !== "stopped"; count++) {
      await sleep(DELETE_RETRY_DELAY_MS * (0.5 + Math.random()));
      finalError = await previous.sendReport("DELETE");
    }
    // The new session states its age, so the limit closes it too if another device was the cause.
    const mayBeOwnEviction = finalError?.message.includes("session_limit") && performance.now() - joinTime >= MIN_EVICTION_DELAY_MS;
    if (finalError && !mayBeOwnEviction) this.stop(finalError);
  }

  #endAttempt(): void {
    if (this.#attempt) this.gateways.discardProbes();
    this.#attempt?.abort();
    this.#attempt = undefined;
    this.#iceTimeoutCount = 0;
    this.#earlierFailures = [];
    // The app must learn that an error is over, also if the state has stayed the same.
    this.#setState("connected", undefined, this.#hasReportedError);
  }

  /** Reports whether `silenceMs` means a fault. Before that, it starts the probes. */
  #checkSilence(connection: Connection, silenceMs: number): boolean {
    // A restart gets twice the timeout, because it includes an HTTP exchange.
    const elapsedMs = Math.min(silenceMs, (performance.now() - this.#restartTime) / 2) / this.getSilenceFactor(connection, silenceMs);
    if (elapsedMs >= this.silenceTimeoutMs) return true;
    if (elapsedMs >= PROBE_SILENCE_MS) this.gateways.startProbes();
    if (elapsedMs < LOST_GATEWAY_SILENCE_MS) return false;
    // An answer to a probe rules out the device's own outage, for which half of the timeout allows.
    return this.gateways.isLost(connection.gateway!) || (this.gateways.hasProbeAnswer && elapsedMs >= this.silenceTimeoutMs / 2);
  }

  async #monitorConnection(): Promise<void> {
    for (; !this.#lifetime.signal.aborted; await sleep(POLL_INTERVAL_MS)) {
      const connection = this.connection;
      const silenceMs = (await connection?.measureSilence()) ?? 0;
      if (connection?.clockReading && !this.owner) this.clock.addReading(connection.clockReading);
      if (connection && !this.owner && performance.now() - this.#connectTime > SENDER_REPORT_TIMEOUT_MS) {
        this.clock.refresh(connection.gateway!.buildUrl("time")).catch(() => {}); // A later poll asks again.
      }
      this.handlePoll();
      if (!connection || connection !== this.connection) continue;
      if (connection.isClosedByRelay) {
        this.connection = undefined;
        this.#closedConnection = connection;
        const finalError = await connection.close();
        if (finalError) return this.stop(finalError);
        if (this.connection) continue;
      } else if (silenceMs === 0) {
        if (performance.now() - this.#restartTime > PREVIOUS_NETWORK_TIMEOUT_MS) connection.isOnPreviousNetwork = false;
        const isCurrent = !connection.isAskedToMove && !connection.isOnPreviousNetwork && this.hasAllTransceivers(connection.peer);
        if (isCurrent) this.#endAttempt();
        else if (!this.#attempt) void this.#replaceConnection();
        this.#setState("connected");
        continue;
      } else if (!this.#checkSilence(connection, silenceMs)) {
        continue;
      }
      // Only media carries a request to move. Without media, a close is that request, and the move may still succeed.
      if (this.connection || this.hasMedia()) this.#setState("recovering");
      if (!this.#attempt) void this.#replaceConnection(performance.now() - this.#connectTime < MIN_SESSION_DURATION_MS);
    }
  }
}
