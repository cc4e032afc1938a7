/** Turns the origin's messages into the cues that an app gets. internal/media/cue/reader.go has the same rules. */

import type { CueMessage } from "./frame-reader.js";
import type { RelayClock } from "./relay-clock.js";

/** A message that the app's backend has posted to the show. */
export interface Cue {
  id: string;
  /** A later cue with the same key replaces this one. */
  key?: string;
  data: unknown;
  /** The time of the post, in Unix milliseconds on the clock of `getServerTime`. */
  postedAt: number;
  /** The time from the post until now, which includes the playout delay. */
  ageMs: number;
  /** The age at which the cue expires. It is Infinity if the origin does not state it. */
  ttlMs: number;
  /** The RTP timestamp of the video frame that carried the cue, as in `requestVideoFrameCallback`. */
  rtpTimestamp?: number;
}

/** A frame that arrives within this time from the origin counts as live. */
const MAX_LIVE_DELAY_MS = 1000;

export class CueFilter {
  readonly #knownIds = new Set<string>();

  constructor(private readonly clock: RelayClock) {}

  /**
   * Returns a function that builds the cue when it fires, unless the cue is known, has expired in a cache, or follows an
   * unknown one. `writeTime` is when the origin had the frame, and `arrivalTime` the `performance.now()` when the page had it.
   */
  admitMessage(message: CueMessage, writeTime: number, arrivalTime: number): (() => Cue) | undefined {
    const { id, key, data, after, age_ms: originAgeMs, ttl_s: ttlSeconds = Infinity } = message;
    if (this.#knownIds.has(id) || (after && !this.#knownIds.has(after))) return undefined;
    this.#knownIds.add(id);
    const [postedAt, ttlMs] = [writeTime - originAgeMs, 1000 * ttlSeconds];
    const relayTime = this.clock.getTime(arrivalTime) ?? writeTime;
    if (relayTime - writeTime > MAX_LIVE_DELAY_MS && relayTime - postedAt >= ttlMs) return undefined;
    return () => {
      const now = this.clock.getTime() ?? relayTime + performance.now() - arrivalTime;
      return { id, key, data, postedAt, ageMs: Math.max(originAgeMs, Math.round(now - postedAt)), ttlMs };
    };
  }
}
