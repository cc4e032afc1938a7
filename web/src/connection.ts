/** One session at a relay: an RTCPeerConnection and its HTTP resource. */

import { UnsupportedBrowserError, fetchWithTimeout, requireWebRtc } from "./compatibility.js";
import type { Gateway } from "./gateways.js";
import type { ClockReading } from "./relay-clock.js";

const REQUEST_TIMEOUT_MS = 5000;
const MOVE_DURATION_MS = 10_000;
/** A draining relay adds this CSRC, "MOVE" in ASCII, to its packets. */
const MOVE_CSRC = 0x4d4f5645;
/** The answer to a report has it. docs/whip-whep.md describes it. */
const BITRATES_HEADER = "Liverelay-Bitrates";

/** An HTTP response whose status is not 2xx. */
export class StatusError extends Error {
  constructor(
    readonly status: number,
    message: string,
    readonly retryAfterMs = 0,
  ) {
    super(`${message.trim()} (HTTP ${status})`);
  }
}

/** Reports whether a retry of the same request would fail again. */
export function isFinalError(error: unknown): boolean {
  if (error instanceof UnsupportedBrowserError) return true;
  return error instanceof StatusError && error.status < 500 && error.status !== 408 && error.status !== 429;
}

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Rejects with a StatusError unless the response's status is 2xx. */
export async function sendRequest(
  method: string,
  { url, token }: Resource,
  headers: Record<string, string> = {},
  body?: string,
  timeoutMs = REQUEST_TIMEOUT_MS,
): Promise<Response> {
  // `fetch` would reject such a header with the same TypeError as a network failure.
  if (/[^!-~]/.test(String(token).trim())) throw new StatusError(401, "the token has a character that no JWT has");
  const options = { method, body, headers: { ...headers, Authorization: `Bearer ${token}` }, keepalive: method === "DELETE" };
  const response = await fetchWithTimeout(url, options, timeoutMs);
  if (response.ok) return response;
  const retryAfterMs = 1000 * (Number(response.headers.get("Retry-After")) || 0);
  throw new StatusError(response.status, await response.text(), retryAfterMs);
}

