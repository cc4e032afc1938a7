/** The embeddable WHEP player. docs/browsers.md describes its use. */

import { Client, type ClientOptions, isFinalError } from "./client.js";
import { type Connection, sleep } from "./connection.js";

export type { State, Statistics } from "./client.js";
export { StatusError } from "./connection.js";

const SILENCE_TIMEOUT_MS = 350;
/** How long a deferred answer's relay has to answer a check before an ordinary offer is posted too. */
const DEFERRED_HEDGE_DELAY_MS = 300;
/** The gateway's deferred answers last 300 s. */
const DEFERRED_LIFETIME_MS = 280_000;
const DEFERRED_RETRY_DELAY_MS = 20_000;
/** Keeps the request away from the first frames, and spreads the requests of a crowd. */
const FIRST_REFRESH_DELAY_MS = 3000;

export interface PlayerOptions extends ClientOptions {
  /** Give it the attributes `autoplay`, `muted` and `playsinline`. */
  video: HTMLVideoElement;
  /** Keeps a deferred answer from a second relay, so that recovery needs no gateway. Default: true. */
  prepareRecovery?: boolean;
  /** Receives the time from `start` to the first frame on screen. */
  onFirstFrame?: (elapsedMs: number) => void;
}

export class Player extends Client<PlayerOptions> {
  /** A session with a deferred answer. Its relay knows nothing of it yet. */
  #spare?: { connection: Connection; expiry: number };
  #refreshTimer?: number;

  constructor(options: PlayerOptions) {
    super(options, "whep", SILENCE_TIMEOUT_MS);
  }

  /** True while the next connection needs no HTTP exchange. */
  get isPrepared(): boolean {
    return this.#spare !== undefined && Date.now() < this.#spare.expiry;
  }

  /**
   * Does the HTTP exchange ahead of `start`, for example when a show's tile becomes visible. The
   * result lasts almost 5 minutes and uses no capacity at any relay.
   */
  async prepare(): Promise<void> {
    const expiry = Date.now() + DEFERRED_LIFETIME_MS;
    const connection = await this.negotiate({ deferred: "true" });
    this.#discardSpare();
    this.#spare = { connection, expiry };
    if (this.state === "stopped") this.#discardSpare();
  }

  override start(): void {
    if (this.state !== "idle") return;
    const startTime = performance.now();
    this.options.video.requestVideoFrameCallback(() => {
      if (this.state !== "stopped") this.options.onFirstFrame?.(performance.now() - startTime);
    });
    super.start();
  }

  override stop(error?: Error): void {
    clearTimeout(this.#refreshTimer);
    this.#discardSpare();
    super.stop(error);
  }

  protected override addTransceivers(peer: RTCPeerConnection): void {
    for (const kind of ["video", "audio"]) peer.addTransceiver(kind, { direction: "recvonly" });
  }

  protected override async openConnection(signal: AbortSignal): Promise<Connection> {
    const postOffer = async () => this.establish(await this.negotiate(), signal);
    const spare = this.isPrepared && this.#spare?.connection;
    if (!spare) return postOffer();
    this.#spare = undefined;
    this.#scheduleRefresh(DEFERRED_RETRY_DELAY_MS); // For the case that the old session recovers.
    const direct = this.establish(spare, signal);
    // A dead or full relay does not answer the checks of a deferred answer.
    const hedge = sleep(DEFERRED_HEDGE_DELAY_MS).then(() => (signal.aborted || spare.peer.iceConnectionState === "connected" ? direct : postOffer()));
    const winner = await Promise.any([direct, hedge]).catch(() => hedge);
    for (const attempt of [direct, hedge]) attempt.then((other) => (other === winner ? undefined : other.close())).catch(() => {});
    return winner;
  }

  protected override adoptConnection(connection: Connection): void {
    this.#keepLastFrame();
    this.options.video.srcObject = new MediaStream(connection.peer.getReceivers().map((receiver) => receiver.track));
    this.#scheduleRefresh(FIRST_REFRESH_DELAY_MS);
  }

  /** Shows the current frame as the poster until the next source has a frame. */
  #keepLastFrame(): void {
    const { video } = this.options;
    if (video.videoWidth === 0) return;
    const canvas = Object.assign(document.createElement("canvas"), { width: video.videoWidth, height: video.videoHeight });
    canvas.getContext("2d")?.drawImage(video, 0, 0);
    video.poster = canvas.toDataURL("image/jpeg");
  }

  #scheduleRefresh(maxDelayMs: number): void {
    clearTimeout(this.#refreshTimer);
    if (this.state === "stopped" || this.options.prepareRecovery === false) return;
    const refresh = () =>
      this.prepare().then(
        () => this.#scheduleRefresh(DEFERRED_LIFETIME_MS),
        (error: unknown) => isFinalError(error) || this.#scheduleRefresh(DEFERRED_RETRY_DELAY_MS),
      );
    this.#refreshTimer = setTimeout(refresh, (maxDelayMs * (1 + Math.random())) / 2);
  }

  #discardSpare(): void {
    this.#spare?.connection.peer.close();
    this.#spare = undefined;
  }
}
