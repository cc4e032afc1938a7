/** Plays the guests of a player's show, or the other participants of a publisher's. docs/guests.md describes both. */

import type { Client, ClientOptions, State } from "./client.js";
import { addListener, callApp } from "./compatibility.js";
import { GuestViewer } from "./guest-viewer.js";
import { LinkAllocator, type LinkUsage } from "./link-allocator.js";
import type { Pass } from "./pass-store.js";
import type { View } from "./viewer.js";

/** A relay's route can be older than the list, so a listed guest is joined again after a refusal. Each one doubles the delay. */
const MIN_REJOIN_DELAY_MS = 1000;
const MAX_REJOIN_DELAY_MS = 8000;
const FINAL_REFUSAL_PATTERN = /revoked|show.(has )?ended|session.limit/;
const VIDEO_TIMEOUT_MS = 2000;

export interface Guest {
  /** The guest's own show. */
  readonly show: string;
  /** The subject of its token. It is user text. */
  readonly subject?: string;
}

/** What a player's guests follow. */
export interface Host {
  view: View;
  /** Resolves once a guest's join no longer delays the host's first frame. */
  waitForStart: () => Promise<unknown>;
  getPass: () => Pass | undefined;
  measureUsage: () => LinkUsage;
  requestReport: () => void;
}

export interface GuestGroupOptions<Member> extends Pick<ClientOptions, "gateway" | "token"> {
  /** Without it, each member plays as early as it can. */
  host?: Host;
  followsSize: boolean;
  onChange?: (members: readonly Member[]) => void;
  onVideoMissing?: (show: string, isMissing: boolean) => void;
  onPlaybackBlocked?: () => void;
}

interface Playback {
  video?: HTMLVideoElement;
  /** Undefined before the first join, and between a refusal and the next. */
  viewer?: GuestViewer;
  rejoinDelayMs: number;
  /** Since when frames have been due in the element. */
  pictureTime: number;
  isVideoMissing: boolean;
}

export class GuestGroup<Member extends Guest = Guest> {
  list: readonly Member[] = [];
  /** In the order of `list`. */
  #playbacks = new Map<string, Playback>();
  /** Both exist from the first member on. */
  #allocator?: LinkAllocator;
  #start?: Promise<unknown>;

  /** The members play with the tokens of `owner`, until `signal` aborts. */
  constructor(
    private readonly owner: Client<ClientOptions>,
    private readonly signal: AbortSignal,
    private readonly options: GuestGroupOptions<Member>,
  ) {}

  setList(list: Member[]): void {
    if (!this.signal.aborted) this.#replaceList(list);
  }

  /** It ignores a show that is not listed, because an app may render later than the list changes. */
  setVideo(show: string, video?: HTMLVideoElement): void {
    const playback = this.#playbacks.get(show);
    if (!playback || playback.video === video) return;
    for (const [otherShow, other] of this.#playbacks) if (video && other.video === video) this.setVideo(otherShow);
    Object.assign(playback, { video, pictureTime: performance.now() });
    playback.viewer?.setVideo(video);
  }

  notifyNetworkChange(): void {
    for (const viewer of this.#listViewers()) viewer.notifyNetworkChange();
  }

  /** Call it at each poll of the owner. */
  update(): void {
    if (this.#playbacks.size === 0) return;
    const { host } = this.options;
    const viewers = this.#listViewers();
    const allocation = this.#allocator!.allocate(performance.now(), host?.measureUsage(), viewers.map((viewer) => viewer.measureUsage()));
    host?.view.limiter.setReservedBitrate(allocation.reservedBitrate);
    if (allocation.needsEstimate) for (const session of host ? [host] : viewers) session.requestReport();
    for (const [index, viewer] of viewers.entries()) {
      viewer.setMaxBitrate(allocation.maxBitrates[index]);
      viewer.followHostDelay();
    }
    for (const [show, playback] of this.#playbacks) this.#checkPicture(show, playback);
  }

  #replaceList(list: Member[]): void {
    if (JSON.stringify(list) === JSON.stringify(this.list)) return;
    this.#start ??= this.#prepare();
    const previous = this.#playbacks;
    const createPlayback = () => ({ rejoinDelayMs: MIN_REJOIN_DELAY_MS, pictureTime: 0, isVideoMissing: false });
    this.#playbacks = new Map(list.map(({ show }) => [show, previous.get(show) ?? createPlayback()]));
    this.list = Object.freeze(list);
    for (const [show, { viewer }] of previous) if (!this.#playbacks.has(show)) viewer?.stop();
    for (const [show, playback] of this.#playbacks) if (!previous.has(show)) void this.#start.then(() => this.#join(show, playback));
    if (list.length === 0) this.options.host?.view.limiter.setReservedBitrate(0);
    callApp(this.options.onChange, this.list);
  }

  async #prepare(): Promise<void> {
    const { host } = this.options;
    this.#allocator = new LinkAllocator();
    this.signal.addEventListener("abort", () => this.#replaceList([]));
    const followHost = () => this.#listViewers().forEach((viewer) => viewer.followHostElement());
    for (const name of ["play", "pause", "volumechange"]) addListener(host?.view.video, name, this.signal, followHost);
    // A tap permits sound that the browser has refused.
    for (const name of ["click", "keydown", "resume"]) addListener(document, name, this.signal, followHost);
    await host?.waitForStart();
  }

  #join(show: string, playback: Playback): void {
    if (this.#playbacks.get(show) !== playback) return;
    const { gateway, token, followsSize, host } = this.options;
    const onStateChange = (state: State, error?: Error) => {
      if (state === "connected") playback.rejoinDelayMs = MIN_REJOIN_DELAY_MS;
      if (state !== "stopped") return;
      playback.viewer = undefined;
      if (!error || FINAL_REFUSAL_PATTERN.test(error.message)) return;
      if (playback.rejoinDelayMs === MAX_REJOIN_DELAY_MS) console.warn(`liverelay: ${show} does not play: ${error.message}`);
      setTimeout(() => this.#join(show, playback), playback.rejoinDelayMs * (0.5 + Math.random()));
      playback.rejoinDelayMs = Math.min(2 * playback.rejoinDelayMs, MAX_REJOIN_DELAY_MS);
    };
    const onPlaybackBlocked = () => callApp(this.options.onPlaybackBlocked);
    const options = { gateway, token, show, followsSize, onStateChange, onPlaybackBlocked };
    const viewer = new GuestViewer({ ...options, hostView: host?.view, getPass: () => host?.getPass() }, this.owner);
    playback.viewer = viewer;
    viewer.setVideo(playback.video);
    this.update();
    viewer.start();
  }

  #checkPicture(show: string, playback: Playback): void {
    const { video, viewer } = playback;
    if (!video) return;
    const now = performance.now();
    const frameTime = viewer?.frameTime ?? -Infinity;
    if (document.hidden || this.options.host?.view.video.paused) playback.pictureTime = now; // No frame is due.
    const isMissing = now - frameTime >= VIDEO_TIMEOUT_MS && (playback.isVideoMissing || now - playback.pictureTime >= VIDEO_TIMEOUT_MS);
    if (isMissing === playback.isVideoMissing) return;
    playback.isVideoMissing = isMissing;
    callApp(this.options.onVideoMissing, show, isMissing);
  }

  #listViewers(): GuestViewer[] {
    return [...this.#playbacks.values()].flatMap(({ viewer }) => viewer ?? []);
  }
}
