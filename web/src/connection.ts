/** One WHIP or WHEP session: an RTCPeerConnection and its HTTP resource. */

const REQUEST_TIMEOUT_MS = 5000;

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

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

export class Connection {
  readonly peer = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
  /** The duration of the POST, which is at least one round trip. */
  signalingTimeMs = 0;
  #token = "";
  #name = "";
  #url?: URL;
  #offer?: RTCSessionDescriptionInit;
  #answer = "";
  #isRestarting = false;
  #receivedBytes = 0;
  #lastInputTime = 0;

  /** The last segment of the session's URL, which also names its relay. */
  get name(): string {
    return this.#name;
  }

  /** True after the relay's DTLS close_notify. */
  get isClosedByRelay(): boolean {
    return this.peer.getReceivers()[0]?.transport?.state === "closed";
  }

  /** Exchanges the offer for an answer. No packet goes to the relay until `connect`. */
  async negotiate(endpoint: URL, token: string): Promise<void> {
    this.#token = token;
    this.#offer = await this.#createOffer();
    const startTime = performance.now();
    const response = await this.#sendRequest("POST", endpoint, { "Content-Type": "application/sdp" }, this.#offer.sdp);
    this.#url = new URL(response.headers.get("Location") ?? "", response.url);
    this.#name = this.#url.pathname.split("/").pop() ?? "";
    this.#answer = await response.text();
    this.signalingTimeMs = performance.now() - startTime;
  }

  /** Starts ICE and DTLS. Candidates are gathered now, on the current network. */
  async connect(): Promise<void> {
    await Promise.all([this.peer.setLocalDescription(this.#offer), this.peer.setRemoteDescription({ type: "answer", sdp: this.#answer })]);
  }

  /** Restarts ICE with a PATCH (RFC 9725 4.3.3). DTLS, SRTP and the decoder continue. */
  async restartIce(): Promise<void> {
    if (!this.#url || this.#isRestarting) return;
    this.#isRestarting = true;
    try {
      // The offer is applied only after the relay has accepted it, so a failure changes nothing.
      const offer = await this.#createOffer({ iceRestart: true });
      const credentials = [/^a=ice-ufrag:.*/gm, /^a=ice-pwd:.*/gm];
      const fragment = [/^m=.*/m, /^a=mid:.*/m, ...credentials].map((line) => `${offer.sdp?.match(line)?.[0]}\r\n`).join("");
      const headers = { "Content-Type": "application/trickle-ice-sdpfrag", "If-Match": "*" };
      const reply = await (await this.#sendRequest("PATCH", this.#url, headers, fragment)).text();
      for (const line of credentials) this.#answer = this.#answer.replace(line, reply.match(line)?.[0] ?? "");
      this.#offer = offer;
      await this.connect();
    } finally {
      this.#isRestarting = false;
    }
  }

  /** Returns the time since a call last saw new input, in milliseconds. */
  async measureSilence(): Promise<number> {
    const sampleTime = performance.now();
    let receivedBytes = 0;
    for (const report of (await this.peer.getStats()).values()) {
      if (report.type === "candidate-pair") receivedBytes += report.bytesReceived ?? 0;
    }
    // The sum falls when the browser prunes a pair.
    if (receivedBytes > this.#receivedBytes || this.#lastInputTime === 0) this.#lastInputTime = performance.now();
    this.#receivedBytes = receivedBytes;
    return Math.max(0, sampleTime - this.#lastInputTime);
  }

  /** Ends the session. Resolves to the relay's reason if it had ended the session for good. */
  async close(): Promise<StatusError | undefined> {
    const url = this.#url;
    this.#url = undefined;
    const deletion = url && this.#sendRequest("DELETE", url, {});
    this.peer.close();
    const error = await deletion?.catch((error: unknown) => error);
    return error instanceof StatusError && error.status === 410 ? error : undefined;
  }

  /** Chromium decodes Opus as mono unless its own description has `stereo=1` (RFC 7587 6.1). */
  async #createOffer(options?: RTCOfferOptions): Promise<RTCSessionDescriptionInit> {
    const { sdp = "" } = await this.peer.createOffer(options);
    const payloadType = sdp.match(/^a=rtpmap:(\d+) opus\//im)?.[1];
    const monoFormat = new RegExp(`^a=fmtp:${payloadType} (?!(.*;)?stereo=).*`, "m");
    return { type: "offer", sdp: sdp.replace(monoFormat, "$&;stereo=1") };
  }

  async #sendRequest(method: string, url: URL, headers: Record<string, string>, body?: string): Promise<Response> {
    const response = await fetch(url, {
      method,
      body,
      headers: { ...headers, Authorization: `Bearer ${this.#token}` },
      keepalive: method === "DELETE",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.ok) return response;
    throw new StatusError(response.status, await response.text(), 1000 * (Number(response.headers.get("Retry-After")) || 0));
  }
}
