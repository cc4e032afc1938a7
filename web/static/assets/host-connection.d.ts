/**
 * A host's session. Chromium encodes one to three renditions for a sender, and WHIP allows one video section. So the
 * gateway sees all senders of one track as one section, and the relay identifies renditions by their RIDs alone.
 */
import { SignaledConnection } from "./signaled-connection.js";
export declare class HostConnection extends SignaledConnection {
    #private;
    /** Keepalives show only that the path from the origin works. A browser that counts no packets takes them for feedback. */
    protected measureMissingFeedback(reports: any[]): number;
    /** An answer activates every encoding, so this deactivates those that were inactive before it. */
    connect(): Promise<void>;
    /** Moves the RIDs of the further video sections, which are the last sections, to the first. */
    protected convertOffer(offer: string): string;
    /** Answers each video section of `offer` with that of `answer`. */
    protected convertAnswer(answer: string, offer: string): string;
}
