export declare class BitrateMeter {
    #private;
    /** In bits per second. It keeps its value while a new session's count starts from 0. */
    bitrate?: number;
    addSample(time: number, byteCount: number): void;
}
