/** Measures the first frame and the stalls, and reports them to the relay for its session records and metrics. */

import type { Connection, PlaybackReport, RenditionLimits } from "./connection.js";

/** Each interval is random in this range, which spreads the reports of a crowd. */
const MIN_REPORT_INTERVAL_MS = 8000;
const MAX_REPORT_INTERVAL_MS = 10_000;
/** A later session states the player's age at once, and repeats that quickly before it counts toward the session limit. */
const AGE_RETRY_INTERVAL_MS = 1000;
const AGE_REPORT_TIMEOUT_MS = 5000;
const LIMITS_INTERVAL_MS = 500;
const MAX_AGE_MS = 2 ** 32 - 1;
/** A picture stalls once it has stood for MIN_STALL_MS, and for STALL_FRAME_COUNT of the show's frame intervals. */
const MIN_STALL_MS = 200;
const STALL_FRAME_COUNT = 2;
/** The frame interval is the median of this many gaps between pictures. */
const GAP_COUNT = 15;
/** A longer frame interval is a series of stalls. */
const MAX_FRAME_INTERVAL_MS = 1000;
/** A longer time between samples means that the page was suspended. Timers of a hidden page fire once a second. */
const MIN_SUSPENSION_MS = 3000;

type Totals = Omit<PlaybackReport, "first_frame_ms" | "age_ms" | "delay_ms" | "limits">;

export class PlaybackReporter {
  readonly #totals: Totals = { watch_ms: 0, stall_ms: 0, stall_count: 0 };
  /** The part of the totals that a relay has confirmed. The next connection reports the rest. */
  #confirmedTotals = { ...this.#totals };
  /** 0 before the first frame, and once a relay has confirmed it. */
  #firstFrameMs = 0;
  #hasWaitedForHost = false;
  #connection?: Connection;
  #reportTime = Infinity;
  #limitsTime = 0;
  /** The `Date.now()` of the attempt that gave the first session. That clock also runs while the device sleeps. */
  #firstJoinTime = 0;
  /** Until this time, the current relay has yet to confirm the player's age. */
  #ageDeadline = 0;
  #decodedFrameCount = 0;
  #sampleTime = 0;
  #videoPacketCount = 0;
  /** The age of the current picture. Undefined before the first one, and while the host sends no video. */
  #pictureAgeMs?: number;
  /** The time without video on a working connection. It counts once video returns, unless the host was the cause. */
  #unattributedMs = 0;
  #isStalled = false;
  #recentGapsMs: number[] = [];

  constructor(private readonly getDelayMs: () => number | undefined) {}

  /** The time since the first session began, once that has connected. */
  get ageMs(): number | undefined {
    return this.#connection && Math.min(Math.max(Date.now() - this.#firstJoinTime, 0), MAX_AGE_MS);
  }

