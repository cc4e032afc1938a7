/** Holds a player's pass, and renews it. */

import { StatusError, isFinalError } from "./connection.js";
import type { Gateway, GatewayList } from "./gateways.js";

/** A pass is renewed at half of its lifetime, and this often at least, so that its relays are current. */
const MAX_RENEWAL_DELAY_MS = 280_000;
/** Also the least time between renewals, because a pass cannot outlive its token. */
const RETRY_DELAY_MS = 20_000;

/** A gateway's answer to `POST /v1/shows/{show}/passes`. */
export interface PassDocument {
  version: number;
  show: string;
  region: string;
  pass: string;
  secret: string;
  lifetime_s: number;
  fingerprint: string;
  relays: { id: string; addresses: string[] }[];
}

export interface Relay {
  /** 16 hexadecimal digits, as in a session's name. */
  id: string;
  addresses: string[];
}

export interface Pass {
  show: string;
  region: string;
  /** The gateway that has issued it. The app's own pass has none. */
  gateway?: Gateway;
  sealed: Uint8Array;
  secret: CryptoKey;
  fingerprint: string;
  relays: Relay[];
  /** On the clock of `Date.now`, which also runs while the device sleeps. */
  expiry: number;
}

function decodeBase64(text: string): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

declare function BigInt(decimal: string): { toString(radix: number): string };

async function parsePass(source: PassDocument | string, show: string, gateway?: Gateway): Promise<Pass> {
  const document: PassDocument = typeof source === "string" ? JSON.parse(source) : source;
  if (document.version !== 1) throw new Error(`the pass has version ${document.version}, expected 1`);
  if (document.show !== show) throw new Error(`the pass is for the show ${document.show}, expected ${show}`);
  const algorithm = { name: "HMAC", hash: "SHA-256" };
  return {
    show,
    region: document.region,
    gateway,
    expiry: Date.now() + 1000 * document.lifetime_s,
    sealed: decodeBase64(document.pass),
    secret: await crypto.subtle.importKey("raw", decodeBase64(document.secret), algorithm, false, ["sign"]),
    fingerprint: document.fingerprint,
    relays: document.relays.map(({ id, addresses }) => ({ id: BigInt(id).toString(16).padStart(16, "0"), addresses })),
  };
}

export class PassStore {
  #pass?: Pass;
  #renewalTimer?: number;
  #isStopped = false;
  /** The backoff after status 503. It starts at twice the Retry-After, and is 0 after a success. */
  #unavailableDelayMs = 0;

  constructor(
    private readonly show: string,
    private readonly gateways: GatewayList,
    /** Resolves to a function that asks one gateway for a pass. */
    private readonly prepareRequest: () => Promise<(gateway: Gateway) => Promise<Response>>,
  ) {}

  /** The pass, unless it has expired or names no relay. */
  get pass(): Pass | undefined {
    const pass = this.#pass;
    return pass && Date.now() < pass.expiry && pass.relays.length > 0 ? pass : undefined;
  }

  /** Rejects if `source` is not a pass for the show. */
  async setPass(source: PassDocument | string): Promise<void> {
    this.#pass = await parsePass(source, this.show);
  }

  /** Fetches a pass now, and then before each expiry. It resolves without one after status 404 or 503. */
  async fetchPass(): Promise<void> {
    if (!isSecureContext) return; // The page has no Web Crypto API.
    try {
      this.#pass = await this.#requestPass();
      this.#unavailableDelayMs = 0;
      this.scheduleRenewal();
    } catch (error) {
      if (error instanceof StatusError && error.status === 503) {
        this.#unavailableDelayMs = Math.min(2 * Math.max(error.retryAfterMs, this.#unavailableDelayMs), RETRY_DELAY_MS);
        return this.scheduleRenewal(this.#unavailableDelayMs || RETRY_DELAY_MS);
      }
      if (!isFinalError(error)) this.scheduleRenewal(RETRY_DELAY_MS);
      const gatewayLacksPasses = error instanceof StatusError && error.status === 404;
      if (!gatewayLacksPasses) throw error;
    }
  }

  /** Fetches a pass after a random delay, from half of `maxDelayMs` up to it. */
  scheduleRenewal(maxDelayMs = this.#computeRenewalDelay()): void {
    clearTimeout(this.#renewalTimer);
    if (this.#isStopped) return;
    // After a failure the player connects with a POST, which reports the cause.
    this.#renewalTimer = setTimeout(() => this.fetchPass().catch(() => {}), (maxDelayMs * (1 + Math.random())) / 2);
  }

  stopRenewal(): void {
    this.#isStopped = true;
    clearTimeout(this.#renewalTimer);
  }

  /** Drops the pass if its region is not that of the session's `gateway`, and so has failed or is full. */
  discardOtherPass(gateway: Gateway): void {
    const pass = this.#pass;
    if (pass && pass.gateway !== gateway && gateway.region && pass.region !== gateway.region) this.#pass = undefined;
  }

  /** Resolves to a pass that names a relay, or to undefined if a region is full and no other has answered with one. */
  async #requestPass(): Promise<Pass | undefined> {
    const sendRequest = await this.prepareRequest();
    const fullRegion = new StatusError(503, "no relay of this region has room");
    const requestFrom = async (gateway: Gateway) => {
      const pass = await parsePass(await (await sendRequest(gateway)).text(), this.show, gateway);
      if (pass.relays.length === 0) throw fullRegion;
      return pass;
    };
    return this.gateways.send(requestFrom).catch((error: unknown) => (error === fullRegion ? undefined : Promise.reject(error)));
  }

  #computeRenewalDelay(): number {
    const remainingMs = (this.pass?.expiry ?? 0) - Date.now();
    return Math.min(Math.max(remainingMs / 2, RETRY_DELAY_MS), MAX_RENEWAL_DELAY_MS);
  }
}
