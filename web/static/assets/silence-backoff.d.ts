/** Lengthens a publisher's silence timeout while its reconnections do not help. See journal/phone-publisher.md. */
/** All times are readings of `performance.now`. */
export declare class SilenceBackoff {
    #private;
    recordSession(now: number, followsSilence: boolean): void;
    /** Takes each measurement of a silence, and returns the factor of its timeout. */
    recordSilence(now: number, silenceMs: number): number;
}
