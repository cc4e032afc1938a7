/** Keeps a publisher's senders on the app's current tracks, and notices a track that no longer delivers. */
export type TrackKind = "audio" | "video";
/** A `stalled` track is muted by the system, or delivers no frames. An `ended` one is stopped or removed. */
export type TrackState = "sending" | "stalled" | "ended";
/** A sender's own track is null while the stream has none of its kind. */
export declare function listSenders(peer: RTCPeerConnection, kind: TrackKind): RTCRtpSender[];
export declare class SourceTracks {
    #private;
    private readonly stream;
    private readonly onStateChange;
    constructor(stream: MediaStream, onStateChange: (kind: TrackKind, state: TrackState) => void);
    /** Returns the stream's track of `kind`, and prefers one that has not ended. */
    getTrack(kind: TrackKind): MediaStreamTrack | undefined;
    /** Makes `track` the stream's only track of its kind. */
    setTrack(track: MediaStreamTrack): void;
    /** Reports whether `peer` has a sender for each kind of track that the stream has now. */
    canSend(peer: RTCPeerConnection): boolean;
    /** Call it for each new sender. */
    recordSender(sender: RTCRtpSender): void;
    /** Gives the senders of `peer` the stream's tracks. It rejects if `peer` has closed. */
    updateSenders(peer: RTCPeerConnection): Promise<unknown>;
    /** `frameCount` is the session's count of sent video frames. It is undefined while there is no working session. */
    updateStates(frameCount?: number): void;
}
