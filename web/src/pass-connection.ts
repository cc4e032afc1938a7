/** A viewer's session that starts without an HTTP exchange. */

import { Connection, enableStereo } from "./connection.js";
import type { Gateway } from "./gateways.js";
import { type BrowserProfile, type StartMode, createCredentials, formatCandidates, formatOffer } from "./pass-offer.js";
import type { Pass, Relay } from "./pass-store.js";

/** Covers the wait for UDP, and then three round trips of 400 ms over TCP. The POST serves slower links. */
const ICE_TIMEOUT_MS = 1500;

export interface PassJoin {
  pass: Pass;
  relay: Relay;
  browser: BrowserProfile;
  start: StartMode;
  /** The time since the player's first session began. It is undefined for that session. */
  ageMs?: number;
  /** The show's WHEP endpoint at `gateway`, below which the session can be deleted. */
  endpoint: URL;
  gateway: Gateway;
}

export class PassConnection extends Connection {
  readonly #join: PassJoin;

  constructor(join: PassJoin, configuration: RTCConfiguration) {
    super({ ...configuration, certificates: [join.browser.certificate] });
    this.#join = join;
    this.gateway = join.gateway;
    this.region = join.pass.region;
  }

  override async connect(): Promise<void> {
    const { pass, relay, browser, start, ageMs, endpoint } = this.#join;
    const credentials = await createCredentials(pass, browser, start, ageMs, this.limits);
    this.resource = { url: new URL(`${endpoint}/${relay.id}-${credentials.sessionKey}`), token: credentials.password };
    const sdp = formatOffer(pass, browser, credentials, relay.addresses);
    await this.peer.setRemoteDescription({ type: "offer", sdp });
    await this.peer.setLocalDescription(enableStereo(await this.peer.createAnswer()));
  }

  /** False for the app's own pass, which names no gateway. */
  get hasIssuingGateway(): boolean {
    return this.#join.pass.gateway !== undefined;
  }

  /** TCP comes later than UDP, because the session stays on the path of the first check that arrives. */
  async addTcpCandidates(): Promise<void> {
    for (const candidate of formatCandidates(this.#join.relay.addresses, "tcp")) {
      await this.peer.addIceCandidate({ candidate, sdpMLineIndex: 0 });
    }
  }

  override getIceTimeoutMs(): number {
    return ICE_TIMEOUT_MS;
  }

  override async followNetworkChange(): Promise<void> {
    this.isOnPreviousNetwork = true;
  }
}
