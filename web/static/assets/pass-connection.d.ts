/** A viewer's session that starts without an HTTP exchange. */
import { Connection } from "./connection.js";
import type { Gateway, GatewayList } from "./gateways.js";
import { type BrowserProfile, type StartMode } from "./pass-offer.js";
import type { Pass, Relay } from "./pass-store.js";
export interface PassJoin {
    pass: Pass;
    relay: Relay;
    browser: BrowserProfile;
    start: StartMode;
    /** The time since the player's first session began. It is undefined for that session. */
    ageMs?: number;
    /** Returns the show's WHEP endpoint, below which the session can be deleted. */
    buildEndpoint: (gateway: Gateway) => URL;
    gateway: Gateway;
}
export declare class PassConnection extends Connection {
    #private;
    constructor(join: PassJoin, configuration: RTCConfiguration);
    connect(): Promise<void>;
    /** Sends the session's requests to a gateway of the pass's region, which the app's own pass does not name. */
    findGateway(gateways: GatewayList): Promise<void>;
    /** TCP comes later than UDP, because the session stays on the path of the first check that arrives. */
    addTcpCandidates(): Promise<void>;
    getIceTimeoutMs(): number;
    followNetworkChange(): Promise<void>;
}
