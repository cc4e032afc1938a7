/**
 * Keeps a player from firing a cue that was deleted or replaced before its join. A connection starts at a cached keyframe,
 * and only the later frames say which of that frame's keyed cues remain. internal/media/cue/join_filter.go has the same rules.
 */

import type { CueFilter } from "./cues.js";
import type { CueMessage, FrameMessages } from "./frame-reader.js";
import type { RelayClock } from "./relay-clock.js";

export class JoinFilter {
  /** Those of the video's latest list of cues. */
  #keyedIds: string[] = [];
  /** The latest write time that each kind of frame has stated. */
  readonly #writeTimes: Record<string, number> = { audio: 0, video: 0 };

  /** `arrivalTime` is the `performance.now()` of the connection's first frame. */
  constructor(
    private readonly clock: RelayClock,
    private readonly cues: CueFilter,
    private readonly arrivalTime: number,
  ) {}

  addFrame({ kind, messages, hasAllCues, writeTime }: FrameMessages): void {
    if (writeTime) this.#writeTimes[kind] = writeTime;
    if (hasAllCues) this.#keyedIds = messages.filter(({ key }) => key).map(({ id }) => id);
  }

  /** Returns the messages of a frame that may fire, or undefined until later frames have arrived. */
  selectMessages({ kind, messages, writeTime = Infinity }: FrameMessages): CueMessage[] | undefined {
    const isRemovable = ({ id, key }: CueMessage) => Boolean(key) && !this.cues.isKnown(id);
    // Without a clock, the frames have waited for longer than a backlog takes, so the latest one counts as live.
    const joinTime = this.clock.getTime(this.arrivalTime) ?? Math.max(this.#writeTimes.audio, this.#writeTimes.video);
    if (!messages.some(isRemovable) || writeTime >= joinTime) return messages;
    if ((this.#keyedIds.length === 0 && kind === "video") || this.#writeTimes.video >= joinTime) {
      return messages.filter((message) => !isRemovable(message) || this.#keyedIds.includes(message.id));
    }
    // While the show has no video, the audio repeats all its cues in order.
    return kind === "audio" || this.#writeTimes.audio >= joinTime ? [] : undefined;
  }
}
