/** Writes the offer of a relay for a join with a pass. internal/webrtc/signaling/pass_join.go is the other side. */

import { requireCodecs, requireWebRtc } from "./compatibility.js";
import type { RenditionLimits } from "./connection.js";
import type { Pass } from "./pass-store.js";

const UFRAG_VERSION = 1;
const NONCE_SIZE = 12;
/** A flag in the start mode: the nonce begins with the player's age and limits. */
const HAS_FIELDS = 0x80;
/** A flag in the start mode: the decoder may lack the High profile. */
const IS_BASELINE_ONLY = 0x40;
/** A flag in the start mode: the highest bitrate is also the video's cutoff. */
const HAS_CUTOFF = 0x20;
/** A certificate lasts 30 days, and RTCPeerConnection refuses an expired one. */
const MIN_CERTIFICATE_LIFETIME_MS = 60_000;
/** The most capable decoder comes first: High decodes Main and Constrained Baseline too. */
const PROFILE_PREFIXES = ["64", "f4", "4d", "42"];

export enum StartMode {
  CachedKeyframe = 0,
  /** For a viewer whose previous session still plays. */
  NextKeyframe = 1,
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

let browserProfile: Promise<BrowserProfile> | undefined;

/** The first call also loads the browser's WebRTC stack. All players of a page share the result. */
export function loadBrowserProfile(): Promise<BrowserProfile> {
  const renewIfExpiring = (profile: BrowserProfile) =>
    profile.certificate.expires - Date.now() < MIN_CERTIFICATE_LIFETIME_MS ? createBrowserProfile() : profile;
  browserProfile = browserProfile?.then(renewIfExpiring) ?? createBrowserProfile();
  return browserProfile;
}

async function createBrowserProfile(): Promise<BrowserProfile> {
  requireWebRtc();
  const algorithm: EcKeyGenParams = { name: "ECDSA", namedCurve: "P-256" };
  const certificate = await RTCPeerConnection.generateCertificate(algorithm);
  const peer = new RTCPeerConnection({ certificates: [certificate] });
  peer.addTransceiver("video", { direction: "recvonly" });
  const { sdp = "" } = await peer.createOffer().finally(() => peer.close());
  requireCodecs(sdp);
  const fingerprint = sdp.match(/^a=fingerprint:sha-256 (\S+)/m)?.[1];
  const profileLevelId = PROFILE_PREFIXES.map(
    (prefix) => sdp.match(new RegExp(`^(?=.*packetization-mode=1).*profile-level-id=(${prefix}\\w{4})`, "m"))?.[1],
  ).find(Boolean);
  if (!fingerprint || !profileLevelId) throw new Error("the browser offers no sha-256 fingerprint or no usable H.264 profile");
  const certificateDigest = fingerprint.split(":").map((byte) => parseInt(byte, 16));
  // Firefox offers only Baseline, but its decoders have High.
  const decodesHighProfile = /^(64|f4)/.test(profileLevelId) || /^o=mozilla\.\.\./m.test(sdp);
  return { certificate, certificateDigest, profileLevelId, decodesHighProfile };
}

function encodeText(text: string): Uint8Array<ArrayBuffer> {
  return new TextEncoder().encode(text);
}

function encodeBase64(bytes: Iterable<number>): string {
  return btoa(String.fromCharCode(...bytes)).replace(/=+$/, "");
}

/** Returns the relay's ICE credentials for one new session. */
export async function createCredentials(
  pass: Pass,
  browser: BrowserProfile,
  start: StartMode,
  ageMs = 0,
  limits?: RenditionLimits,
): Promise<PassCredentials> {
  const nonce = crypto.getRandomValues(new Uint8Array(NONCE_SIZE));
  const fields = new DataView(nonce.buffer);
  fields.setUint32(0, ageMs);
  fields.setUint16(4, (limits?.max_bitrate ?? 0) / 1000);
  fields.setUint16(6, limits?.display_size ?? 0);
  const flags = HAS_FIELDS | (browser.decodesHighProfile ? 0 : IS_BASELINE_ONLY) | (limits?.video_cutoff ? HAS_CUTOFF : 0);
  const header = [UFRAG_VERSION, start | flags, ...nonce, ...pass.sealed, ...browser.certificateDigest];
  const ufrag = encodeBase64([...header, ...encodeText(pass.show)]);
  const [tag, digest] = await Promise.all([
    crypto.subtle.sign("HMAC", pass.secret, encodeText(`liverelay ice-pwd ${ufrag}`)),
    crypto.subtle.digest("SHA-256", encodeText(ufrag)),
  ]);
  const keyBytes = new Uint8Array(digest, 0, digest.byteLength / 2);
  const sessionKey = Array.from(keyBytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  return { ufrag, password: encodeBase64(new Uint8Array(tag)), sessionKey };
}

/** Returns a candidate for each address, such as `192.0.2.1:3478` or `[2001:db8::1]:3478`. */
export function formatCandidates(addresses: string[], protocol: "udp" | "tcp"): string[] {
  return addresses.map((address, index) => {
    const typePreference = protocol === "udp" ? 126 : 90;
    const priority = (typePreference << 24) | ((65535 - index) << 8) | 255; // RFC 8445 5.1.2.1.
    const hostAndPort = address.replace(/^\[?(.*?)\]?:(\d+)$/, "$1 $2");
    const suffix = protocol === "udp" ? "" : " tcptype passive";
    return `candidate:${protocol}${index} 1 ${protocol} ${priority} ${hostAndPort} typ host${suffix}`;
  });
}

/** Returns an offer with the UDP candidates of `addresses`, in which the relay is the DTLS client. */
export function formatOffer(
  pass: Pass,
  browser: BrowserProfile,
  credentials: PassCredentials,
  addresses: string[],
): string {
  const formatSection = (kind: string, payloadTypes: string, ssrcs: number[]) => [
    `m=${kind} 9 UDP/TLS/RTP/SAVPF ${payloadTypes}`,
    "c=IN IP4 0.0.0.0",
    `a=mid:${kind}`,
    `a=ice-ufrag:${credentials.ufrag}`,
    `a=ice-pwd:${credentials.password}`,
    "a=ice-options:trickle",
    `a=fingerprint:${pass.fingerprint}`,
    "a=setup:active",
    "a=sendonly",
    "a=rtcp-mux",
    "a=extmap:3 http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01",
    `a=msid:liverelay ${kind}`,
    ...ssrcs.map((ssrc) => `a=ssrc:${ssrc} cname:liverelay`),
  ];
  return [
    "v=0",
    "o=- 1 1 IN IP4 127.0.0.1",
    "s=liverelay",
    "t=0 0",
    "a=group:BUNDLE video audio",
    "a=ice-lite",
    ...formatSection("video", "106 107", [1002, 1003]),
    "a=ssrc-group:FID 1002 1003",
    "a=extmap:5 http://www.webrtc.org/experiments/rtp-hdrext/playout-delay",
    "a=rtpmap:106 H264/90000",
    `a=fmtp:106 level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=${browser.profileLevelId}`,
    "a=rtcp-fb:106 nack",
    "a=rtcp-fb:106 nack pli",
    "a=rtcp-fb:106 transport-cc",
    "a=rtpmap:107 rtx/90000",
    "a=fmtp:107 apt=106",
    ...formatCandidates(addresses, "udp").map((candidate) => `a=${candidate}`),
    ...formatSection("audio", "111", [1001]),
    "a=rtpmap:111 opus/48000/2",
    "a=fmtp:111 minptime=10;useinbandfec=1;stereo=1;sprop-stereo=1",
    "a=rtcp-fb:111 transport-cc",
    "",
  ].join("\r\n");
}
