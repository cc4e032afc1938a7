/** The latest overview of one region, and the rates between its last two. */
import { type NodeStatus, type Overview } from "./status-api.js";
import { type Sample } from "./status-history.js";
export declare class Region {
    #private;
    readonly name: string;
    overview?: Overview;
    /** The reason why the latest request failed. */
    error?: Error;
    /** Oldest first. */
    history: Sample[];
    constructor(name: string);
    /** The selected show if it still exists, and otherwise the one with the most viewers. */
    get show(): string;
    set show(name: string);
    /** Fetches the overview if that is due, and reports whether it did. */
    refreshOverview(isSelected: boolean): Promise<boolean>;
    /** Returns a counter's increase per second, summed over those `nodes` that have two samples, or NaN if none has. */
    getRate(nodes: NodeStatus[], counter: "join_count" | "resume_count"): number;
}
