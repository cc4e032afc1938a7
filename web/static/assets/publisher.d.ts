/** The embeddable WHIP publisher. docs/browsers.md describes its use. */
import { Client, type ClientOptions } from "./client.js";
import type { Connection } from "./connection.js";
import type { Cue } from "./cues.js";
import { type Guest } from "./guest-group.js";
import { type SignaledConnection } from "./signaled-connection.js";
import { type TrackKind, type TrackState } from "./source-tracks.js";
export type { State, Statistics } from "./client.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
export type { Cue } from "./cues.js";
export type { TrackKind, TrackState } from "./source-tracks.js";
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
export declare class Publisher extends Client<PublisherOptions> {
    #private;
    constructor(options: PublisherOptions);
    /** The latest argument of `onParticipantsChange`. */
    get participants(): readonly Participant[];
    /** Shows the picture of the participant `show` in `video`, or nowhere. Without an element, only the sound uses the link. */
    setParticipantVideo(show: string, video?: HTMLVideoElement | null): void;
    notifyNetworkChange(): void;
    /**
     * Sends `track` instead of the stream's track of the same kind, also after a reconnection, and puts it into the
     * stream. The caller stops the previous track.
     */
    replaceTrack(track: MediaStreamTrack): Promise<void>;
    stop(error?: Error): void;
    protected adoptConnection(connection: Connection): void;
    protected getSilenceFactor(connection: Connection, silenceMs: number): number;
    protected createConnection(): SignaledConnection;
    protected addTransceivers(peer: RTCPeerConnection): void;
    protected hasAllTransceivers(peer: RTCPeerConnection): boolean;
    protected handlePoll(): void;
    protected openConnection(signal: AbortSignal): Promise<Connection>;
}
