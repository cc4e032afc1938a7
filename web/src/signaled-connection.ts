/** A session that starts with a WHIP or WHEP offer. */

import { requireCodecs } from "./compatibility.js";
import { Connection, type Resource, enableStereo, sendRequest } from "./connection.js";
import { type Gateway, type GatewayList, REGION_HEADER } from "./gateways.js";

/**
 * A relay must answer an ICE check within MIN_ICE_TIMEOUT_MS or ICE_ROUND_TRIPS, whichever is longer. The round
 * trips cover a TCP handshake, a check and one retransmission. Each timeout in a row doubles the next.
 */
const MIN_ICE_TIMEOUT_MS = 600;
const ICE_ROUND_TRIPS = 3;

/** Lets a host reconnect with a token that has expired since. docs/publishing-reference.md describes it. */
export const ADMISSION_HEADER = "Liverelay-Admission";

/** Keeps a host that reconnects from counting as a later host. docs/publishing-reference.md describes it. */
const RECONNECT_HEADER = "Liverelay-Reconnect";

export class SignaledConnection extends Connection {
  /** The latest value of ADMISSION_HEADER, which only a host gets. */
  admission: string | null = null;
  /** The value of RECONNECT_HEADER, which only a host gets. */
  reconnectValue: string | null = null;
  /** The duration of the POST, which is at least one round trip. */
  #signalingTimeMs = 0;
  #offer?: RTCSessionDescriptionInit;
  #answer = "";
  #isRestarting = false;

  /** Exchanges the offer for an answer. No packet goes to the relay until `connect`. A failed call may be repeated. */
  async negotiate(gateways: GatewayList, buildEndpoint: (gateway: Gateway) => Resource, extraHeaders: Record<string, string>): Promise<void> {
    this.#offer = enableStereo(await this.peer.createOffer());
    const headers = { ...extraHeaders, "Content-Type": "application/sdp" };
    const { sdp = "" } = this.#offer;
    requireCodecs(sdp);
    const postOffer = async (gateway: Gateway) => {
      const [startTime, endpoint] = [performance.now(), buildEndpoint(gateway)];
      const response = await sendRequest("POST", endpoint, headers, this.convertOffer(sdp));
      // Location lacks the path prefix of a reverse proxy that does not tell the gateway of it.
      const sessionName = response.headers.get("Location")?.split("/").pop();
      const resource = { url: new URL(`${new URL(response.url).pathname}/${sessionName}`, response.url), token: endpoint.token };
      return { gateway, startTime, response, resource, answer: await response.text() };
    };
    // A session that stays after a failure expires.
    const { gateway, startTime, response, resource, answer } = await gateways.send(postOffer, (late) => {
      sendRequest("DELETE", late.resource).catch(() => {});
    });
    this.admission = response.headers.get(ADMISSION_HEADER);
    this.reconnectValue = response.headers.get(RECONNECT_HEADER);
    [this.gateway, this.resource] = [gateway, resource];
    this.region = response.headers.get(REGION_HEADER) ?? undefined;
    this.#answer = this.convertAnswer(answer, sdp);
    this.#signalingTimeMs = performance.now() - startTime;
  }

  /** Returns the SDP that the gateway gets for the browser's `offer`. */
  protected convertOffer(offer: string): string {
    return offer;
  }

  /** Returns the SDP that the browser gets for the gateway's `answer`. */
  protected convertAnswer(answer: string, _offer: string): string {
    return answer;
  }

  /** `endpoint` is the WHIP endpoint at a gateway of any region. */
  async renewAdmission(endpoint: URL): Promise<void> {
    if (!this.resource || !this.admission) return;
    const resource = { ...this.resource, url: new URL(`${endpoint}/${this.name}`) };
    const response = await sendRequest("POST", resource, { [ADMISSION_HEADER]: this.admission });
    this.admission = response.headers.get(ADMISSION_HEADER) ?? this.admission;
  }

  override async connect(): Promise<void> {
    await Promise.all([
      this.peer.setLocalDescription(this.#offer),
      this.peer.setRemoteDescription({ type: "answer", sdp: this.#answer }),
    ]);
  }

  override getIceTimeoutMs(timeoutCount: number): number {
    return Math.max(MIN_ICE_TIMEOUT_MS, ICE_ROUND_TRIPS * this.#signalingTimeMs) * 2 ** timeoutCount;
  }

  /** Restarts ICE with a PATCH (RFC 9725 4.3.3). DTLS, SRTP and the decoder continue. */
  override async followNetworkChange(): Promise<void> {
    if (!this.resource || this.#isRestarting) return;
    this.#isRestarting = true;
    try {
      // The offer is applied only after the relay has accepted it, so a failure changes nothing.
      const offer = enableStereo(await this.peer.createOffer({ iceRestart: true }));
      const credentials = [/^a=ice-ufrag:.*/gm, /^a=ice-pwd:.*/gm];
      const lines = [/^m=.*/m, /^a=mid:.*/m, ...credentials].map((line) => `${offer.sdp?.match(line)?.[0]}\r\n`);
      const headers = { "Content-Type": "application/trickle-ice-sdpfrag", "If-Match": "*" };
      const reply = await (await sendRequest("PATCH", this.resource, headers, lines.join(""))).text();
      for (const line of credentials) this.#answer = this.#answer.replace(line, reply.match(line)?.[0] ?? "");
      this.#offer = offer;
      await this.connect();
    } finally {
      this.#isRestarting = false;
    }
  }
}
