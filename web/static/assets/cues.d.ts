/** Reads the cues in a show's encoded video, and fires each when its frame is on screen. See internal/media/cue. */
/** A message that the app's backend has posted to the show. */
export interface Cue {
    id: string;
    data: unknown;
    /** How far the video is past the post. It is near 0 unless the player joined later or was offline. */
    ageMs: number;
    /** The age at which the cue expires. It is Infinity if the origin does not state it. */
    ttlMs: number;
    /** The RTP timestamp of the frame that carried the cue, as in `requestVideoFrameCallback`. */
    rtpTimestamp: number;
}
export declare class CueReader {
    #private;
    private readonly video;
    private readonly onCue;
    /** Resolves once the worker runs, or has failed. Video through a worker that does not run would stay black. */
    readonly initialization: Promise<void>;
    constructor(video: HTMLVideoElement, onCue: (cue: Cue) => void);
    /** Chromium bypasses a transform unless it is set in the task that creates the receiver. */
    attachPeer(peer: RTCPeerConnection): void;
    /** Call it when the element starts to play `peer`, which `attachPeer` has received before. */
    setPresentedPeer(peer: RTCPeerConnection): void;
    get hasPendingCues(): boolean;
    /** Resolves when the last pending cue fires, or after `timeoutMs`. */
    waitForPendingCues(timeoutMs: number): Promise<void>;
    /** Fires the cues whose frames will not be presented, before it returns. */
    fireRemainingCues(): void;
    stop(): void;
}
