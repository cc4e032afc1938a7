/** Writes the offer of a relay for a join with a pass. internal/webrtc/signaling/pass_join.go is the other side. */
import type { RenditionLimits } from "./connection.js";
import type { Pass } from "./pass-store.js";
export declare enum StartMode {
    CachedKeyframe = 0,
    /** For a viewer whose previous session still plays. */
    NextKeyframe = 1
}
/** What the offer must say about this browser. */
export interface BrowserProfile {
    certificate: RTCCertificate;
    certificateDigest: number[];
    profileLevelId: string;
    decodesHighProfile: boolean;
}
export interface PassCredentials {
    ufrag: string;
    password: string;
    /** Names the session at its relay. */
    sessionKey: string;
}
/** The first call also loads the browser's WebRTC stack. All players of a page share the result. */
export declare function loadBrowserProfile(): Promise<BrowserProfile>;
/** Returns the relay's ICE credentials for one new session. */
export declare function createCredentials(pass: Pass, browser: BrowserProfile, start: StartMode, ageMs?: number, limits?: RenditionLimits): Promise<PassCredentials>;
/** Returns a candidate for each address, such as `192.0.2.1:3478` or `[2001:db8::1]:3478`. */
export declare function formatCandidates(addresses: string[], protocol: "udp" | "tcp"): string[];
/** Returns an offer with the UDP candidates of `addresses`, in which the relay is the DTLS client. */
export declare function formatOffer(pass: Pass, browser: BrowserProfile, credentials: PassCredentials, addresses: string[]): string;
