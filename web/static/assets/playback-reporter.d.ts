/** Measures the first frame and the stalls, and reports them to the relay for its session records and metrics. */
import type { Connection } from "./connection.js";
export declare class PlaybackReporter {
    #private;
    recordFirstFrame(elapsedMs: number): void;
    /** Sends all further reports to the relay of `connection`. */
    attachConnection(connection: Connection): void;
    /** Runs after each poll of the connection's statistics, and at the same rate while there is no connection. */
    takeSample(): void;
}
