/**
 * Keeps a player from firing a cue that was deleted or replaced before its join. A connection starts at a cached keyframe,
 * and only the later frames say which of that frame's keyed cues remain. internal/media/cue/join_filter.go has the same rules.
 */
import type { CueFilter } from "./cues.js";
import type { CueMessage, FrameMessages } from "./frame-reader.js";
import type { RelayClock } from "./relay-clock.js";
export declare class JoinFilter {
    #private;
    private readonly clock;
    private readonly cues;
    private readonly arrivalTime;
    /** `arrivalTime` is the `performance.now()` of the connection's first frame. */
    constructor(clock: RelayClock, cues: CueFilter, arrivalTime: number);
    addFrame({ kind, messages, hasAllCues, writeTime }: FrameMessages): void;
    /** Returns the messages of a frame that may fire, or undefined until later frames have arrived. */
    selectMessages({ kind, messages, writeTime }: FrameMessages): CueMessage[] | undefined;
}
