/** A session that starts with a WHIP or WHEP offer. */
import { Connection, type Resource } from "./connection.js";
import { type Gateway, type GatewayList } from "./gateways.js";
/** Lets a host reconnect with a token that has expired since. docs/publishing-reference.md describes it. */
export declare const ADMISSION_HEADER = "Liverelay-Admission";
export declare class SignaledConnection extends Connection {
    #private;
    /** The latest value of ADMISSION_HEADER, which only a host gets. */
    admission: string | null;
    /** The value of RECONNECT_HEADER, which only a host gets. */
    reconnectValue: string | null;
    /** Exchanges the offer for an answer. No packet goes to the relay until `connect`. A failed call may be repeated. */
    negotiate(gateways: GatewayList, buildEndpoint: (gateway: Gateway) => Resource, extraHeaders: Record<string, string>): Promise<void>;
    /** Returns the SDP that the gateway gets for the browser's `offer`. */
    protected convertOffer(offer: string): string;
    /** Returns the SDP that the browser gets for the gateway's `answer`. */
    protected convertAnswer(answer: string, _offer: string): string;
    /** `endpoint` is the WHIP endpoint at a gateway of any region. */
    renewAdmission(endpoint: URL): Promise<void>;
    connect(): Promise<void>;
    getIceTimeoutMs(timeoutCount: number): number;
    /** Restarts ICE with a PATCH (RFC 9725 4.3.3). DTLS, SRTP and the decoder continue. */
    followNetworkChange(): Promise<void>;
}
