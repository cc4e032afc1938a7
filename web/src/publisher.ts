/** The embeddable WHIP publisher. docs/browsers.md describes its use. */

import { Client, type ClientOptions } from "./client.js";
import { callApp } from "./compatibility.js";
import { type Connection, StatusError } from "./connection.js";
import { HostConnection } from "./host-connection.js";
import { selectEncodings, splitEncodings, updateEncodings } from "./renditions.js";
import { ADMISSION_HEADER, type SignaledConnection } from "./signaled-connection.js";
import { SourceTracks, type TrackKind, type TrackState, listSenders } from "./source-tracks.js";

export type { State, Statistics } from "./client.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
export type { TrackKind, TrackState } from "./source-tracks.js";

/** Longer than a viewer's, because a new host session costs every viewer a keyframe. */
const SILENCE_TIMEOUT_MS = 2000;

/** How often the default renditions are compared with the track's size. A track has no resize event. */
const RESIZE_INTERVAL_MS = 1000;

/** An admission lasts an hour, so many renewals may fail. */
const RENEWAL_INTERVAL_MS = 60_000;

export interface PublisherOptions extends ClientOptions {
  /** At most one video and one audio track. The caller stops them. The publisher follows changes of its tracks. */
  stream: MediaStream;
  /** One to four video renditions. The default is up to three, which follow the track's size. */
  encodings?: RTCRtpEncodingParameters[];
  /** Viewers get a standby feed only while the show has no other. */
  standby?: boolean;
  /** Runs when viewers stop getting a track, and when they get it again. */
  onTrackStateChange?: (kind: TrackKind, state: TrackState) => void;
}

export class Publisher extends Client<PublisherOptions> {
  readonly #tracks: SourceTracks;
  #resizeTimer?: number;
  #renewalTimer?: number;
  /** The latest session that the gateway has admitted. */
  #admitted?: SignaledConnection;
  /** The latest session that has connected. */
  #established?: SignaledConnection;

  constructor(options: PublisherOptions) {
    super(options, "whip", SILENCE_TIMEOUT_MS);
    this.#tracks = new SourceTracks(options.stream, (kind, state) => callApp(options.onTrackStateChange, kind, state));
  }

  /**
   * Sends `track` instead of the stream's track of the same kind, also after a reconnection, and puts it into the
   * stream. The caller stops the previous track.
   */
  async replaceTrack(track: MediaStreamTrack): Promise<void> {
    if (track.readyState !== "live") throw new TypeError(`the ${track.kind} track has ended, expected a live one`);
    this.#tracks.setTrack(track);
    await this.#updateSenders();
  }

  override stop(error?: Error): void {
    clearInterval(this.#resizeTimer);
    clearInterval(this.#renewalTimer);
    super.stop(error);
  }

  protected override adoptConnection({ peer }: Connection): void {
    this.#renewalTimer ??= setInterval(() => this.#admitted?.renewAdmission().catch(() => {}), RENEWAL_INTERVAL_MS);
    clearInterval(this.#resizeTimer);
    const [sender] = listSenders(peer, "video");
    if (!sender || this.options.encodings) return;
    // An update fails on a connection that has closed, whose replacement gets new encodings anyway.
    const update = () => void updateEncodings(sender).catch(() => {});
    update();
    this.#resizeTimer = setInterval(update, RESIZE_INTERVAL_MS);
  }

  protected override createConnection(): SignaledConnection {
    return new HostConnection();
  }

  protected override addTransceivers(peer: RTCPeerConnection): void {
    const { stream, encodings } = this.options;
    const videoTrack = this.#tracks.getTrack("video");
    const [firstEncodings, ...laterEncodings] = encodings && videoTrack ? splitEncodings(videoTrack, encodings) : [];
    const addSender = (track: MediaStreamTrack, sendEncodings: RTCRtpEncodingParameters[]) =>
      this.#tracks.recordSender(peer.addTransceiver(track, { direction: "sendonly", streams: [stream], sendEncodings }).sender);
    const audioTrack = this.#tracks.getTrack("audio");
    if (audioTrack) addSender(audioTrack, []);
    if (!videoTrack) return;
    for (const sendEncodings of [firstEncodings ?? selectEncodings(videoTrack), ...laterEncodings]) addSender(videoTrack, sendEncodings);
  }

  protected override hasAllTransceivers(peer: RTCPeerConnection): boolean {
    return this.#tracks.canSend(peer);
  }

  protected override handlePoll(): void {
    if (this.state === "stopped") return;
    const frameCount = this.state === "connected" ? this.connection?.sentFrameCount : undefined;
    void this.#updateSenders().then(() => this.state !== "stopped" && this.#tracks.updateStates(frameCount));
  }

  protected override async openConnection(signal: AbortSignal): Promise<Connection> {
    const parameters: Record<string, string> = {};
    if (this.options.standby) parameters.standby = "true";
    if (this.#established?.reconnectValue) parameters.reconnect = this.#established.reconnectValue;
    // The first offer has no admission, because the CORS preflight of a gateway of 0.2.0 refuses its header.
    const admitted = await this.negotiate(parameters).catch((error: unknown) => {
      const admission = this.#admitted?.admission;
      if (!admission || !(error instanceof StatusError && error.status === 401)) throw error;
      return this.negotiate(parameters, { [ADMISSION_HEADER]: admission });
    });
    this.#admitted = admitted;
    await this.establish(admitted, signal);
    await this.#updateSenders(admitted);
    this.#established = admitted;
    return admitted;
  }

  /** An update fails on a connection that has closed, whose replacement gets the stream's tracks anyway. */
  async #updateSenders(connection = this.connection): Promise<void> {
    if (connection) await this.#tracks.updateSenders(connection.peer).catch(() => {});
  }
}
