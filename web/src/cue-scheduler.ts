/** Fires each of a player's cues when its frame is on screen. */

import { callApp } from "./compatibility.js";
import { type Cue, CueFilter } from "./cues.js";
import type { FrameMessages } from "./frame-reader.js";
import type { Presentation } from "./presentation.js";
import type { RelayClock } from "./relay-clock.js";

/** A cue whose frame is not on screen yet. */
interface PendingCue {
  id: string;
  buildCue: () => Cue;
  /** By `peerIndex`, the RTP timestamp of the cue's first video frame. */
  timestamps: Map<number, number>;
}

/** A cue whose frame is lost, or never presented, fires after this time, which exceeds the playout delay. */
const PRESENTATION_TIMEOUT_MS = 3000;
/** The first cues wait this long for the relay's time. */
const CLOCK_TIMEOUT_MS = 2500;
/** The usual time from a frame's capture to the origin. The SDK assumes the same for a cue in the audio. */
const UPLINK_DELAY_MS = 50;

export class CueScheduler {
  readonly #filter: CueFilter;
  #isStopped = false;
  /** Oldest first. */
  #pendingCues: PendingCue[] = [];
  #onAllFired?: () => void;
  /** The frames that wait for the relay's time. */
  #heldFrames: { frame: FrameMessages; arrivalTime: number }[] = [];
  /** When the first of them arrived. Later frames do not wait again after the timeout. */
  #waitStartTime = Infinity;

  constructor(
    private readonly presentation: Presentation,
    private readonly clock: RelayClock,
    private readonly onCue: (cue: Cue) => void,
  ) {
    this.#filter = new CueFilter(clock);
  }

  get hasPendingCues(): boolean {
    return this.#pendingCues.length > 0;
  }

  /** Resolves when the last pending cue fires, or after `timeoutMs`. */
  waitForPendingCues(timeoutMs: number): Promise<void> {
    return new Promise((resolve) => {
      this.#onAllFired = resolve;
      setTimeout(resolve, timeoutMs);
    });
  }

  handleFrame(frame: FrameMessages): void {
    this.#heldFrames.push({ frame, arrivalTime: performance.now() });
    this.update();
  }

  /** Call it for each presented frame, and regularly. A busy page can get a frame's messages after its presentation. */
  update(): void {
    const hasClock = this.clock.getTime() !== undefined;
    this.#waitStartTime = hasClock ? Infinity : Math.min(this.#waitStartTime, this.#heldFrames[0]?.arrivalTime ?? Infinity);
    if (hasClock || performance.now() - this.#waitStartTime > CLOCK_TIMEOUT_MS) this.#releaseFrames();
    const { peerIndex, rtpTimestamp } = this.presentation.frame ?? {};
    if (peerIndex === undefined || rtpTimestamp === undefined) return;
    // The conversion to 32 bits handles the timestamp's wraparound.
    const isDue = ({ timestamps }: PendingCue) => timestamps.has(peerIndex) && ((rtpTimestamp - timestamps.get(peerIndex)!) | 0) >= 0;
    for (const pending of this.#pendingCues.filter(isDue)) this.#fireCuesThrough(pending, (fire) => queueMicrotask(fire));
  }

  /** Fires the cues whose frames will not be presented, before it returns. */
  fireRemainingCues(): void {
    this.#releaseFrames();
    this.#fireCuesThrough(this.#pendingCues[this.#pendingCues.length - 1]);
  }

  stop(): void {
    this.#isStopped = true;
  }

  #releaseFrames(): void {
    for (const { frame, arrivalTime } of this.#heldFrames.splice(0)) this.#scheduleCues(frame, arrivalTime);
  }

  #scheduleCues({ peerIndex, kind, rtpTimestamp, messages }: FrameMessages, arrivalTime: number): void {
    const writeTime = messages[0]?.time_ms ?? NaN;
    for (const message of messages) {
      const buildCue = this.#filter.admitMessage(message, writeTime, arrivalTime);
      if (buildCue) {
        const pending = { id: message.id, buildCue, timestamps: new Map() };
        this.#pendingCues.push(pending);
        const deadline = writeTime - UPLINK_DELAY_MS + this.presentation.targetDelayMs;
        const fireWithoutFrame = () => (kind === "audio" || !this.presentation.reportsFrames) && this.#fireCuesThrough(pending);
        setTimeout(fireWithoutFrame, deadline - (this.clock.getTime() ?? Infinity));
        setTimeout(() => this.#fireCuesThrough(pending), PRESENTATION_TIMEOUT_MS);
      }
      const timestamps = this.#pendingCues.find(({ id }) => id === message.id)?.timestamps;
      if (kind === "video" && timestamps && !timestamps.has(peerIndex)) timestamps.set(peerIndex, rtpTimestamp);
    }
  }

  /** Fires `last` and the cues before it, unless they have fired. `schedule` lets the app's own frame callbacks run first. */
  #fireCuesThrough(last: PendingCue, schedule = (fire: () => void) => fire()): void {
    for (const { buildCue, timestamps } of this.#pendingCues.splice(0, this.#pendingCues.indexOf(last) + 1)) {
      const rtpTimestamp = timestamps.get(this.presentation.frame?.peerIndex ?? -1) ?? [...timestamps.values()][0];
      schedule(() => this.#isStopped || callApp(this.onCue, { ...buildCue(), rtpTimestamp }));
    }
    if (this.#pendingCues.length === 0) this.#onAllFired?.();
  }
}
