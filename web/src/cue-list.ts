/** Shows a show's cues on the gateway's player page. An app draws its own from `onCue`. */

import type { Cue } from "./cues.js";
import { createElement } from "./dom.js";

/** More than the unexpired cues that a show can have. */
const MAX_CUE_COUNT = 250;
/** A cue that follows sooner is announced below the previous one. */
const MIN_ANNOUNCEMENT_MS = 4000;
const MAX_ANNOUNCEMENT_MS = 10_000;
/** Keeps the cues that a joiner gets at once from covering the video. */
const MAX_ANNOUNCEMENT_COUNT = 4;
/** The characters of several cues together. More would not fit over a phone's video. */
const MAX_ANNOUNCEMENT_LENGTH = 400;

function formatData(data: unknown): string {
  const formatValue = (value: unknown) => (typeof value === "string" ? value : JSON.stringify(value));
  if (typeof data !== "object" || Array.isArray(data)) return formatValue(data);
  return Object.entries(data ?? {}).map(([key, value]) => `${key}: ${formatValue(value)}`).join(", ");
}

export class CueList {
  /** The text of each cue that is announced now, oldest first. */
  readonly #announcements = new Map<string, string>();
  /** The latest cue, once a later one may replace it. */
  #replaceableId = "";
  /** The latest cue of each key. */
  readonly #keyedCues = new Map<string, { id: string; item: HTMLElement }>();

  /** `list` gets all cues, newest first, and `announcement` the newest for a few seconds. */
  constructor(
    private readonly list: HTMLElement,
    private readonly announcement: HTMLElement,
  ) {
    list.textContent = "";
  }

  addCue({ id, key, data, ageMs, ttlMs }: Cue): void {
    const text = formatData(data);
    const label = createElement("small", {}, `${id} · ${new Date(Date.now() - ageMs).toLocaleTimeString()}`);
    const item = createElement("li", {}, label, text);
    const replaced = key === undefined ? undefined : this.#keyedCues.get(key);
    if (replaced) {
      replaced.item.remove();
      this.#removeAnnouncement(replaced.id);
    }
    if (key !== undefined) this.#keyedCues.set(key, { id, item });
    this.list.prepend(item);
    this.list.children[MAX_CUE_COUNT]?.remove();
    this.#announceCue(id, text.replace(/\s+/g, " ").trim() || id); // Many short lines would not fit over the video.
    if (ttlMs === Infinity) return;
    setTimeout(() => {
      item.className = "expired";
      label.append(" · expired");
      this.#removeAnnouncement(id);
    }, ttlMs - ageMs);
  }

  #announceCue(id: string, text: string): void {
    this.#announcements.set(id, text);
    this.#removeAnnouncement(this.#replaceableId);
    setTimeout(() => {
      if ([...this.#announcements.keys()].pop() === id) this.#replaceableId = id;
      else this.#removeAnnouncement(id);
    }, MIN_ANNOUNCEMENT_MS);
    setTimeout(() => this.#removeAnnouncement(id), MAX_ANNOUNCEMENT_MS);
  }

  #removeAnnouncement(id: string): void {
    this.#announcements.delete(id);
    const texts = [...this.#announcements.values()].slice(-MAX_ANNOUNCEMENT_COUNT);
    while (texts.length > 1 && texts.join("").length > MAX_ANNOUNCEMENT_LENGTH) texts.shift();
    this.announcement.textContent = texts.join("\n");
  }
}
