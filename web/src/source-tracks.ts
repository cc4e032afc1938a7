/** Keeps a publisher's senders on the app's current tracks, and notices a track that no longer delivers. */

export type TrackKind = "audio" | "video";
/** A `stalled` track is muted by the system, or delivers no frames. An `ended` one is stopped or removed. */
export type TrackState = "sending" | "stalled" | "ended";

const KINDS: TrackKind[] = ["audio", "video"];
/** Players report the video as missing after the same time. */
const STALL_TIMEOUT_MS = 2000;

/** A sender's own track is null while the stream has none of its kind. */
export function listSenders(peer: RTCPeerConnection, kind: TrackKind): RTCRtpSender[] {
  return peer.getTransceivers().filter(({ receiver }) => receiver.track.kind === kind).map(({ sender }) => sender);
}

export class SourceTracks {
  /** The track that each sender had after the latest update. Another one comes from the app's own `replaceTrack`. */
  readonly #assignedTracks = new WeakMap<RTCRtpSender, MediaStreamTrack | null>();
  readonly #states = new Map<TrackKind, TrackState>();
  #frameCount = 0;
  #frameTime = 0;
  #latestUpdate: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly stream: MediaStream,
    private readonly onStateChange: (kind: TrackKind, state: TrackState) => void,
  ) {}

  /** Returns the stream's track of `kind`, and prefers one that has not ended. */
  getTrack(kind: TrackKind): MediaStreamTrack | undefined {
    const tracks = this.stream.getTracks().filter((track) => track.kind === kind);
    return tracks.find(({ readyState }) => readyState === "live") ?? tracks[0];
  }

  /** Makes `track` the stream's only track of its kind. */
  setTrack(track: MediaStreamTrack): void {
    this.stream.addTrack(track);
    for (const other of this.stream.getTracks()) if (other.kind === track.kind && other !== track) this.stream.removeTrack(other);
  }

  /** Reports whether `peer` has a sender for each kind of track that the stream has now. */
  canSend(peer: RTCPeerConnection): boolean {
    return KINDS.every((kind) => !this.getTrack(kind) || listSenders(peer, kind).length > 0);
  }

  /** Call it for each new sender. */
  recordSender(sender: RTCRtpSender): void {
    this.#assignedTracks.set(sender, sender.track);
  }

  /** Gives the senders of `peer` the stream's tracks. It rejects if `peer` has closed. */
  updateSenders(peer: RTCPeerConnection): Promise<unknown> {
    const update = async (kind: TrackKind) => {
      const senders = listSenders(peer, kind);
      const replaced = senders.find((sender) => sender.track !== this.#assignedTracks.get(sender));
      if (replaced?.track) this.setTrack(replaced.track);
      else if (replaced) return; // The app has paused this sender.
      const track = this.getTrack(kind) ?? null;
      for (const sender of senders) {
        if (sender.track !== track) await sender.replaceTrack(track);
        this.recordSender(sender);
      }
    };
    // During a replacement, a sender's track would look like the app's own choice.
    return (this.#latestUpdate = this.#latestUpdate.catch(() => {}).then(() => Promise.all(KINDS.map(update))));
  }

  /** `frameCount` is the session's count of sent video frames. It is undefined while there is no working session. */
  updateStates(frameCount?: number): void {
    const expectsFrames = frameCount !== undefined && this.getTrack("video")?.readyState === "live";
    if (!expectsFrames || frameCount !== this.#frameCount) this.#frameTime = performance.now();
    const hasNewFrame = frameCount !== undefined && frameCount > this.#frameCount;
    this.#frameCount = frameCount ?? this.#frameCount;
    for (const kind of KINDS) {
      const track = this.getTrack(kind);
      const previous = this.#states.get(kind);
      if (!track && !previous) continue;
      const lacksFrames = previous === "stalled" ? !hasNewFrame : performance.now() - this.#frameTime > STALL_TIMEOUT_MS;
      const isStalled = kind === "video" ? lacksFrames : track?.muted;
      const state = track?.readyState !== "live" ? "ended" : isStalled ? "stalled" : "sending";
      this.#states.set(kind, state);
      if (state !== (previous ?? "sending")) this.onStateChange(kind, state);
    }
  }
}
