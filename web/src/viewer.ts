/** Plays one show in one element, through any number of sessions. The player and each of its guests are one of these. */

import { BitrateMeter } from "./bitrate-meter.js";
import { Client, type ClientOptions, POLL_INTERVAL_MS } from "./client.js";
import { addListener, throwIfAborted } from "./compatibility.js";
import { type Connection, type LinkEstimate, StatusError, isFinalError, sleep } from "./connection.js";
import { type FrameMessages, FrameReader } from "./frame-reader.js";
import type { LinkUsage } from "./link-allocator.js";
import { PassConnection } from "./pass-connection.js";
import { StartMode, loadBrowserProfile } from "./pass-offer.js";
import type { Pass, Relay } from "./pass-store.js";
import { PlaybackReporter } from "./playback-reporter.js";
import type { Presentation } from "./presentation.js";
import type { RenditionLimiter } from "./rendition-limits.js";
import { SignaledConnection } from "./signaled-connection.js";
import { type VideoOutput, countMedia } from "./video-output.js";

const SILENCE_TIMEOUT_MS = 350;
/** How long a pass's relay has to answer a check before the player also tries TCP and posts an offer. */
const HEDGE_DELAY_MS = 300;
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

/** An element, and all that depends on it. */
export interface View {
  video: HTMLVideoElement;
  output: VideoOutput;
  presentation: Presentation;
  limiter: RenditionLimiter;
}

export abstract class Viewer<Options extends ClientOptions> extends Client<Options> {
  protected abstract view: View;
  protected readonly reporter = new PlaybackReporter(() => this.delayMs);
  protected readonly frames = new FrameReader(this.stopSignal, (frame) => this.handleFrame(frame));
  readonly #meters = { audio: new BitrateMeter(), video: new BitrateMeter() };
  /** The latest two of any session, the newer first. */
  #linkEstimates: LinkEstimate[] = [];
  /** When each relay last failed or asked this viewer to move. */
  readonly #failureTimes = new Map<string, number>();

  protected constructor(options: Options, owner?: Client<ClientOptions>) {
    super(options, "whep", SILENCE_TIMEOUT_MS, owner);
  }

  /** Resolves once a session may be opened, to the pass for it if there is one. */
  protected abstract loadPass(): Promise<Pass | undefined>;

  /** Receives the messages in the show's frames. */
  protected handleFrame(_frame: FrameMessages): void {}
  /** Returns the buffer with which a new session's sound starts. */
  protected getAudioBufferMs(): number {
    return 0;
  }

  /** When the frame on screen was captured, on the clock of `getServerTime`. */
  get captureTime(): number | undefined {
    return this.view.presentation.captureTime;
  }

  /** The time from that capture until the frame appeared. A player that trails the deadline exceeds `presentationDelayMs`. */
  get delayMs(): number | undefined {
    return this.view.presentation.delayMs;
  }

  protected override createConnection(): SignaledConnection {
    return new SignaledConnection(this.frames.peerConfiguration);
  }

  protected override addTransceivers(peer: RTCPeerConnection): void {
    for (const kind of ["video", "audio"]) peer.addTransceiver(kind, { direction: "recvonly" });
    this.#preparePeer(peer);
  }

  protected override async openConnection(signal: AbortSignal): Promise<Connection> {
    const previous = this.connection;
    const handoverDeadline = performance.now() + MAX_HANDOVER_DURATION_MS;
    this.reporter.recordJoinAttempt();
    const isOwnMove = this.state === "connected" && previous?.isAskedToMove && !previous.isRelayDraining;
    if (!previous?.isOnPreviousNetwork && !isOwnMove) this.#recordFailure(this.previousSession.split("-")[0]);
    const isPlaying = () => this.state === "connected" && previous === this.connection && previous?.isAskedToMove === true;
    const connection = await this.#joinShow(isPlaying() ? StartMode.NextKeyframe : StartMode.CachedKeyframe, signal);
    for (let deadline = Infinity; isPlaying() && !signal.aborted && performance.now() < deadline; ) {
      const { audioPacketCount, videoPacketCount, decodedFrameCount } = await countMedia(connection.peer);
      if ((videoPacketCount > 0 ? decodedFrameCount : audioPacketCount) >= HANDOVER_FRAME_COUNT) break;
      if (decodedFrameCount > 0) deadline = Math.min(deadline, performance.now() + HANDOVER_TIMEOUT_MS);
      await sleep(POLL_INTERVAL_MS);
    }
    const isPresenting = () => isPlaying() && !document.hidden && !this.view.video.paused;
    const canWait = () => isPresenting() && !signal.aborted && performance.now() < handoverDeadline;
    // Statistics fail once a connection has closed.
    if (previous) await this.waitForHandoverFrame(previous, connection, canWait).catch(() => {});
    return connection;
  }

