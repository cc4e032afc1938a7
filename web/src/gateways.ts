/** Sends a request to the best of the app's gateways that works. journal/gateway-failover.md has the reasons. */

import { fetchWithTimeout } from "./compatibility.js";
import { StatusError, isFinalError, sleep } from "./connection.js";

export const REGION_HEADER = "Liverelay-Region";
/** How long the preferred gateway has for a request before all are probed. */
const PROBE_DELAY_MS = 400;
/** Covers TCP, TLS and the request on a round trip of 1 s, and one retransmission. */
const PROBE_TIMEOUT_MS = 5000;
/** A request uses the probes that began this recently. */
const PROBE_LIFETIME_MS = 3000;
/**
 * A gateway is silent if it has not answered its probe this long after the first one did. That answer rules out the
 * device's own outage. After FAILURE_DELAY_MS, it counts as failed.
 */
const SILENCE_DELAY_MS = 200;
const FAILURE_DELAY_MS = 1000;
/** A gateway that answers its probe has this long, and the probe's duration, to find a relay. */
const ANSWER_TIMEOUT_MS = 750;
/** How long a gateway or a region is tried last. */
const FAILURE_LIFETIME_MS = 30_000;
const POLL_INTERVAL_MS = 20;
/** One round probes at most this many gateways, of which the first PREFERRED_PROBE_COUNT are the preferred ones. */
const MAX_PROBE_COUNT = 8;
const PREFERRED_PROBE_COUNT = 3;

export class Gateway {
  /** Known once it has answered a probe, which `GatewayList.startProbes` sends. */
  region?: string;

  constructor(readonly baseUrl: string) {}

  buildUrl(path: string): URL {
    return new URL(`${this.baseUrl}/v1/${path}`, location.href);
  }

  /** Sends no token, and so needs no CORS preflight. It rejects unless the gateway answers. */
  async sendProbe(): Promise<void> {
    const response = await fetchWithTimeout(this.buildUrl("time"), {}, PROBE_TIMEOUT_MS);
    await response.text();
    if (!response.ok) throw new Error(`the probe of ${this.baseUrl} has status ${response.status}, expected 200`);
    this.region = response.headers.get(REGION_HEADER) ?? undefined;
  }
}

type ProbeState = "pending" | "silent" | "failed" | "answered";

/** Draws the rest of a long list from ranges of growing size, so that the next region and distant ones are likely to be included. */
function selectGateways(gateways: Gateway[]): Gateway[] {
  if (gateways.length <= MAX_PROBE_COUNT) return gateways;
  const selected = gateways.slice(0, PREFERRED_PROBE_COUNT);
  for (let start = PREFERRED_PROBE_COUNT; selected.length < MAX_PROBE_COUNT; ) {
    const end = Math.max(Math.round(start * (gateways.length / start) ** (1 / (MAX_PROBE_COUNT - selected.length))), start + 1);
    selected.push(gateways[start + Math.floor(Math.random() * (end - start))]);
    start = end;
  }
  return selected;
}

/** One probe of each selected gateway, all at once. The others count as failed, but not as lost. */
class ProbeRound {
  readonly startTime = performance.now();
  readonly answerTimes = new Map<Gateway, number>();
  readonly #failures = new Set<Gateway>();
  readonly #selected: Gateway[];

