/** A session that starts with a WHIP or WHEP offer. */
import { Connection, type Resource } from "./connection.js";
export declare class SignaledConnection extends Connection {
    #private;
    /** Exchanges the offer for an answer. No packet goes to the relay until `connect`. A failed call may be repeated. */
    negotiate(endpoint: Resource): Promise<void>;
    connect(): Promise<void>;
    getIceTimeoutMs(timeoutCount: number): number;
    /** Restarts ICE with a PATCH (RFC 9725 4.3.3). DTLS, SRTP and the decoder continue. */
    followNetworkChange(): Promise<void>;
}
