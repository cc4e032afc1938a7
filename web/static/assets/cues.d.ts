/** Turns the origin's messages into the cues that an app gets. internal/media/cue/reader.go has the same rules. */
import type { CueMessage } from "./frame-reader.js";
import type { RelayClock } from "./relay-clock.js";
/** A message that the app's backend has posted to the show. */
export interface Cue {
    id: string;
    /** A later cue with the same key replaces this one. */
    key?: string;
    data: unknown;
    /** The time of the post, in Unix milliseconds on the clock of `getServerTime`. */
    postedAt: number;
    /** The time from the post until now, which includes the playout delay. */
    ageMs: number;
    /** The age at which the cue expires. It is Infinity if the origin does not state it. */
    ttlMs: number;
    /** The RTP timestamp of the video frame that carried the cue, as in `requestVideoFrameCallback`. */
    rtpTimestamp?: number;
}
export declare class CueFilter {
    #private;
    private readonly clock;
    constructor(clock: RelayClock);
    /**
     * Returns a function that builds the cue when it fires, unless the cue is known, has expired in a cache, or follows an
     * unknown one. `writeTime` is when the origin had the frame, and `arrivalTime` the `performance.now()` when the page had it.
     */
    admitMessage(message: CueMessage, writeTime: number, arrivalTime: number): (() => Cue) | undefined;
}