  /** `gateways` is in the order of preference. */
  constructor(gateways: Gateway[]) {
    this.#selected = selectGateways(gateways);
    for (const gateway of this.#selected) {
      gateway.sendProbe().then(() => this.answerTimes.set(gateway, performance.now()), () => this.#failures.add(gateway));
    }
  }

  getState(gateway: Gateway): ProbeState {
    if (this.answerTimes.has(gateway)) return "answered";
    const delayMs = performance.now() - Math.min(...this.answerTimes.values());
    if (!this.hasProbed(gateway) || this.#failures.has(gateway) || delayMs >= FAILURE_DELAY_MS) return "failed";
    return delayMs >= SILENCE_DELAY_MS ? "silent" : "pending";
  }

  hasProbed(gateway: Gateway): boolean {
    return this.#selected.includes(gateway);
  }

  /** Reports whether `gateway` has not answered, although another has. */
  isLost(gateway: Gateway): boolean {
    return this.answerTimes.size > 0 && this.hasProbed(gateway) && ["silent", "failed"].includes(this.getState(gateway));
  }
}

interface Attempt {
  gateway: Gateway;
  startTime: number;
  state: "pending" | "refused" | "unreachable";
}

/** When each gateway, or each region by its name, has last failed. */
type FailureTimes = Map<Gateway | string, number>;

export class GatewayList {
  readonly #gateways: Gateway[];
  readonly #failureTimes: FailureTimes = new Map();
  #probes?: ProbeRound;

  constructor(urls: string | string[]) {
    const baseUrls = ([] as string[]).concat(urls).map((url) => url.replace(/\/+$/, ""));
    this.#gateways = Array.from(new Set(baseUrls), (url) => new Gateway(url));
    if (this.#gateways.length === 0) throw new TypeError("gateway is an empty list, expected at least one URL");
  }

  get preferred(): Gateway {
    return this.#sortGateways(this.#failureTimes)[0];
  }

  get hasProbeAnswer(): boolean {
    return Boolean(this.#getRecentProbes()?.answerTimes.size);
  }

  /** Lets the next request skip the dead gateways at once. */
  startProbes(): void {
    if (this.#gateways.length > 1) this.#probes = this.#getRecentProbes() ?? new ProbeRound(this.#sortGateways(this.#failureTimes));
  }

  /** Drops what the probes have found, because the fault is over or the network has changed. */
  discardProbes(): void {
    this.#probes = undefined;
  }

  /** Reports whether recent probes have reached another gateway, and not `gateway`. */
  isLost(gateway: Gateway): boolean {
    return this.#getRecentProbes()?.isLost(gateway) ?? false;
  }

  /** Tries the region of `gateway` last, because its relays do not work. */
  avoidRegion(gateway: Gateway): void {
    this.#failureTimes.set(gateway.region ?? gateway, performance.now());
  }

  /** Resolves to a gateway of `region` that answers, or to the only one. */
  findGateway(region: string): Promise<Gateway> {
    return this.send(async (gateway) => {
      if (this.#gateways.length === 1) return gateway;
      if ((gateway.region ?? region) === region) await gateway.sendProbe();
      if (gateway.region !== region) throw new StatusError(503, `the gateway is not in the region ${region}`);
      return gateway;
    });
  }

  /**
   * Calls `request` for the preferred gateway, and for the next whenever the one before has failed or is late. It settles
   * with the first success or final refusal, or when all have failed. `discard` gets each later success.
   */
  async send<Result>(request: (gateway: Gateway) => Promise<Result>, discard?: (result: Result) => void): Promise<Result> {
    if (this.#gateways.length === 1) return request(this.#gateways[0]);
    const attempts: Attempt[] = [];
    let outcome: Promise<Result> | undefined;
    let reportedError: unknown;
    let wake = () => {};
    let probes = this.#getRecentProbes();
    // These count only if another gateway succeeds, because the device's own outage fails them all.
    const failureTimes: FailureTimes = new Map(this.#failureTimes);
    const startAttempt = (gateway: Gateway) => {
      const attempt: Attempt = { gateway, startTime: performance.now(), state: "pending" };
      attempts.push(attempt);
      const response = request(gateway);
      const handleResult = (result: Result) => {
        if (outcome) return discard?.(result);
        outcome = response;
        for (const [key, time] of failureTimes) this.#failureTimes.set(key, Math.max(time, this.#failureTimes.get(key) ?? 0));
        for (const other of this.#gateways) if (probes?.isLost(other)) this.#failureTimes.set(other, performance.now());
        // The next request must not wait for the gateways that the sample has passed over.
        for (const other of order.slice(0, order.indexOf(gateway))) if (probes && !probes.hasProbed(other)) this.#failureTimes.set(other, performance.now());
        for (const key of [gateway, gateway.region ?? ""]) this.#failureTimes.delete(key);
      };
      const handleError = (error: unknown) => {
        attempt.state = error instanceof StatusError ? "refused" : "unreachable";
        if (attempt.state === "refused" || !reportedError) reportedError = error; // An answer says more than silence.
        const isWrongPath = error instanceof StatusError && error.status === 404;
        if (isFinalError(error) && !isWrongPath) outcome ??= response;
      };
      void response.then(handleResult, handleError).then(() => wake());
    };

    const order = this.#sortGateways(failureTimes);
    startAttempt(order.find((gateway) => !probes || (probes.hasProbed(gateway) && !probes.isLost(gateway))) ?? order[0]);
    for (;;) {
      await Promise.race([sleep(POLL_INTERVAL_MS), new Promise<void>((resolve) => (wake = resolve))]);
      if (outcome) return outcome;
      const latest = attempts[attempts.length - 1];
      if (!probes && latest.state === "pending" && performance.now() - latest.startTime < PROBE_DELAY_MS) continue;
      probes ??= this.#probes = this.#getRecentProbes() ?? new ProbeRound(order);
      if (!isOver(latest, probes)) continue;
      // A change of the device's network fails a request too, so the first gateway gets another once it has answered.
      const tried = attempts.filter(({ state }, index) => index > 0 || state !== "unreachable").map(({ gateway }) => gateway);
      for (const [index, gateway] of tried.entries()) {
        // The gateways of a region share their relays.
        failureTimes.set((probes.getState(gateway) === "answered" && gateway.region) || gateway, performance.now() + index);
      }
      const states = this.#sortGateways(failureTimes)
        .map((gateway) => ({ gateway, state: probes!.getState(gateway) }))
        .filter(({ gateway, state }) => state === "pending" || (state !== "failed" && !tried.includes(gateway)));
      const next = states.find(({ state }) => state !== "silent");
      if (next?.state === "answered") startAttempt(next.gateway);
      else if (states.length === 0 && attempts.every(({ state }) => state !== "pending")) throw reportedError;
    }
  }

  #getRecentProbes(): ProbeRound | undefined {
    return this.#probes && performance.now() - this.#probes.startTime < PROBE_LIFETIME_MS ? this.#probes : undefined;
  }

  /** Keeps the app's order, but puts the recent failures last, and the latest one at the end. */
  #sortGateways(failureTimes: FailureTimes): Gateway[] {
    const getFailureTime = (gateway: Gateway) => {
      const time = Math.max(failureTimes.get(gateway) ?? -Infinity, failureTimes.get(gateway.region ?? "") ?? -Infinity);
      return performance.now() - time < FAILURE_LIFETIME_MS ? time : 0;
    };
    return [...this.#gateways].sort((a, b) => getFailureTime(a) - getFailureTime(b));
  }
}

/** Reports whether `attempt` has failed, or is so late that another gateway should get the request too. */
function isOver({ gateway, startTime, state }: Attempt, probes: ProbeRound): boolean {
  if (state !== "pending" || probes.isLost(gateway)) return true;
  const answerTime = probes.answerTimes.get(gateway) ?? Infinity;
  // After an outage, the probe's duration says nothing about the link.
  const probeDurationMs = Math.min(answerTime - probes.startTime, FAILURE_DELAY_MS);
  return performance.now() > Math.max(startTime, answerTime) + ANSWER_TIMEOUT_MS + probeDurationMs;
}
