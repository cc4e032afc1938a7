export declare class BitrateMeter {
    #private;
    /** Returns bits per second once that is known. It keeps its value while a new session's `byteCount` starts from 0. */
    addSample(time: number, byteCount: number): number | undefined;
}
