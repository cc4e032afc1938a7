/** The embeddable WHIP publisher. docs/browsers.md describes its use. */
import { Client, type ClientOptions } from "./client.js";
import { type Connection } from "./connection.js";
import { type SignaledConnection } from "./signaled-connection.js";
export type { State, Statistics } from "./client.js";
export { StatusError } from "./connection.js";
export interface PublisherOptions extends ClientOptions {
    /** At most one video and one audio track. The caller stops them. */
    stream: MediaStream;
    /** One to four video renditions. The default is up to three, which follow the track's size. */
    encodings?: RTCRtpEncodingParameters[];
    /** Viewers get a standby feed only while the show has no other. */
    standby?: boolean;
}
export declare class Publisher extends Client<PublisherOptions> {
    #private;
    constructor(options: PublisherOptions);
    stop(error?: Error): void;
    protected adoptConnection({ peer }: Connection): void;
    protected createConnection(): SignaledConnection;
    protected addTransceivers(peer: RTCPeerConnection): void;
    protected hasCurrentTracks(peer: RTCPeerConnection): boolean;
    protected openConnection(signal: AbortSignal): Promise<Connection>;
}
