/** Measures the first frame and the stalls, and reports them to the relay for its session records and metrics. */
import type { Connection, RenditionLimits } from "./connection.js";
export declare class PlaybackReporter {
    #private;
    private readonly getDelayMs;
    constructor(getDelayMs: () => number | undefined);
    /** The time since the first session began, once that has connected. */
    get ageMs(): number | undefined;
    recordFirstFrame(elapsedMs: number): void;
    /** The time to a later first frame would measure the host's lateness, so it is not reported. */
    recordHostAbsence(): void;
    /** Omits the time from the last video packet to the next picture. */
    recordMissingVideo(): void;
    recordJoinAttempt(): void;
    /** Sends all further reports to the relay of `connection`. */
    attachConnection(connection: Connection): void;
    requestReport(): void;
    /** Reports a change at once, but at most every LIMITS_INTERVAL_MS while the element is being resized. */
    updateLimits(measureLimits: () => RenditionLimits): void;
    /** Runs after each poll of the connection's statistics, and at the same rate while there is no connection. */
    takeSample(isConnected: boolean): void;
}
