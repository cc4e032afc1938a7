/** Estimates the relays' clock, because the device's own may be wrong. */
/** One reading of a relay's clock, which took half of `roundTripTimeMs` or more to arrive. */
export interface ClockReading {
    /** Unix milliseconds. */
    relayTime: number;
    /** On the clock of `performance.now()`. */
    arrivalTime: number;
    roundTripTimeMs: number;
}
export declare class RelayClock {
    #private;
    /** Returns the relay's Unix time in milliseconds at `localTime`, if that is known. */
    getTime(localTime?: number): number | undefined;
    addReading(reading: ClockReading): void;
    /** Asks the gateway at `url` unless there is a recent reading. Safari reveals no sender report, and a publisher gets none. */
    refresh(url: URL): Promise<void>;
}
