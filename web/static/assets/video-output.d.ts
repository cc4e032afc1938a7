/** Plays a connection's tracks in a video element. */
export interface MediaCounts {
    audioPacketCount: number;
    videoPacketCount: number;
    decodedFrameCount: number;
}
export declare function countMedia(peer: RTCPeerConnection): Promise<MediaCounts>;
export declare class VideoOutput {
    #private;
    private readonly video;
    private readonly onPlaybackBlocked?;
    private readonly playsSound;
    constructor(video: HTMLVideoElement, onPlaybackBlocked?: (() => void) | undefined, playsSound?: boolean);
    /** Runs when a frame goes on screen as the poster, which `requestVideoFrameCallback` does not report. */
    onPosterFrame?: () => void;
    /** Call it before `peer` has a remote description. */
    preparePeer(peer: RTCPeerConnection): void;
    /** Does the slow part of an `attachPeer` that follows within MAX_POSTER_AGE_MS. */
    savePoster(): void;
    /** Replaces the element's source with the tracks of `peer`. */
    attachPeer(peer: RTCPeerConnection): void;
    /** Call it before `peer` closes, which would present a black frame. */
    detachPeer(peer: RTCPeerConnection): void;
    stop(): void;
}
