/** Gets a show's cues and participants for its publisher, whose session carries no media to it, by long polling. */
import { type Connection } from "./connection.js";
import { type Cue } from "./cues.js";
import type { Guest } from "./guest-group.js";
import type { RelayClock } from "./relay-clock.js";
export declare class PublisherCues {
    #private;
    private readonly clock;
    private readonly onCue;
    private readonly onGuests;
    constructor(clock: RelayClock, onCue: ((cue: Cue) => void) | undefined, onGuests: (guests: Guest[], parent?: string) => void);
    /** Polls the session of `connection` until that closes. */
    pollSession(connection: Connection): Promise<void>;
}
