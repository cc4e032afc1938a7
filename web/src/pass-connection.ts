/** A viewer's session that starts without an HTTP exchange. */

import { Connection, enableStereo } from "./connection.js";
import type { Gateway, GatewayList } from "./gateways.js";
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
  /** Returns the show's WHEP endpoint, below which the session can be deleted. */
  buildEndpoint: (gateway: Gateway) => URL;
  gateway: Gateway;
}

export class PassConnection extends Connection {
  readonly #join: PassJoin;

  constructor(join: PassJoin, configuration: RTCConfiguration) {
    super({ ...configuration, certificates: [join.browser.certificate] });
    this.#join = join;
    this.gateway = join.gateway;
  }

  override async connect(): Promise<void> {
    const { pass, relay, browser, start, ageMs, buildEndpoint, gateway } = this.#join;
    const credentials = await createCredentials(pass, browser, start, ageMs, this.limits);
    this.resource = { url: new URL(`${buildEndpoint(gateway)}/${relay.id}-${credentials.sessionKey}`), token: credentials.password };
    const sdp = formatOffer(pass, browser, credentials, relay.addresses);
    await this.peer.setRemoteDescription({ type: "offer", sdp });
    await this.peer.setLocalDescription(enableStereo(await this.peer.createAnswer()));
  }

  /** Sends the session's requests to a gateway of the pass's region, which the app's own pass does not name. */
  async findGateway(gateways: GatewayList): Promise<void> {
    const { pass, buildEndpoint } = this.#join;
    this.gateway = pass.gateway ??= await gateways.findGateway(pass.region);
    this.resource!.url = new URL(`${buildEndpoint(this.gateway)}/${this.name}`);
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
