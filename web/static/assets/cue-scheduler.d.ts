/** Fires each of a player's cues when its frame is on screen. */
import { type Cue } from "./cues.js";
import type { FrameMessages } from "./frame-reader.js";
import type { Presentation } from "./presentation.js";
import type { RelayClock } from "./relay-clock.js";
export declare class CueScheduler {
    #private;
    private readonly presentation;
    private readonly clock;
    private readonly onCue;
    constructor(presentation: Presentation, clock: RelayClock, onCue: (cue: Cue) => void);
    get hasPendingCues(): boolean;
    /** Resolves when the last pending cue fires, or after `timeoutMs`. */
    waitForPendingCues(timeoutMs: number): Promise<void>;
    handleFrame(frame: FrameMessages): void;
    /** Call it for each presented frame, and regularly. A busy page can get a frame's messages after its presentation. */
    update(): void;
    /** Fires the cues whose frames will not be presented, before it returns. */
    fireRemainingCues(): void;
    stop(): void;
}
