/**
 * Divides one downlink between a show and its guests: all sound, then the host's picture, then the guests' pictures.
 * Bitrates are in bits per second. journal/browser-guests.md has the measurements.
 */
import type { LinkEstimate } from "./connection.js";
/** Describes one session. */
export interface LinkUsage {
    /** True from the first video packet on, and so before `videoBitrate` is known. */
    hasVideo: boolean;
    audioBitrate?: number;
    videoBitrate?: number;
    linkEstimate?: LinkEstimate;
    queueDelayMs?: number;
}
export interface GuestUsage extends LinkUsage {
    /** False if the app shows no picture of the guest. */
    needsVideo: boolean;
    /** The current limit, where 0 is sound only. */
    maxBitrate: number;
    lowestVideoBitrate?: number;
}
export interface Allocation {
    /** What the host's relay must leave for the guests' sound. */
    reservedBitrate: number;
    /** Each guest's limit, where 0 is sound only. */
    maxBitrates: number[];
    /** True if the relay should be asked for its estimate now. */
    needsEstimate: boolean;
}
export declare class LinkAllocator {
    #private;
    /** Earlier guests rank higher. A publisher has no `host`. */
    allocate(now: number, host: LinkUsage | undefined, guests: GuestUsage[]): Allocation;
}
