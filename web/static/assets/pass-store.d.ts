/** Holds a player's pass, and renews it. */
import type { Gateway, GatewayList } from "./gateways.js";
/** A gateway's answer to `POST /v1/shows/{show}/passes`. */
export interface PassDocument {
    version: number;
    show: string;
    region: string;
    pass: string;
    secret: string;
    lifetime_s: number;
    fingerprint: string;
    relays: {
        id: string;
        addresses: string[];
    }[];
}
export interface Relay {
    /** 16 hexadecimal digits, as in a session's name. */
    id: string;
    addresses: string[];
}
export interface Pass {
    show: string;
    region: string;
    /** The gateway that has issued it. The app's own pass has none. */
    gateway?: Gateway;
    sealed: Uint8Array;
    secret: CryptoKey;
    fingerprint: string;
    relays: Relay[];
    /** On the clock of `Date.now`, which also runs while the device sleeps. */
    expiry: number;
}
export declare class PassStore {
    #private;
    private readonly show;
    private readonly gateways;
    /** Resolves to a function that asks one gateway for a pass. */
    private readonly prepareRequest;
    constructor(show: string, gateways: GatewayList, 
    /** Resolves to a function that asks one gateway for a pass. */
    prepareRequest: () => Promise<(gateway: Gateway) => Promise<Response>>);
    /** The pass, unless it has expired or names no relay. */
    get pass(): Pass | undefined;
    /** Rejects if `source` is not a pass for the show. */
    setPass(source: PassDocument | string): Promise<void>;
    /** Fetches a pass now, and then before each expiry. It resolves without one after status 404 or 503. */
    fetchPass(): Promise<void>;
    /** Fetches a pass after a random delay, from half of `maxDelayMs` up to it. */
    scheduleRenewal(maxDelayMs?: number): void;
    stopRenewal(): void;
    /** Drops the pass if its region is not that of the session's `gateway`, and so has failed or is full. */
    discardOtherPass(gateway: Gateway): void;
}
