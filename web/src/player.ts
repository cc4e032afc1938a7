/** The embeddable player. docs/browsers.md describes its use. */

import { type ClientOptions, POLL_INTERVAL_MS } from "./client.js";
import { callApp, requestFrameCallback } from "./compatibility.js";
import { type Connection, sendRequest, sleep } from "./connection.js";
import { CueScheduler } from "./cue-scheduler.js";
import type { Cue } from "./cues.js";
import type { FrameMessages, GuestList } from "./frame-reader.js";
import type { Gateway } from "./gateways.js";
import { type Guest, GuestGroup } from "./guest-group.js";
import { PassConnection } from "./pass-connection.js";
import { loadBrowserProfile } from "./pass-offer.js";
import { type Pass, type PassDocument, PassStore } from "./pass-store.js";
import { Presentation } from "./presentation.js";
import { RenditionLimiter } from "./rendition-limits.js";
import { type ShowState, ShowStateMonitor, isShowEnd } from "./show-state.js";
import { VideoOutput } from "./video-output.js";
import { type View, Viewer } from "./viewer.js";

export type { State, Statistics } from "./client.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
export type { Cue } from "./cues.js";
export type { Guest } from "./guest-group.js";
export type { PassDocument } from "./pass-store.js";
export type { ShowState } from "./show-state.js";

/** Keeps the request for a pass away from the first frames, and spreads the requests of a crowd. */
const FIRST_RENEWAL_DELAY_MS = 3000;
/** Guests join after the first frame, or this long after the first list if the host sends only sound. */
const MAX_GUEST_WAIT_MS = 500;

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
  /** Receives the show's guests, the earliest first, at each change. Their sound plays by itself. See `setGuestVideo`. */
  onGuestsChange?: (guests: readonly Guest[]) => void;
  /** Receives true after 2 s without a frame in a guest's element, as on a slow link, and false when it has one again. */
  onGuestVideoMissing?: (show: string, isMissing: boolean) => void;
}

export class Player extends Viewer<PlayerOptions> {
  protected override readonly view: View;
  readonly #passes: PassStore;
  readonly #showState: ShowStateMonitor;
  readonly #guests: GuestGroup;
  #guestRevision = 0;
  #firstFrame?: Promise<unknown>;
  readonly #cues?: CueScheduler;
  /** Resolves once the `pass` option has been read. */
  readonly #initialization?: Promise<unknown>;

