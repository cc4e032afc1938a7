/** Derives the limits by which a relay chooses a player's rendition. */
import type { RenditionLimits } from "./connection.js";
export declare class RenditionLimiter {
    #private;
    private readonly video;
    private readonly followsSize;
    constructor(video: HTMLVideoElement, followsSize: boolean);
    setMaxBitrate(bitsPerSecond: number): void;
    /** Like `setMaxBitrate`, but the relay sends no video if no rendition fits. 0 is sound only. */
    setStrictBitrate(bitsPerSecond: number): void;
    setReservedBitrate(bitsPerSecond: number): void;
    /** Returns the same object until a limit changes. */
    measureLimits(): RenditionLimits;
}
