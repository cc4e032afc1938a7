/** Derives the show's state from the arrival of media. It asks a gateway only while there is none. */

import { callApp } from "./compatibility.js";
import { sleep } from "./connection.js";
import { countMedia } from "./video-output.js";

export type ShowState = "not_started" | "live" | "host_reconnecting" | "ended";

const SAMPLE_INTERVAL_MS = 250;
/** 2 s, which exceeds the frame interval of a host that sends 1 frame a second. */
const STALL_SAMPLE_COUNT = 8;
/** At least 0.5 s, by which a live show has usually delivered its first packets. */
const FIRST_QUERY_SAMPLE_COUNT = 3;
/** A show ends a minute after its host has left, so an absence costs about 3 queries. */
const QUERY_INTERVAL_MS = 25_000;
/** While no state is known, a failed query is repeated after this time, which doubles with each failure. */
const MIN_RETRY_INTERVAL_MS = 1000;

/** Reports whether `error` stops a player because an operator has ended the show. */
export function isShowEnd(error?: Error): boolean {
  return error !== undefined && /show_ended|show has ended/.test(error.message);
}

export interface ShowStateSource {
  /** Returns the connection while it works. */
  getPeer: () => RTCPeerConnection | undefined;
  fetchState: () => Promise<ShowState>;
  onChange: (state: ShowState) => void;
  onVideoMissing: (isMissing: boolean) => void;
}

export class ShowStateMonitor {
  #state?: ShowState;
  #isStopped = false;
  #queryTime = 0;
  #retryIntervalMs = MIN_RETRY_INTERVAL_MS;
  #idleSampleCount = 0;
  #videoIdleSampleCount = 0;
  #isVideoMissing = false;

  constructor(private readonly source: ShowStateSource) {}

  get isLive(): boolean {
    return this.#state === "live";
  }

  async run(): Promise<void> {
    let previousCount = 0;
    let previousVideoCount = 0;
    for (; !this.#isStopped; await sleep(SAMPLE_INTERVAL_MS)) {
      const peer = this.source.getPeer();
      const counts = peer && (await countMedia(peer).catch(() => undefined));
      if (!counts) {
        this.#idleSampleCount = this.#videoIdleSampleCount = 0; // The viewer's own outage says nothing about the host.
        continue;
      }
      // A relay that withholds video from a slow link sends empty video packets instead.
      const count = counts.audioPacketCount + counts.videoPacketCount;
      if (count > 0 && count !== previousCount) this.#handleMedia();
      else this.#handleSilence();
      this.#handleVideoSample(counts.videoPacketCount > 0 && counts.videoPacketCount !== previousVideoCount);
      [previousCount, previousVideoCount] = [count, counts.videoPacketCount];
    }
  }

  /** `error` is why the player stops. */
  stop(error?: Error): void {
    if (isShowEnd(error)) this.#setState("ended");
    this.#isStopped = true;
  }

  #handleVideoSample(hasVideo: boolean): void {
    this.#videoIdleSampleCount = hasVideo ? 0 : this.#videoIdleSampleCount + 1;
    const isMissing = !hasVideo && (this.#isVideoMissing || this.#videoIdleSampleCount >= STALL_SAMPLE_COUNT);
    if (isMissing === this.#isVideoMissing || this.#isStopped) return;
    this.#isVideoMissing = isMissing;
    callApp(this.source.onVideoMissing, isMissing);
  }

  #handleMedia(): void {
    this.#idleSampleCount = 0;
    this.#postponeQuery();
    this.#setState("live");
  }

  #handleSilence(): void {
    this.#idleSampleCount++;
    if (this.#state === "not_started" || this.#state === "ended") return; // Only media ends these states.
    if (this.#state === "live" && this.#idleSampleCount >= STALL_SAMPLE_COUNT) this.#setState("host_reconnecting");
    if (this.#idleSampleCount >= FIRST_QUERY_SAMPLE_COUNT && performance.now() >= this.#queryTime) {
      this.#postponeQuery();
      this.#queryState().catch(() => this.#scheduleRetry());
    }
  }

  async #queryState(): Promise<void> {
    const state = await this.source.fetchState();
    if (state === "live") await sleep(STALL_SAMPLE_COUNT * SAMPLE_INTERVAL_MS);
    if (this.#idleSampleCount > 0 && this.#state !== "live") {
      this.#setState(state === "live" ? "host_reconnecting" : state);
    }
  }

  #scheduleRetry(): void {
    if (this.#state !== undefined) return;
    this.#postponeQuery(this.#retryIntervalMs);
    this.#retryIntervalMs = Math.min(2 * this.#retryIntervalMs, QUERY_INTERVAL_MS);
  }

  #postponeQuery(intervalMs = QUERY_INTERVAL_MS): void {
    this.#queryTime = performance.now() + intervalMs * (0.5 + Math.random());
  }

  #setState(state: ShowState): void {
    if (this.#isStopped || state === this.#state) return;
    this.#state = state;
    queueMicrotask(() => this.source.onChange(state)); // An exception in the app must not end `run`.
  }
}
