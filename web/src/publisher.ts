/** The embeddable WHIP publisher. docs/browsers.md describes its use. */

import { Client, type ClientOptions } from "./client.js";
import { callApp } from "./compatibility.js";
import type { Connection } from "./connection.js";
import type { Cue } from "./cues.js";
import type { Gateway } from "./gateways.js";
import { type Guest, GuestGroup } from "./guest-group.js";
import { HostConnection } from "./host-connection.js";
import { PublisherCues } from "./publisher-cues.js";
import { selectEncodings, splitEncodings, updateEncoders } from "./renditions.js";
import { ADMISSION_HEADER, type SignaledConnection } from "./signaled-connection.js";
import { SilenceBackoff } from "./silence-backoff.js";
import { SourceTracks, type TrackKind, type TrackState, listSenders } from "./source-tracks.js";

export type { State, Statistics } from "./client.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
export type { Cue } from "./cues.js";
export type { TrackKind, TrackState } from "./source-tracks.js";

/** Longer than a viewer's, because a new host session costs every viewer a keyframe. */
const SILENCE_TIMEOUT_MS = 2000;
/** Half of the timeout, which applies once a gateway has answered a probe, is at least this many round trips. */
const SILENCE_ROUND_TRIPS = 3;
const MAX_SILENCE_FACTOR = 8;

/** The start rendition's keyframe interval. The default renditions follow the track's size, which has no event, as often. */
const ENCODER_UPDATE_INTERVAL_MS = 500;
const DEFAULT_KEYFRAME_INTERVAL_MS = 1000;

/** An admission lasts an hour, so many renewals may fail. */
const RENEWAL_INTERVAL_MS = 60_000;

/** Another publisher of the same show. */
export interface Participant extends Guest {
  /** True for the publisher of the parent show, which has no `subject` here. */
  readonly isHost: boolean;
}

export interface PublisherOptions extends ClientOptions {
  /** At most one video and one audio track. The caller stops them. The publisher follows changes of its tracks. */
  stream: MediaStream;
  /** One to four video renditions. The default is up to three, which follow the track's size. */
  encodings?: RTCRtpEncodingParameters[];
  /** The time between the keyframes of the larger renditions, in steps of 500. The smallest has one at each step. Default: 1000. */
  keyframeIntervalMs?: number;
  /** Viewers get a standby feed only while the show has no other. */
  standby?: boolean;
  /** Runs when viewers stop getting a track, and when they get it again. */
  onTrackStateChange?: (kind: TrackKind, state: TrackState) => void;
  /** Receives each cue once, when the origin writes it into the show. Viewers fire it one playout delay later. */
  onCue?: (cue: Cue) => void;
  /** Receives the other participants, the host first, at each change. Their sound plays by itself. See `setParticipantVideo`. */
  onParticipantsChange?: (participants: readonly Participant[]) => void;
  /** Receives true after 2 s without a frame in a participant's element, and false when it has one again. */
  onParticipantVideoMissing?: (show: string, isMissing: boolean) => void;
  /** Runs if the browser refuses to play a participant without a tap. Any tap on the page starts it. */
  onPlaybackBlocked?: () => void;
}

export class Publisher extends Client<PublisherOptions> {
  readonly #tracks: SourceTracks;
  readonly #cues: PublisherCues;
  readonly #participants: GuestGroup<Participant>;
  #encoderTimer?: number;
  #renewalTimer?: number;
  /** The latest session that the gateway has admitted. */
  #admitted?: SignaledConnection;
  /** The latest session that has connected. */
  #established?: SignaledConnection;
  readonly #backoff = new SilenceBackoff();

  constructor(options: PublisherOptions) {
    super(options, "whip", SILENCE_TIMEOUT_MS);
    this.#tracks = new SourceTracks(options.stream, (kind, state) => callApp(options.onTrackStateChange, kind, state));
    this.#participants = new GuestGroup(this, this.stopSignal, {
      gateway: options.gateway,
      token: options.token,
      followsSize: true,
      onChange: options.onParticipantsChange,
      onVideoMissing: options.onParticipantVideoMissing,
      onPlaybackBlocked: options.onPlaybackBlocked,
    });
    this.#cues = new PublisherCues(this.clock, options.onCue, (guests, parent) => {
      const others = guests.filter(({ show }) => show !== options.show).map((guest) => ({ ...guest, isHost: false }));
      this.#participants.setList(parent ? [{ show: parent, isHost: true }, ...others] : others);
    });
  }

  /** The latest argument of `onParticipantsChange`. */
  get participants(): readonly Participant[] {
    return this.#participants.list;
  }

  /** Shows the picture of the participant `show` in `video`, or nowhere. Without an element, only the sound uses the link. */
  setParticipantVideo(show: string, video?: HTMLVideoElement | null): void {
    this.#participants.setVideo(show, video ?? undefined);
  }

  override notifyNetworkChange(): void {
    super.notifyNetworkChange();
    this.#participants.notifyNetworkChange();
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
    clearInterval(this.#encoderTimer);
    clearInterval(this.#renewalTimer);
    super.stop(error);
  }

  protected override adoptConnection(connection: Connection): void {
    this.#backoff.recordSession(performance.now(), this.connection !== undefined && this.state === "recovering");
    const renewAdmission = async (gateway: Gateway) => this.#admitted?.renewAdmission(this.buildShowUrl(gateway, "whip"));
    this.#renewalTimer ??= setInterval(() => this.gateways.send(renewAdmission).catch(() => {}), RENEWAL_INTERVAL_MS);
    void this.#cues.pollSession(connection);
    const { encodings, keyframeIntervalMs = DEFAULT_KEYFRAME_INTERVAL_MS } = this.options;
    const updatesPerGop = Math.max(1, Math.round(keyframeIntervalMs / ENCODER_UPDATE_INTERVAL_MS));
    let updateCount = 0;
    const updateEncoder = () => {
      const update = { followsTrackSize: !encodings, startsGop: ++updateCount % updatesPerGop === 0 };
      // An update fails on a connection that has closed, whose replacement gets new encodings anyway.
      updateEncoders(listSenders(connection.peer, "video"), update).catch(() => {});
    };
    clearInterval(this.#encoderTimer);
    this.#encoderTimer = setInterval(updateEncoder, ENCODER_UPDATE_INTERVAL_MS);
  }

  protected override getSilenceFactor(connection: Connection, silenceMs: number): number {
    const backoff = this.#backoff.recordSilence(performance.now(), silenceMs);
    const roundTripFactor = (SILENCE_ROUND_TRIPS * connection.roundTripTimeMs) / (SILENCE_TIMEOUT_MS / 2);
    return Math.min(Math.max(backoff, roundTripFactor), MAX_SILENCE_FACTOR);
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
    this.#participants.update();
    const frameCount = this.state === "connected" ? this.connection?.sentFrameCount : undefined;
    void this.#updateSenders().then(() => this.state !== "stopped" && this.#tracks.updateStates(frameCount));
  }

  protected override async openConnection(signal: AbortSignal): Promise<Connection> {
    const parameters: Record<string, string> = {};
    if (this.options.standby) parameters.standby = "true";
    if (this.#established?.reconnectValue) parameters.reconnect = this.#established.reconnectValue;
    const admission = this.#admitted?.admission;
    const admitted = await this.negotiate(parameters, admission ? { [ADMISSION_HEADER]: admission } : {});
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
