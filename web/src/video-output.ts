/** Plays a connection's tracks in a video element. */

import { addListener } from "./compatibility.js";
import { sleep } from "./connection.js";

const TRACK_CHECK_INTERVAL_MS = 100;
const MAX_POSTER_AGE_MS = 250;
/** The sound of the first session starts after this many audio packets, about 1 s, without a frame. */
const AUDIO_ONLY_PACKET_COUNT = 50;

export interface MediaCounts {
  audioPacketCount: number;
  videoPacketCount: number;
  decodedFrameCount: number;
}

export async function countMedia(peer: RTCPeerConnection): Promise<MediaCounts> {
  const reports: RTCInboundRtpStreamStats[] = [...(await peer.getStats()).values()];
  const findReport = (kind: string) => reports.find((report) => report.type === "inbound-rtp" && report.kind === kind);
  return {
    audioPacketCount: findReport("audio")?.packetsReceived ?? 0,
    videoPacketCount: findReport("video")?.packetsReceived ?? 0,
    decodedFrameCount: findReport("video")?.framesDecoded ?? 0,
  };
}

export class VideoOutput {
  #peer?: RTCPeerConnection;
  /** Replaces the video of a closed connection. */
  #stillTrack?: MediaStreamTrack;
  #isPaused = false;
  /** The `poster` attribute that the app has set, and the frame that has replaced it. */
  #poster?: { original: string | null; frame: string };
  #posterExpiry = 0;
  readonly #lifetime = new AbortController();
  /** Detached elements that get the frames from before `attachPeer`. A track repeats no frame for a later element. */
  readonly #earlyVideos = new WeakMap<RTCPeerConnection, HTMLVideoElement>();

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly onPlaybackBlocked?: () => void,
    private readonly playsSound = true,
  ) {}

  /** Runs when a frame goes on screen as the poster, which `requestVideoFrameCallback` does not report. */
  onPosterFrame?: () => void;

  /** Call it before `peer` has a remote description. */
  preparePeer(peer: RTCPeerConnection): void {
    peer.addEventListener("track", ({ track }) => {
      if (track.kind !== "video") return;
      const properties = { muted: true, playsInline: true, srcObject: new MediaStream([track]) };
      const earlyVideo: HTMLVideoElement = Object.assign(document.createElement("video"), properties);
      earlyVideo.play().catch(() => {}); // The picture then begins with the next frame.
      track.addEventListener("ended", () => (earlyVideo.srcObject = null));
      this.#earlyVideos.set(peer, earlyVideo);
    });
  }

  /** Does the slow part of an `attachPeer` that follows within MAX_POSTER_AGE_MS. */
  savePoster(): void {
    if (this.#keepLastFrame()) this.#posterExpiry = performance.now() + MAX_POSTER_AGE_MS;
  }

  /** Replaces the element's source with the tracks of `peer`. */
  attachPeer(peer: RTCPeerConnection): void {
    const isFirstPeer = this.#peer === undefined;
    if (isFirstPeer) this.#watchPageLifecycle();
    else if (performance.now() > this.#posterExpiry) this.#keepLastFrame();
    const tracks = peer.getReceivers().map((receiver) => receiver.track).filter(({ kind }) => this.playsSound || kind === "video");
    this.#playTracks(tracks);
    this.#peer = peer;
    void this.#showEarlyFrame(peer);
    if (!this.playsSound) return;
    // Statistics fail once the connection has closed.
    this.#startAudioWithoutVideo(peer, tracks, isFirstPeer ? AUDIO_ONLY_PACKET_COUNT : 1).catch(() => {});
  }

  /** Call it before `peer` closes, which would present a black frame. */
  detachPeer(peer: RTCPeerConnection): void {
    if (peer !== this.#peer) return;
    // A still picture keeps the element playing, and so its captions and controls working.
    const tracks = this.#keepLastFrame()?.captureStream().getTracks() ?? [];
    this.#playTracks(tracks);
    this.#stillTrack = tracks[0];
  }

  stop(): void {
    this.#peer = undefined;
    this.#stillTrack?.stop();
    this.#lifetime.abort();
    // The element's next show must not display a frame of this one.
    const poster = this.#getAppPoster();
    if (poster === null) this.video.removeAttribute("poster");
    else if (poster !== this.video.getAttribute("poster")) this.video.poster = poster;
  }

  #watchPageLifecycle(): void {
    const { video } = this;
    const { signal } = this.#lifetime;
    // This follows the client's listener, which has detached the peer. A live track would prevent the restoration by Back.
    addListener(window, "pagehide", signal, () => this.#playTracks([]));
    // Chromium pauses the element after the `freeze` event, and does not start it again.
    let wasPlaying = false;
    addListener(document, "freeze", signal, () => (wasPlaying = !video.paused));
    addListener(document, "resume", signal, () => wasPlaying && this.#startPlayback());
  }

  /**
   * An element that loads a video track plays nothing until that has a frame, which may never come. So after
   * `minPacketCount` audio packets it loads only the audio track, and gets the video track while it plays.
   */
  async #startAudioWithoutVideo(peer: RTCPeerConnection, tracks: MediaStreamTrack[], minPacketCount: number): Promise<void> {
    const { video } = this;
    const source = video.srcObject;
    for (let frameCount = -1; ; await sleep(TRACK_CHECK_INTERVAL_MS)) {
      const { audioPacketCount, decodedFrameCount } = await countMedia(peer);
      if (video.srcObject !== source || video.readyState > video.HAVE_NOTHING || peer.signalingState === "closed") return;
      // A frame that has just been decoded is about to reach the element.
      if (audioPacketCount >= minPacketCount && decodedFrameCount === frameCount) break;
      frameCount = decodedFrameCount;
    }
    const stream = this.#playTracks(tracks.filter(({ kind }) => kind === "audio"));
    video.addEventListener("loadedmetadata", () => tracks.forEach((track) => stream?.addTrack(track)), { once: true });
  }

  /** Shows the latest frame of `peer` as the poster if the element has missed it, because no further one may come. */
  async #showEarlyFrame(peer: RTCPeerConnection): Promise<void> {
    const earlyVideo = this.#earlyVideos.get(peer);
    if (!earlyVideo) return;
    const lacksPicture = () => peer === this.#peer && peer.signalingState !== "closed" && this.video.videoWidth === 0;
    // A frame that has just been decoded is about to reach the element.
    for (let hasFrame = false; !hasFrame && lacksPicture(); await sleep(TRACK_CHECK_INTERVAL_MS)) {
      hasFrame = earlyVideo.videoWidth > 0;
    }
    if (lacksPicture() && !this.video.paused && this.#keepLastFrame(earlyVideo)) this.onPosterFrame?.();
    earlyVideo.srcObject = null;
  }

  /** Returns the element's new source. A paused element stays paused. */
  #playTracks(tracks: MediaStreamTrack[]): MediaStream | null {
    const { video } = this;
    // An element without a source counts as paused until `play` is called.
    if (this.#peer) this.#isPaused = video.paused && (video.srcObject !== null || this.#isPaused);
    const stream = tracks.length > 0 ? new MediaStream(tracks) : null;
    video.srcObject = stream;
    this.#stillTrack?.stop();
    if (this.#isPaused) {
      video.pause(); // Overrides the `autoplay` attribute.
    } else if (stream) {
      this.#startPlayback();
    }
    return stream;
  }

  #startPlayback(): void {
    this.video.play().catch((error: DOMException) => {
      // The other rejections mean that a later source has replaced this one.
      if (error.name === "NotAllowedError") this.onPlaybackBlocked?.();
    });
  }

  #getAppPoster(): string | null {
    const current = this.video.getAttribute("poster");
    return current === this.#poster?.frame ? this.#poster.original : current;
  }

  /** Shows the current frame of `video`, if there is one, as the poster until the next source has a frame, and returns it. */
  #keepLastFrame(video = this.video): HTMLCanvasElement | undefined {
    const { videoWidth: width, videoHeight: height } = video;
    // A source that has loaded while the element was paused has a size, but a black picture.
    if (width === 0 || (this.#isPaused && video.currentTime === 0)) return undefined;
    const canvas = Object.assign(document.createElement("canvas"), { width, height });
    canvas.getContext("2d")?.drawImage(video, 0, 0);
    this.#poster = { original: this.#getAppPoster(), frame: canvas.toDataURL("image/jpeg") };
    this.video.poster = this.#poster.frame;
    return canvas;
  }
}
