/** A viewer's session that starts without an HTTP exchange. */
import { Connection } from "./connection.js";
import type { Gateway } from "./gateways.js";
import { type BrowserProfile, type StartMode } from "./pass-offer.js";
import type { Pass, Relay } from "./pass-store.js";
export interface PassJoin {
    pass: Pass;
    relay: Relay;
    browser: BrowserProfile;
    start: StartMode;
    /** The time since the player's first session began. It is undefined for that session. */
    ageMs?: number;
    /** The show's WHEP endpoint at `gateway`, below which the session can be deleted. */
    endpoint: URL;
    gateway: Gateway;
}
export declare class PassConnection extends Connection {
    #private;
    constructor(join: PassJoin, configuration: RTCConfiguration);
    connect(): Promise<void>;
    /** False for the app's own pass, which names no gateway. */
    get hasIssuingGateway(): boolean;
    /** TCP comes later than UDP, because the session stays on the path of the first check that arrives. */
    addTcpCandidates(): Promise<void>;
    getIceTimeoutMs(): number;
    followNetworkChange(): Promise<void>;
}
