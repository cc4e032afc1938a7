/** The embeddable player. docs/browsers.md describes its use. */

import { Client, type ClientOptions, POLL_INTERVAL_MS } from "./client.js";
import { addListener, callApp, requestFrameCallback, throwIfAborted } from "./compatibility.js";
import { type Connection, StatusError, isFinalError, sendRequest, sleep } from "./connection.js";
import { CueScheduler } from "./cue-scheduler.js";
import type { Cue } from "./cues.js";
import { FrameReader } from "./frame-reader.js";
import type { Gateway } from "./gateways.js";
import { PassConnection } from "./pass-connection.js";
import { StartMode, loadBrowserProfile } from "./pass-offer.js";
import { type PassDocument, PassStore } from "./pass-store.js";
import { PlaybackReporter } from "./playback-reporter.js";
import { Presentation } from "./presentation.js";
import { RenditionLimiter } from "./rendition-limits.js";
import { type ShowState, ShowStateMonitor, isShowEnd } from "./show-state.js";
import { SignaledConnection } from "./signaled-connection.js";
import { VideoOutput, countMedia } from "./video-output.js";

export type { State, Statistics } from "./client.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
export type { Cue } from "./cues.js";
export type { PassDocument } from "./pass-store.js";
export type { ShowState } from "./show-state.js";

const SILENCE_TIMEOUT_MS = 350;
/** How long a pass's relay has to answer a check before the player also tries TCP and posts an offer. */
const HEDGE_DELAY_MS = 300;
/** Keeps the request for a pass away from the first frames, and spreads the requests of a crowd. */
const FIRST_RENEWAL_DELAY_MS = 3000;
/** A new session takes over from a playing one after this many frames, or audio packets if the show has no video. */
const HANDOVER_FRAME_COUNT = 10;
/** At a low frame rate, or while the host's video has paused, it takes over this long after its first frame. */
const HANDOVER_TIMEOUT_MS = 500;
/** A session that began at a cached keyframe has caught up once it gains at most one frame on the playing one in this time. */
const CATCH_UP_INTERVAL_MS = 200;
/** The waits for that and for cues end this long after the join's start. The relay closes the playing session after 5 s. */
const MAX_HANDOVER_DURATION_MS = 3500;
/** Spreads the new sessions of a crowd whose presentation delay has fallen. */
const MAX_MOVE_DELAY_MS = 2000;

export interface PlayerOptions extends ClientOptions {
  /** Give it the attributes `autoplay`, `muted` and `playsinline`. */
  video: HTMLVideoElement;
  /** A new pass from the app's backend, as an object or as JSON. With it, `start` needs no HTTP exchange. */
  pass?: PassDocument | string;
  /** Keeps a current pass while playing, so that recovery needs no gateway. Default: true. */
  prepareRecovery?: boolean;
  /** The relay sends the best rendition up to this many bits per second, or else the lowest. Default: 0, which is no limit. */
  maxBitrate?: number;
  /** The relay sends at most the smallest rendition that covers the element. Default: true. */
  followsSize?: boolean;
  /** Receives the time from `start` to the first frame on screen. */
  onFirstFrame?: (elapsedMs: number) => void;
  /** Runs if the browser refuses to play without a tap. Call `video.play()` from the handler of one. */
  onPlaybackBlocked?: () => void;
  /** Receives the show's first known state, and each change. */
  onShowStateChange?: (state: ShowState) => void;
  /** Receives true after 2 s in which the relay has had no video, as when the camera is off, and false when it has again. */
  onVideoMissing?: (isMissing: boolean) => void;
  /** Receives each cue once, when its frame is on screen. */
  onCue?: (cue: Cue) => void;
  /** Runs once if no cue will fire, because the browser gives a page no encoded frames. The show still plays. */
  onCuesUnsupported?: () => void;
}

export class Player extends Client<PlayerOptions> {
  readonly #passes: PassStore;
  readonly #output: VideoOutput;
  readonly #reporter = new PlaybackReporter(() => this.delayMs);
  readonly #limiter: RenditionLimiter;
  readonly #showState: ShowStateMonitor;
  readonly #frames: FrameReader;
  readonly #presentation: Presentation;
  readonly #cues?: CueScheduler;
  /** Resolves once the `pass` option has been read. */
  readonly #initialization?: Promise<unknown>;

