/** First-frame, stall and delay figures between two overviews, and their charts. */
import type { Playback } from "./status-api.js";
export declare const HISTORY_MS: number;
/** What a region's viewers reported between two overviews. */
export interface Sample extends Playback {
    time: number;
}
/** Returns the sum of each `playback` times its `sign`. */
export declare function sumPlayback(terms: [playback: Playback, sign: number][]): Playback;
export declare function renderHistory(samples: Sample[]): void;