  recordFirstFrame(elapsedMs: number): void {
    if (!this.#hasWaitedForHost) this.#firstFrameMs = Math.ceil(elapsedMs);
  }

  /** The time to a later first frame would measure the host's lateness, so it is not reported. */
  recordHostAbsence(): void {
    this.#hasWaitedForHost = true;
  }

  /** Omits the time from the last video packet to the next picture. */
  recordMissingVideo(): void {
    this.recordHostAbsence();
    this.#pictureAgeMs = undefined;
  }

  recordJoinAttempt(): void {
    if (!this.#connection) this.#firstJoinTime = Date.now();
  }

  /** Sends all further reports to the relay of `connection`. */
  attachConnection(connection: Connection): void {
    const isReconnection = this.#connection !== undefined;
    if (this.#connection) this.#connection.prepareReport = undefined;
    this.#connection = connection;
    this.#decodedFrameCount = 0;
    this.#scheduleReport();
    if (isReconnection) {
      this.#reportTime = performance.now();
      this.#ageDeadline = this.#reportTime + AGE_REPORT_TIMEOUT_MS;
    }
    const base = this.#confirmedTotals;
    connection.prepareReport = () => {
      const totals = { ...this.#totals };
      const report = {
        first_frame_ms: this.#firstFrameMs,
        watch_ms: Math.round(totals.watch_ms - base.watch_ms),
        stall_ms: Math.round(totals.stall_ms - base.stall_ms),
        stall_count: totals.stall_count - base.stall_count,
        age_ms: isReconnection ? this.ageMs : undefined,
        limits: connection.limits,
        delay_ms: this.#pictureAgeMs === undefined ? undefined : this.getDelayMs(),
      };
      const confirm = () => {
        if (connection !== this.#connection) return;
        this.#confirmedTotals = totals;
        if (this.#ageDeadline > 0) {
          this.#ageDeadline = 0;
          this.#scheduleReport();
        }
        if (report.first_frame_ms > 0) this.#firstFrameMs = 0;
      };
      return { report, confirm };
    };
  }

  requestReport(): void {
    this.#reportTime = performance.now();
  }

  /** Reports a change at once, but at most every LIMITS_INTERVAL_MS while the element is being resized. */
  updateLimits(measureLimits: () => RenditionLimits): void {
    const now = performance.now();
    if (!this.#connection || now < this.#limitsTime) return;
    this.#limitsTime = now + LIMITS_INTERVAL_MS;
    const limits = measureLimits();
    if (limits === this.#connection.limits) return;
    this.#connection.limits = limits;
    this.#reportTime = now;
  }

  /** Runs after each poll of the connection's statistics, and at the same rate while there is no connection. */
  takeSample(isConnected: boolean): void {
    const now = performance.now();
    const elapsedMs = now - this.#sampleTime < MIN_SUSPENSION_MS ? now - this.#sampleTime : 0;
    const decodedFrameCount = this.#connection?.decodedFrameCount ?? 0;
    const hasNewPicture = decodedFrameCount > this.#decodedFrameCount;
    this.#sampleTime = now;
    this.#decodedFrameCount = decodedFrameCount;
    const videoPacketCount = this.#connection?.videoPacketCount ?? 0;
    if (isConnected && !hasNewPicture && videoPacketCount === this.#videoPacketCount) {
      this.#unattributedMs += elapsedMs;
    } else {
      this.#advanceTime(this.#unattributedMs, false);
      this.#advanceTime(elapsedMs, hasNewPicture);
      this.#unattributedMs = 0;
    }
    this.#videoPacketCount = videoPacketCount;
    if (hasNewPicture) {
      this.#pictureAgeMs = 0;
      this.#isStalled = false;
    }
    if (now < this.#reportTime) return;
    this.#scheduleReport();
    void this.#connection?.sendReport();
  }

  #advanceTime(elapsedMs: number, hasNewPicture: boolean): void {
    if (this.#pictureAgeMs === undefined) return;
    this.#pictureAgeMs += elapsedMs;
    this.#totals.watch_ms += elapsedMs;
    if (this.#isStalled) {
      this.#totals.stall_ms += elapsedMs;
    } else if (!hasNewPicture && this.#pictureAgeMs >= this.#computeStallThresholdMs()) {
      this.#isStalled = true;
      this.#totals.stall_count++;
      this.#totals.stall_ms += this.#pictureAgeMs;
    }
    if (hasNewPicture) this.#recentGapsMs = [...this.#recentGapsMs, this.#pictureAgeMs].slice(-GAP_COUNT);
  }

  #computeStallThresholdMs(): number {
    const gapsMs = [...this.#recentGapsMs].sort((a, b) => a - b);
    const frameIntervalMs = Math.min(gapsMs[(gapsMs.length - 1) >> 1] ?? 0, MAX_FRAME_INTERVAL_MS);
    return Math.max(MIN_STALL_MS, STALL_FRAME_COUNT * frameIntervalMs);
  }

  #scheduleReport(): void {
    const now = performance.now();
    const jitterMs = Math.random() * (MAX_REPORT_INTERVAL_MS - MIN_REPORT_INTERVAL_MS);
    this.#reportTime = now + (now < this.#ageDeadline ? AGE_RETRY_INTERVAL_MS : MIN_REPORT_INTERVAL_MS + jitterMs);
  }
}
