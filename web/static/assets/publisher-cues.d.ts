/** Gets a show's cues for its publisher, which receives no media, by long polling. */
import { type Connection } from "./connection.js";
import { type Cue } from "./cues.js";
import type { RelayClock } from "./relay-clock.js";
export declare class PublisherCues {
    #private;
    private readonly clock;
    private readonly onCue;
    constructor(clock: RelayClock, onCue: (cue: Cue) => void);
    /** Polls the session of `connection` until that closes. */
    pollSession(connection: Connection): Promise<void>;
}
