/** Estimates the relays' clock, because the device's own may be wrong. */

import { fetchWithTimeout } from "./compatibility.js";

/** Long enough for some samples to have met no queue. */
const SAMPLE_LIFETIME_MS = 15_000;
const MAX_SKEW_CHANGE_MS = 1000;
/** A device's clock drifts by a few milliseconds in this time. */
const MAX_READING_AGE_MS = 60_000;
const REQUEST_TIMEOUT_MS = 5000;

/** Changes when the device's clock steps, and when `performance.now()` stands still in a suspension. */
const measureSkew = () => Date.now() - performance.now();

/** One reading of a relay's clock, which took half of `roundTripTimeMs` or more to arrive. */
export interface ClockReading {
  /** Unix milliseconds. */
  relayTime: number;
  /** On the clock of `performance.now()`. */
  arrivalTime: number;
  roundTripTimeMs: number;
}

export class RelayClock {
  #readings: ClockReading[] = [];
  #latestRelayTime = 0;
  #skewMs = measureSkew();
  #offsetMs?: number;
  #requestTime = -Infinity;

  /** Returns the relay's Unix time in milliseconds at `localTime`, if that is known. */
  getTime(localTime = performance.now()): number | undefined {
    this.#checkSkew();
    return this.#offsetMs === undefined ? undefined : localTime + this.#offsetMs;
  }

  addReading(reading: ClockReading): void {
    this.#checkSkew();
    const isRepeated = reading.relayTime === this.#latestRelayTime;
    if (isRepeated && this.#readings.length === 0) return; // It precedes a suspension.
    this.#latestRelayTime = reading.relayTime;
    const isRecent = ({ arrivalTime }: ClockReading) => reading.arrivalTime - arrivalTime < SAMPLE_LIFETIME_MS;
    const previous = isRepeated ? this.#readings.pop() : undefined;
    // Statistics reach a busy page late, which makes the same report seem to have arrived later.
    const arrivalTime = Math.min(reading.arrivalTime, previous?.arrivalTime ?? Infinity);
    this.#readings = [...this.#readings.filter(isRecent), { ...reading, arrivalTime }];
    const roundTripTimeMs = Math.min(...this.#readings.map((sample) => sample.roundTripTimeMs));
    this.#offsetMs = Math.max(...this.#readings.map((sample) => sample.relayTime - sample.arrivalTime)) + roundTripTimeMs / 2;
  }

  /** Asks the gateway at `url` unless there is a recent reading. Safari reveals no sender report, and a publisher gets none. */
  async refresh(url: URL): Promise<void> {
    this.#checkSkew();
    const readingTime = this.#readings[this.#readings.length - 1]?.arrivalTime ?? -Infinity;
    const retryDelayMs = this.#readings.length > 0 ? MAX_READING_AGE_MS : REQUEST_TIMEOUT_MS;
    if (performance.now() - readingTime < MAX_READING_AGE_MS || performance.now() - this.#requestTime < retryDelayMs) return;
    this.#requestTime = performance.now();
    // The first request may include a handshake.
    for (let count = 0; count < 2; count++) {
      const startTime = performance.now();
      const response = await fetchWithTimeout(url, {}, REQUEST_TIMEOUT_MS);
      const arrivalTime = performance.now();
      const { time_ms: relayTime } = await response.json();
      if (relayTime) this.addReading({ relayTime, arrivalTime, roundTripTimeMs: arrivalTime - startTime });
    }
  }

  #checkSkew(): void {
    if (Math.abs(measureSkew() - this.#skewMs) < MAX_SKEW_CHANGE_MS) return;
    this.#skewMs = measureSkew();
    this.#readings = [];
    this.#offsetMs = undefined;
  }
}
