/** Gets a show's cues and participants for its publisher, whose session carries no media to it, by long polling. */

import { callApp } from "./compatibility.js";
import { type Connection, StatusError, sendRequest, sleep } from "./connection.js";
import { type Cue, CueFilter } from "./cues.js";
import type { CueMessage } from "./frame-reader.js";
import type { Guest } from "./guest-group.js";
import type { RelayClock } from "./relay-clock.js";

/** A relay answers within 10 s. */
const POLL_TIMEOUT_MS = 15_000;
const RETRY_DELAY_MS = 1000;

interface CueList {
  next: number;
  time_ms: number;
  cues: CueMessage[];
  /** Only a guest has it. */
  parent?: string;
  /** Those of the show or of its parent. */
  guests?: Guest[];
}

export class PublisherCues {
  readonly #filter: CueFilter;

  constructor(
    private readonly clock: RelayClock,
    private readonly onCue: ((cue: Cue) => void) | undefined,
    private readonly onGuests: (guests: Guest[], parent?: string) => void,
  ) {
    this.#filter = new CueFilter(clock);
  }

  /** Polls the session of `connection` until that closes. */
  async pollSession(connection: Connection): Promise<void> {
    const isOpen = () => connection.peer.signalingState !== "closed";
    for (let nextIndex = 0; isOpen(); ) {
      try {
        const { url, token } = connection.resource!;
        const resource = { url: new URL(`${url}/cues?after=${nextIndex}`), token };
        const list: CueList = await (await sendRequest("GET", resource, {}, undefined, POLL_TIMEOUT_MS)).json();
        const arrivalTime = performance.now();
        nextIndex = list.next;
        this.clock.addReading({ relayTime: list.time_ms, arrivalTime, roundTripTimeMs: connection.roundTripTimeMs });
        if (isOpen()) this.onGuests(list.guests ?? [], list.parent);
        for (const message of isOpen() ? list.cues : []) {
          // The list is in order, and may start after a cue that a message names.
          const buildCue = this.#filter.admitMessage({ ...message, after: undefined }, message.time_ms!, arrivalTime);
          if (buildCue) callApp(this.onCue, buildCue());
        }
      } catch (error) {
        if (!(error instanceof StatusError)) connection.onGatewayFailure?.();
        await sleep(RETRY_DELAY_MS * (0.5 + Math.random())); // The publisher reports a lasting failure as that of its session.
      }
    }
  }
}
