/** Plays one guest: its sound in an element of its own, and its picture in the app's. */

import type { Client, ClientOptions } from "./client.js";
import type { Connection } from "./connection.js";
import { computeAudioTarget } from "./deadline-controller.js";
import type { GuestUsage } from "./link-allocator.js";
import type { Pass } from "./pass-store.js";
import { Presentation } from "./presentation.js";
import { RenditionLimiter } from "./rendition-limits.js";
import { VideoOutput } from "./video-output.js";
import { type View, Viewer } from "./viewer.js";

export interface GuestViewerOptions extends ClientOptions {
  followsSize: boolean;
  /** The host's delay applies, and its element's pause, mute, volume and output device. A publisher has none. */
  hostView?: View;
  /** Returns the parent's pass. */
  getPass: () => Pass | undefined;
  onPlaybackBlocked: () => void;
}

export class GuestViewer extends Viewer<GuestViewerOptions> {
  protected override view: View;
  /**
   * Not an audio element, which may not start even muted without a tap. Not Web Audio, whose output some browsers do
   * not cancel from the microphone.
   */
  readonly speaker = Object.assign(document.createElement("video"), { playsInline: true });
  /** The app's element. Without one, `view` has a detached element. */
  #video?: HTMLVideoElement;
  #viewLifetime = new AbortController();
  #maxBitrate = 0;

  constructor(options: GuestViewerOptions, owner: Client<ClientOptions>) {
    super(options, owner);
    this.view = this.#createView();
  }

  /** The display time of the latest frame. */
  get frameTime(): number | undefined {
    return this.view.presentation.frame?.displayTime;
  }

  setVideo(video?: HTMLVideoElement): void {
    if (video === this.#video) return;
    this.#releaseView();
    this.#video = video;
    this.view = this.#createView();
    if (this.connection) this.showPeer(this.connection.peer);
    this.followHostElement();
  }

  /** 0 is sound only. */
  setMaxBitrate(bitsPerSecond: number): void {
    this.#maxBitrate = bitsPerSecond;
    this.view.limiter.setStrictBitrate(bitsPerSecond);
  }

  followHostDelay(): void {
    if (this.options.hostView) this.view.presentation.follow(this.options.hostView.presentation);
  }

  /** Also retries a start that the browser has refused. */
  followHostElement(): void {
    const { speaker, options } = this;
    const { paused = false, muted = false, volume = 1, sinkId = "" } = options.hostView?.video ?? {};
    Object.assign(speaker, { muted, volume });
    if (sinkId !== (speaker.sinkId ?? "")) speaker.setSinkId(sinkId).catch(() => {}); // The default device then stays.
    for (const element of [speaker, this.view.video]) {
      if (paused) element.pause();
      else if (element.paused && element.srcObject) {
        element.play().catch(({ name }: DOMException) => name === "NotAllowedError" && options.onPlaybackBlocked());
      }
    }
  }

  requestReport(): void {
    this.reporter.requestReport();
  }

  override measureUsage(): GuestUsage {
    const needsVideo = this.#video !== undefined && !this.options.hostView?.video.paused;
    return { ...super.measureUsage(), needsVideo, maxBitrate: this.#maxBitrate, lowestVideoBitrate: this.connection?.lowestVideoBitrate };
  }

  override stop(error?: Error): void {
    if (this.state === "stopped") return;
    this.#releaseView();
    super.stop(error);
  }

  protected override async loadPass(): Promise<Pass | undefined> {
    const pass = this.options.getPass();
    return pass && { ...pass, show: this.options.show };
  }

  /** A later session starts without one, as the host's does after the same fault. */
  protected override getAudioBufferMs(): number {
    const { hostView } = this.options;
    return hostView && this.state === "connecting" ? computeAudioTarget(...hostView.presentation.measureRecentDelays()) : 0;
  }

  protected override adoptConnection(connection: Connection): void {
    super.adoptConnection(connection);
    const sound = new MediaStream(connection.peer.getReceivers().map(({ track }) => track).filter(({ kind }) => kind === "audio"));
    this.speaker.srcObject = sound;
    const detachPicture = connection.beforeClose;
    connection.beforeClose = () => {
      detachPicture?.();
      if (this.speaker.srcObject === sound) this.speaker.srcObject = null;
    };
    this.followHostElement();
  }

  #createView(): View {
    const video = Object.assign(this.#video ?? document.createElement("video"), { muted: true, playsInline: true });
    this.#viewLifetime = new AbortController();
    const presentation = new Presentation(video, this.clock, this.#viewLifetime.signal, () => {}, () => this.scheduleMove());
    const limiter = new RenditionLimiter(video, this.options.followsSize && this.#video !== undefined);
    limiter.setStrictBitrate(this.#maxBitrate);
    return { video, presentation, limiter, output: new VideoOutput(video, this.options.onPlaybackBlocked, false) };
  }

  #releaseView(): void {
    this.#viewLifetime.abort();
    this.view.output.stop();
    this.view.video.srcObject = null;
  }
}