  constructor(options: PlayerOptions) {
    super(options, "whep", SILENCE_TIMEOUT_MS);
    this.#limiter = new RenditionLimiter(options.video, options.followsSize ?? true);
    this.#limiter.setMaxBitrate(options.maxBitrate ?? 0);
    this.#output = new VideoOutput(options.video, options.onPlaybackBlocked);
    this.#passes = new PassStore(options.show, this.gateways, () => this.#prepareRequest("POST", "passes"));
    this.#presentation = new Presentation(options.video, this.clock, this.stopSignal, () => this.#cues?.update(), () => {
      if (this.connection) this.connection.moveTime = performance.now() + MAX_MOVE_DELAY_MS * Math.random();
    });
    if (options.onCue) this.#cues = new CueScheduler(this.#presentation, this.clock, options.onCue);
    this.#frames = new FrameReader(this.stopSignal, (frame) => {
      this.#presentation.handleFrame(frame);
      this.#cues?.handleFrame(frame);
    });
    void this.#frames.initialization.then((isSupported) => {
      if (isSupported || !options.onCue) return;
      console.warn("liverelay: no cue will fire, because this browser gives a page no encoded frames");
      callApp(options.onCuesUnsupported);
    });
    this.#showState = new ShowStateMonitor({
      getPeer: () => (this.state === "connected" ? this.peerConnection : undefined),
      fetchState: () => this.#fetchShowState(),
      onChange: (state) => options.onShowStateChange?.(state),
      onVideoMissing: (isMissing) => {
        if (isMissing) this.#reporter.recordMissingVideo();
        options.onVideoMissing?.(isMissing);
      },
    });
    if (options.pass) {
      this.#initialization = Promise.all([this.#passes.setPass(options.pass), loadBrowserProfile()]).catch(
        (error: Error) => console.warn(`liverelay: the pass option is unusable (${error.name}), so joins take longer`),
      );
    }
  }

  /** True while the next connection needs no HTTP exchange. */
  get isPrepared(): boolean {
    return this.state !== "stopped" && this.#passes.pass !== undefined;
  }

  /** When the frame on screen was captured, on the clock of `getServerTime`. */
  get captureTime(): number | undefined {
    return this.#presentation.captureTime;
  }

  /** The time from that capture until the frame appeared. A player that trails the deadline exceeds `presentationDelayMs`. */
  get delayMs(): number | undefined {
    return this.#presentation.delayMs;
  }

  /** The show's `presentation_delay_ms`, or 0 if it has none. */
  get presentationDelayMs(): number {
    return this.#presentation.targetDelayMs;
  }

  /**
   * Fetches a pass ahead of `start`, for example when a show's tile becomes visible, and renews it until `stop`.
   * It uses no capacity at any relay.
   */
  async prepare(): Promise<void> {
    await Promise.all([this.#passes.fetchPass(), loadBrowserProfile()]);
  }

  /** Changes the option `maxBitrate`, from a keyframe within about 2 s. */
  setMaxBitrate(bitsPerSecond: number): void {
    this.#limiter.setMaxBitrate(bitsPerSecond);
  }

  override start(): void {
    if (this.state !== "idle") return;
    const startTime = performance.now();
    const isVisibleAtStart = !document.hidden; // A hidden page shows its first frame only once it is visible.
    const firstFrame = new Promise<unknown>((resolve) => {
      requestFrameCallback(this.options.video, resolve);
      this.#output.onPosterFrame = () => resolve(undefined);
    });
    void firstFrame.then(() => {
      const elapsedMs = performance.now() - startTime;
      if (isVisibleAtStart) this.#reporter.recordFirstFrame(elapsedMs);
      if (this.state !== "stopped") this.options.onFirstFrame?.(elapsedMs);
    });
    if (this.options.prepareRecovery === false) this.#passes.stopRenewal();
    super.start();
    void this.#showState.run();
  }

  override stop(error?: Error): void {
    this.#passes.stopRenewal();
    if (isShowEnd(error)) this.#cues?.fireRemainingCues();
    this.#showState.stop(error);
    this.#cues?.stop();
    this.#output.stop();
    super.stop(error);
  }

  protected override createConnection(): SignaledConnection {
    return new SignaledConnection(this.#frames.peerConfiguration);
  }

  protected override addTransceivers(peer: RTCPeerConnection): void {
    for (const kind of ["video", "audio"]) peer.addTransceiver(kind, { direction: "recvonly" });
    this.#preparePeer(peer);
  }

  protected override async openConnection(signal: AbortSignal): Promise<Connection> {
    const previous = this.connection;
    const handoverDeadline = performance.now() + MAX_HANDOVER_DURATION_MS;
    this.#reporter.recordJoinAttempt();
    const isOwnMove = this.state === "connected" && previous?.isAskedToMove && !previous.isRelayDraining;
    if (!previous?.isOnPreviousNetwork && !isOwnMove) this.#passes.recordFailure(this.previousSession.split("-")[0]);
    const isPlaying = () => this.state === "connected" && previous === this.connection && previous?.isAskedToMove === true;
    const connection = await this.#joinShow(isPlaying() ? StartMode.NextKeyframe : StartMode.CachedKeyframe, signal);
    for (let deadline = Infinity; isPlaying() && !signal.aborted && performance.now() < deadline; ) {
      const { audioPacketCount, videoPacketCount, decodedFrameCount } = await countMedia(connection.peer);
      if ((videoPacketCount > 0 ? decodedFrameCount : audioPacketCount) >= HANDOVER_FRAME_COUNT) break;
      if (decodedFrameCount > 0) deadline = Math.min(deadline, performance.now() + HANDOVER_TIMEOUT_MS);
      await sleep(POLL_INTERVAL_MS);
    }
    const isPresenting = () => isPlaying() && !document.hidden && !this.options.video.paused;
    const canWait = () => isPresenting() && !signal.aborted && performance.now() < handoverDeadline;
    // Statistics fail once a connection has closed.
    if (previous) await this.#waitForHandoverFrame(previous, connection, canWait).catch(() => {});
    return connection;
  }

  protected override adoptConnection(connection: Connection): void {
    this.#output.attachPeer(connection.peer);
    this.#presentation.setPeer(connection.peer, this.#frames.getPeerIndex(connection.peer));
    connection.beforeClose = () => this.#output.detachPeer(connection.peer);
    this.#reporter.attachConnection(connection);
    if (!(connection instanceof PassConnection)) this.#passes.discardOtherPass(connection.gateway!);
    else if (!connection.hasIssuingGateway) void this.updateGateway(connection);
    // After any other way to connect, the pass is missing or may name a relay that has failed.
    const isPassCurrent = this.state === "connecting" && connection instanceof PassConnection;
    this.#passes.scheduleRenewal(isPassCurrent ? undefined : FIRST_RENEWAL_DELAY_MS);
  }

  protected override hasMedia(): boolean {
    return this.#showState.isLive;
  }

  protected override handlePoll(): void {
    this.#reporter.updateLimits(() => this.#limiter.measureLimits());
    this.#reporter.takeSample(this.state === "connected");
    this.#cues?.update();
  }

  /** Waits until a change from `playing` to `next` repeats no frames and skips no cue's frame, or `canWait` returns false. */
  async #waitForHandoverFrame(playing: Connection, next: Connection, canWait: () => boolean): Promise<void> {
    for (let previousLead = -Infinity; canWait(); await sleep(CATCH_UP_INTERVAL_MS)) {
      const [playingCounts, nextCounts] = await Promise.all([playing.peer, next.peer].map(countMedia));
      const lead = nextCounts.decodedFrameCount - playingCounts.decodedFrameCount;
      if (lead <= previousLead + 1) break;
      previousLead = lead;
    }
    const cues = this.#cues;
    if (!cues || !canWait()) return;
    // The element skips frames while the poster is saved, and while its source changes.
    while (canWait() && cues.hasPendingCues) await cues.waitForPendingCues(POLL_INTERVAL_MS);
    if (canWait()) this.#output.savePoster();
    do await cues.waitForPendingCues(POLL_INTERVAL_MS);
    while (canWait() && cues.hasPendingCues);
  }

  #preparePeer(peer: RTCPeerConnection): void {
    this.#frames.attachPeer(peer);
    this.#output.preparePeer(peer);
  }

  /** Gets the token first, so that a slow backend does not count against a gateway. */
  async #prepareRequest(method: string, endpoint: string): Promise<(gateway: Gateway) => Promise<Response>> {
    const token = await this.getToken();
    return (gateway) => sendRequest(method, { url: this.buildShowUrl(gateway, endpoint), token });
  }

  async #fetchShowState(): Promise<ShowState> {
    const response = await this.#prepareRequest("GET", "state")
      .then((request) => this.gateways.send(request))
      .catch((error: unknown) => {
        // A session outlasts its token, and its URL still accepts that.
        const session = this.connection?.resource;
        if (!session) throw error;
        return sendRequest("GET", { ...session, url: new URL(`${session.url}/state`) });
      });
    const { state } = (await response.json()) as { state: ShowState };
    if (state !== "live") this.#reporter.recordHostAbsence();
    return state;
  }

  async #postOffer(signal: AbortSignal): Promise<Connection> {
    throwIfAborted(signal);
    const limits = this.#limiter.measureLimits();
    const parameters = Object.entries(limits).filter(([, value]) => value > 0);
    const connection = await this.negotiate(Object.fromEntries(parameters.map(([name, value]) => [name, String(value)])));
    connection.limits = limits;
    return this.establish(connection, signal);
  }

  /** Connects with the pass if there is one, and otherwise with a POST. */
  async #joinShow(start: StartMode, signal: AbortSignal): Promise<Connection> {
    await this.#initialization;
    await this.#frames.initialization;
    const { pass } = this.#passes;
    const browser = pass && (await loadBrowserProfile().catch(() => undefined));
    if (!pass || !browser) return this.#postOffer(signal);
    const relay = this.#passes.pickRelay(pass);
    const { ageMs } = this.#reporter;
    const gateway = pass.gateway ?? this.gateways.preferred;
    const join = { pass, relay, browser, start, ageMs, gateway, endpoint: this.buildShowUrl(gateway, "whep") };
    const direct = new PassConnection(join, this.#frames.peerConfiguration);
    direct.limits = this.#limiter.measureLimits();
    this.#preparePeer(direct.peer);
    try {
      return await this.#hedgeWithOffer(direct, signal);
    } finally {
      if (direct.peer.connectionState !== "connected") this.#passes.recordFailure(relay.id);
    }
  }

  /** Connects `direct`. A dead or refusing relay answers no check, so after silence or a failure a POST races it. */
  async #hedgeWithOffer(direct: PassConnection, signal: AbortSignal): Promise<Connection> {
    const race = new AbortController();
    const endRace = () => race.abort();
    addListener(signal, "abort", race.signal, endRace);
    if (signal.aborted) endRace();
    const directAttempt = this.establish(direct, race.signal);
    const silence = new Promise<never>((_resolve, reject) => {
      const checkSilence = () => {
        if (!direct.isWaitingForIce) return;
        if (this.state === "recovering") this.gateways.startProbes(); // Two silent relays suggest a dead region.
        direct.addTcpCandidates().then(reject, reject);
      };
      const startTimer = () => setTimeout(checkSilence, HEDGE_DELAY_MS);
      direct.peer.addEventListener("icegatheringstatechange", startTimer, { once: true });
    });
    const hedge = Promise.race([directAttempt, silence]).catch(() => this.#postOffer(race.signal));
    hedge.catch((error: unknown) => {
      const isRefusal = isFinalError(error) || (error instanceof StatusError && error.retryAfterMs > 0);
      if (isRefusal && direct.isWaitingForIce) endRace();
    });
    const winner = await Promise.race([directAttempt.catch(() => hedge), hedge.catch(() => directAttempt.catch(() => hedge))]).finally(endRace);
    for (const attempt of [directAttempt, hedge]) {
      attempt.then((other) => (other === winner ? undefined : other.close())).catch(() => {});
    }
    return winner;
  }
}
