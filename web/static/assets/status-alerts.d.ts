/** Says what is down, what that means for viewers, and what to do. */
import type { Overview } from "./status-api.js";
export declare const STORE_REPLICA_COUNT = 3;
export interface Alert {
    /** An outage stops viewers. A degraded region plays, but lacks a function. */
    severity: "outage" | "degraded" | "minor";
    title: string;
    text: string;
}
export declare const compareNames: (x: string, y: string) => number;
export declare const countVotes: ({ nodes }: Overview) => number;
export declare const hasQuorum: (overview: Overview) => boolean;
export declare const hasRegistry: ({ nodes }: Overview) => boolean;
export declare const listMissingNodes: ({ down, unreachable }: Overview) => string[];
/** Returns the alerts, the most severe first. */
export declare function listAlerts(overview: Overview): Alert[];