  constructor(options: PlayerOptions) {
    super(options);
    const { video, followsSize = true, onPlaybackBlocked } = options;
    const limiter = new RenditionLimiter(video, followsSize);
    limiter.setMaxBitrate(options.maxBitrate ?? 0);
    const presentation = new Presentation(video, this.clock, this.stopSignal, () => this.#cues?.update(), () => this.scheduleMove());
    this.view = { video, limiter, presentation, output: new VideoOutput(video, onPlaybackBlocked) };
    this.#passes = new PassStore(options.show, this.gateways, () => this.#prepareRequest("POST", "passes"));
    this.#guests = new GuestGroup(this, this.stopSignal, {
      gateway: options.gateway,
      token: options.token,
      followsSize,
      onPlaybackBlocked,
      onChange: options.onGuestsChange,
      onVideoMissing: options.onGuestVideoMissing,
      host: {
        view: this.view,
        waitForStart: () => Promise.race([this.#firstFrame, sleep(MAX_GUEST_WAIT_MS)]),
        getPass: () => this.#getGuestPass(),
        measureUsage: () => this.measureUsage(),
        requestReport: () => this.reporter.requestReport(),
      },
    });
    if (options.onCue) this.#cues = new CueScheduler(presentation, this.clock, options.onCue);
    void this.frames.initialization.then((isSupported) => {
      if (isSupported || !options.onCue) return;
      console.warn("liverelay: no cue will fire, because this browser gives a page no encoded frames");
      callApp(options.onCuesUnsupported);
    });
    this.#showState = new ShowStateMonitor({
      getPeer: () => (this.state === "connected" ? this.peerConnection : undefined),
      fetchState: () => this.#fetchShowState(),
      onChange: (state) => options.onShowStateChange?.(state),
      onVideoMissing: (isMissing) => {
        if (isMissing) this.reporter.recordMissingVideo();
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

  /** The show's `presentation_delay_ms`, or 0 if it has none. */
  get presentationDelayMs(): number {
    return this.view.presentation.targetDelayMs;
  }

  /** The latest argument of `onGuestsChange`. */
  get guests(): readonly Guest[] {
    return this.#guests.list;
  }

  /** Shows the picture of the guest `show` in `video`, or nowhere. Without an element, only the guest's sound uses the link. */
  setGuestVideo(show: string, video?: HTMLVideoElement | null): void {
    this.#guests.setVideo(show, video ?? undefined);
  }

  override notifyNetworkChange(): void {
    super.notifyNetworkChange();
    this.#guests.notifyNetworkChange();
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
    this.view.limiter.setMaxBitrate(bitsPerSecond);
  }

  override start(): void {
    if (this.state !== "idle") return;
    const startTime = performance.now();
    const isVisibleAtStart = !document.hidden; // A hidden page shows its first frame only once it is visible.
    this.#firstFrame = new Promise<unknown>((resolve) => {
      requestFrameCallback(this.options.video, resolve);
      this.view.output.onPosterFrame = () => resolve(undefined);
    });
    void this.#firstFrame.then(() => {
      const elapsedMs = performance.now() - startTime;
      if (isVisibleAtStart) this.reporter.recordFirstFrame(elapsedMs);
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
    this.view.output.stop();
    super.stop(error);
  }

  protected override adoptConnection(connection: Connection): void {
    super.adoptConnection(connection);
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
    this.#guests.update();
    super.handlePoll();
    this.#cues?.update();
  }

  protected override async loadPass(): Promise<Pass | undefined> {
    await this.#initialization;
    return this.#passes.pass;
  }

  protected override handleFrame(frame: FrameMessages): void {
    if (frame.guestList) this.#handleGuestList(frame.guestList);
    if (frame.messages.length === 0 && frame.delayMs === undefined) return;
    this.view.presentation.handleFrame(frame);
    this.#cues?.handleFrame(frame);
  }

  /** Also waits until the change skips no cue's frame. */
  protected override async waitForHandoverFrame(playing: Connection, next: Connection, canWait: () => boolean): Promise<void> {
    await super.waitForHandoverFrame(playing, next, canWait);
    const cues = this.#cues;
    if (!cues || !canWait()) return;
    // The element skips frames while the poster is saved, and while its source changes.
    while (canWait() && cues.hasPendingCues) await cues.waitForPendingCues(POLL_INTERVAL_MS);
    if (canWait()) this.view.output.savePoster();
    do await cues.waitForPendingCues(POLL_INTERVAL_MS);
    while (canWait() && cues.hasPendingCues);
  }

  #handleGuestList({ revision, guests }: GuestList): void {
    // The same revision replaces a list from a gateway.
    if (revision < this.#guestRevision) return;
    this.#guestRevision = revision;
    this.#guests.setList(guests);
  }

  /** Returns the pass with the current session's relay first, which is known to work. */
  #getGuestPass(): Pass | undefined {
    const { pass } = this.#passes;
    const isCurrent = ({ id }: { id: string }) => Number(this.connection?.name.startsWith(id) ?? false);
    return pass && { ...pass, relays: this.rankRelays(pass).sort((a, b) => isCurrent(b) - isCurrent(a)) };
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
    const { state, guests = [] } = (await response.json()) as { state: ShowState; guests?: Guest[] };
    if (!this.#showState.isLive) this.#guests.setList(guests);
    if (state !== "live") this.reporter.recordHostAbsence();
    return state;
  }
}
