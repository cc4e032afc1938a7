/** Derives the show's state from the arrival of media. It asks a gateway only while there is none. */
export type ShowState = "not_started" | "live" | "host_reconnecting" | "ended";
/** Reports whether `error` stops a player because an operator has ended the show. */
export declare function isShowEnd(error?: Error): boolean;
export interface ShowStateSource {
    /** Returns the connection while it works. */
    getPeer: () => RTCPeerConnection | undefined;
    fetchState: () => Promise<ShowState>;
    onChange: (state: ShowState) => void;
    onVideoMissing: (isMissing: boolean) => void;
}
export declare class ShowStateMonitor {
    #private;
    private readonly source;
    constructor(source: ShowStateSource);
    get isLive(): boolean;
    run(): Promise<void>;
    /** `error` is why the player stops. */
    stop(error?: Error): void;
}