/** Chromium decodes Opus as mono unless its own description has `stereo=1` (RFC 7587 6.1). */
export function enableStereo({ type, sdp = "" }: RTCSessionDescriptionInit): RTCSessionDescriptionInit {
  const payloadType = sdp.match(/^a=rtpmap:(\d+) opus\//im)?.[1];
  const monoFormat = new RegExp(`^a=fmtp:${payloadType} (?!(.*;)?stereo=).*`, "m");
  return { type, sdp: sdp.replace(monoFormat, "$&;stereo=1") };
}

/** A gateway's URL, and the bearer token that it requires. */
export interface Resource {
  url: URL;
  token: string;
}

/** What a player asks of its relay's choice of a rendition. 0 is no limit. */
export interface RenditionLimits {
  max_bitrate: number;
  display_size: number;
  /** The relay sends no video while even the lowest rendition exceeds this. */
  video_cutoff: number;
  /** The part of the link that other sessions need. */
  reserved_bitrate: number;
}

/** The bitrate of the whole link as a relay has measured it, and the `performance.now()` of that. */
export interface LinkEstimate {
  bitrate: number;
  time: number;
}

/** A player's totals for one session. docs/whip-whep.md describes the fields. */
export interface PlaybackReport {
  first_frame_ms: number;
  watch_ms: number;
  stall_ms: number;
  stall_count: number;
  age_ms?: number;
  delay_ms?: number;
  limits?: RenditionLimits;
}

export abstract class Connection {
  readonly peer: RTCPeerConnection;
  /** Set once the network has changed under a connection that cannot follow it. */
  isOnPreviousNetwork = false;
  /** From this time on, for MOVE_DURATION_MS, the client tries to replace the session while it plays. */
  moveTime = Infinity;
  /** The limits that the relay has got, or is about to get. */
  limits?: RenditionLimits;
  /** The counts at the latest `measureSilence`. */
  decodedFrameCount = 0;
  videoPacketCount = 0;
  sentFrameCount = 0;
  roundTripTimeMs = 0;
  /** Received bytes, with RTP headers. */
  readonly byteCounts = { audio: 0, video: 0 };
  /** From the answers to reports. The second is 0 while the show has no video. */
  linkEstimate?: LinkEstimate;
  lowestVideoBitrate?: number;
  /** The relay's latest sender report. */
  clockReading?: ClockReading;
  /** Returns the session's report, and a function to call once the relay has it. */
  prepareReport?: () => { report: PlaybackReport; confirm: () => void };
  /** Runs before `peer` closes. */
  beforeClose?: () => void;
  /** The session's resource, once it is known. */
  resource?: Resource;
  /** The gateway of `resource`. */
  gateway?: Gateway;
  /** Any gateway of this region serves the session's requests. */
  region?: string;
  /** Runs when one of those requests has got no answer. */
  onGatewayFailure?: () => void;
  /** True once a DELETE has got an answer from the relay, or from a gateway that no longer knows the relay. */
  isDeleted = false;
  #isClosed = false;
  #receivedBytes = 0;
  #lastInputTime = 0;

  constructor(configuration?: RTCConfiguration) {
    requireWebRtc();
    this.peer = new RTCPeerConnection({ bundlePolicy: "max-bundle", ...configuration });
  }

  /** Starts ICE and DTLS. Candidates are gathered now, on the current network. */
  abstract connect(): Promise<void>;
  /** Moves the session to the current network, or sets `isOnPreviousNetwork`. */
  abstract followNetworkChange(): Promise<void>;
  /** Returns how long the relay has to answer a check, after `timeoutCount` such timeouts in a row. */
  abstract getIceTimeoutMs(timeoutCount: number): number;

  /** The last segment of the session's URL, which also names its relay. */
  get name(): string {
    return this.resource?.url.pathname.split("/").pop() ?? "";
  }

  /** True until the relay answers a check, or the connection closes. */
  get isWaitingForIce(): boolean {
    return this.peer.iceConnectionState === "new" || this.peer.iceConnectionState === "checking";
  }

  /** True after the relay's DTLS close_notify. */
  get isClosedByRelay(): boolean {
    return this.peer.getReceivers()[0]?.transport?.state === "closed";
  }

  get isAskedToMove(): boolean {
    return this.isRelayDraining || (performance.now() >= this.moveTime && performance.now() < this.moveTime + MOVE_DURATION_MS);
  }

  /** True if the relay will close the session in a few seconds. */
  get isRelayDraining(): boolean {
    const sources = this.peer.getReceivers().flatMap((receiver) => receiver.getContributingSources());
    return sources.some(({ source }) => source === MOVE_CSRC);
  }

  /** Returns the time since a call last saw new input, or feedback to a publisher's media, in milliseconds. */
  async measureSilence(): Promise<number> {
    const sampleTime = performance.now();
    let receivedBytes = 0;
    let sentFrameCount = 0;
    const reports = [...(await this.peer.getStats()).values()];
    for (const report of reports) {
      if (report.type === "candidate-pair" && report.nominated) this.roundTripTimeMs = 1000 * (report.currentRoundTripTime ?? 0);
      if (report.type === "candidate-pair") receivedBytes += report.bytesReceived ?? 0;
      if (report.type === "inbound-rtp" && report.framesDecoded) this.decodedFrameCount = report.framesDecoded;
      if (report.type === "inbound-rtp" && report.kind === "video") this.videoPacketCount = report.packetsReceived;
      if (report.type === "inbound-rtp") this.byteCounts[report.kind as "audio" | "video"] = report.bytesReceived + (report.headerBytesReceived ?? 0);
      if (report.type === "outbound-rtp") sentFrameCount += report.framesEncoded ?? 0;
    }
    this.sentFrameCount = sentFrameCount;
    const current = reports.find(({ type }) => type === "peer-connection");
    const senderReport = reports.find(({ type }) => type === "remote-outbound-rtp");
    if (current && senderReport?.remoteTimestamp) {
      const arrivalTime = performance.now() - (current.timestamp - senderReport.timestamp);
      this.clockReading = { relayTime: senderReport.remoteTimestamp, arrivalTime, roundTripTimeMs: this.roundTripTimeMs };
    }
    // The sum falls when the browser prunes a pair.
    if (receivedBytes > this.#receivedBytes || this.#lastInputTime === 0) this.#lastInputTime = performance.now();
    this.#receivedBytes = receivedBytes;
    return Math.max(0, sampleTime - this.#lastInputTime, this.measureMissingFeedback(reports));
  }

  /** Returns how long the relay has acknowledged nothing that it was sent, less any time that a repair may take. */
  protected measureMissingFeedback(_reports: any[]): number {
    return 0;
  }

  /** Ends the session. Resolves to the relay's reason if it had ended the session for good. */
  async close(): Promise<StatusError | undefined> {
    if (this.#isClosed) return undefined;
    this.#isClosed = true;
    const deletion = this.sendReport("DELETE");
    this.beforeClose?.();
    this.peer.close();
    return deletion;
  }

  /**
   * Sends a request with the session's report, if it has one, and resolves to the error of a 410. It ignores other
   * failures, because the next report repeats the totals.
   */
  async sendReport(method: "POST" | "DELETE" = "POST"): Promise<StatusError | undefined> {
    if (!this.resource || (this.#isClosed && method === "POST")) return undefined;
    const { report, confirm } = this.prepareReport?.() ?? {};
    try {
      const headers = report && { "Content-Type": "application/json" };
      this.#readBitrates(await sendRequest(method, this.resource, headers, JSON.stringify(report)));
      confirm?.();
      this.isDeleted ||= method === "DELETE";
    } catch (error) {
      if (!(error instanceof StatusError)) return void this.onGatewayFailure?.();
      this.isDeleted ||= method === "DELETE" && isFinalError(error);
      if (error.status === 410) return error;
      // A relay also takes the report of a session that it has just closed.
      if (error.status === 404 && method === "DELETE") confirm?.();
    }
    return undefined;
  }

  #readBitrates(response: Response): void {
    const [, link, lowest] = response.headers.get(BITRATES_HEADER)?.match(/^link=(\d+), lowest=(\d+)/)?.map(Number) ?? [];
    if (link > 0) this.linkEstimate = { bitrate: link, time: performance.now() };
    this.lowestVideoBitrate = lowest;
  }
}
