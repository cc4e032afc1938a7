/** Lengthens a publisher's silence timeout while its reconnections do not help. See journal/phone-publisher.md. */

/** A reconnection has helped if its origin has answered without lateness for this long. */
const HELPFUL_DURATION_MS = 5000;
/** An answer is late after half of the shortest timeout. */
const LATE_ANSWER_MS = 500;

/** All times are readings of `performance.now`. */
export class SilenceBackoff {
  /** The sessions in a row that have ended in silence. */
  #silenceCount = 0;
  /** The start of the session, or the end of its latest late answer. */
  #timelyStartTime = -Infinity;
  /** When a silence was last seen to exceed LATE_ANSWER_MS. */
  #lateTime = -Infinity;

  recordSession(now: number, followsSilence: boolean): void {
    this.#silenceCount = followsSilence ? this.#silenceCount + 1 : 0;
    this.#timelyStartTime = now;
  }

  /** Takes each measurement of a silence, and returns the factor of its timeout. */
  recordSilence(now: number, silenceMs: number): number {
    const startTime = now - silenceMs;
    if (this.#lateTime <= startTime) this.#timelyStartTime = Math.max(this.#timelyStartTime, this.#lateTime);
    if (silenceMs > LATE_ANSWER_MS) this.#lateTime = now;
    if (startTime - this.#timelyStartTime >= HELPFUL_DURATION_MS) this.#silenceCount = 0;
    return 2 ** Math.max(this.#silenceCount - 1, 0);
  }
}
