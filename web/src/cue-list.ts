/** Shows a show's cues on the gateway's player page. An app draws its own from `onCue`. */

import type { Cue } from "./cues.js";
import { createElement } from "./dom.js";

/** More than the unexpired cues that a show can have. */
const MAX_CUE_COUNT = 250;
const ANNOUNCEMENT_DURATION_MS = 10_000;

function formatData(data: unknown): string {
  const formatValue = (value: unknown) => (typeof value === "string" ? value : JSON.stringify(value));
  if (typeof data !== "object" || Array.isArray(data)) return formatValue(data);
  return Object.entries(data ?? {}).map(([key, value]) => `${key}: ${formatValue(value)}`).join(", ");
}

export class CueList {
  #timer?: number;

  /** `list` gets all cues, newest first, and `announcement` the newest for a few seconds. */
  constructor(
    private readonly list: HTMLElement,
    private readonly announcement: HTMLElement,
  ) {
    list.replaceChildren();
  }

  addCue({ id, data, ageMs }: Cue): void {
    const text = formatData(data);
    const postTime = new Date(Date.now() - ageMs).toLocaleTimeString();
    this.list.prepend(createElement("li", {}, createElement("small", {}, `${id} · ${postTime}`), text));
    this.list.children[MAX_CUE_COUNT]?.remove();
    this.announcement.textContent = text || id;
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.announcement.replaceChildren(), ANNOUNCEMENT_DURATION_MS);
  }
}