  protected override adoptConnection(connection: Connection): void {
    this.showPeer(connection.peer);
    connection.beforeClose = () => this.view.output.detachPeer(connection.peer);
    this.reporter.attachConnection(connection);
  }

  protected override handlePoll(): void {
    for (const kind of ["audio", "video"] as const) this.#meters[kind].addSample(performance.now(), this.connection?.byteCounts[kind] ?? 0);
    this.reporter.updateLimits(() => this.view.limiter.measureLimits());
    this.reporter.takeSample(this.state === "connected");
  }

  protected showPeer(peer: RTCPeerConnection): void {
    this.view.output.attachPeer(peer);
    this.view.presentation.setPeer(peer, this.frames.getPeerIndex(peer));
  }

  /** Describes the current session for a LinkAllocator. */
  protected measureUsage(): LinkUsage {
    const { audio, video } = this.#meters;
    const latest = this.connection?.linkEstimate;
    if (latest && latest !== this.#linkEstimates[0]) this.#linkEstimates = [latest, ...this.#linkEstimates.slice(0, 1)];
    // A single estimate can be far too high, above all a session's first.
    const linkEstimate = this.#linkEstimates[0] && { ...this.#linkEstimates[0], bitrate: Math.min(...this.#linkEstimates.map(({ bitrate }) => bitrate)) };
    const hasVideo = Boolean(this.connection?.videoPacketCount || this.view.presentation.frame);
    const queueDelayMs = this.view.presentation.measureQueueDelay();
    return { hasVideo, audioBitrate: audio.bitrate, videoBitrate: video.bitrate, linkEstimate, queueDelayMs };
  }

  /** Replaces the session soon, because a new one reaches a lower delay sooner. */
  protected scheduleMove(): void {
    if (this.connection) this.connection.moveTime = performance.now() + MAX_MOVE_DELAY_MS * Math.random();
  }

  /** Returns the relays of `pass` that have not failed, and then the others, by the time of their failure. */
  protected rankRelays(pass: Pass): Relay[] {
    const getFailureTime = (relay: Relay) => this.#failureTimes.get(relay.id) ?? 0;
    return [...pass.relays].sort((a, b) => getFailureTime(a) - getFailureTime(b));
  }

  /** Waits until a change from `playing` to `next` repeats no frames, or `canWait` returns false. */
  protected async waitForHandoverFrame(playing: Connection, next: Connection, canWait: () => boolean): Promise<void> {
    for (let previousLead = -Infinity; canWait(); await sleep(CATCH_UP_INTERVAL_MS)) {
      const [playingCounts, nextCounts] = await Promise.all([playing.peer, next.peer].map(countMedia));
      const lead = nextCounts.decodedFrameCount - playingCounts.decodedFrameCount;
      if (lead <= previousLead + 1) break;
      previousLead = lead;
    }
  }

  #preparePeer(peer: RTCPeerConnection): void {
    this.frames.attachPeer(peer, this.getAudioBufferMs());
    this.view.output.preparePeer(peer);
  }

  #recordFailure(relayId: string): void {
    this.#failureTimes.set(relayId, performance.now());
  }

  async #postOffer(signal: AbortSignal): Promise<Connection> {
    throwIfAborted(signal);
    const limits = this.view.limiter.measureLimits();
    const parameters = Object.entries(limits).filter(([, value]) => value > 0);
    const connection = await this.negotiate(Object.fromEntries(parameters.map(([name, value]) => [name, String(value)])));
    connection.limits = limits;
    return this.establish(connection, signal);
  }

  /** Connects with the pass if there is one, and otherwise with a POST. */
  async #joinShow(start: StartMode, signal: AbortSignal): Promise<Connection> {
    await this.frames.initialization;
    const pass = await this.loadPass();
    const browser = pass && (await loadBrowserProfile().catch(() => undefined));
    if (!pass || !browser) return this.#postOffer(signal);
    const relay = this.rankRelays(pass)[0];
    const { ageMs } = this.reporter;
    const gateway = pass.gateway ?? this.gateways.preferred;
    const join = { pass, relay, browser, start, ageMs, gateway, endpoint: this.buildShowUrl(gateway, "whep") };
    const direct = new PassConnection(join, this.frames.peerConfiguration);
    direct.limits = this.view.limiter.measureLimits();
    this.#preparePeer(direct.peer);
    try {
      return await this.#hedgeWithOffer(direct, signal);
    } finally {
      if (direct.peer.connectionState !== "connected") this.#recordFailure(relay.id);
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
