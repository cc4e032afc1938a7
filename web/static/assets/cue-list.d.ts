/** Shows a show's cues on the gateway's player page. An app draws its own from `onCue`. */
import type { Cue } from "./cues.js";
export declare class CueList {
    #private;
    private readonly list;
    private readonly announcement;
    /** `list` gets all cues, newest first, and `announcement` the newest for a few seconds. */
    constructor(list: HTMLElement, announcement: HTMLElement);
    addCue({ id, key, data, ageMs, ttlMs }: Cue): void;
}
