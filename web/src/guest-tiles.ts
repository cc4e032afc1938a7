/** Shows guests on the gateway's pages. An app draws its own from `onGuestsChange` or `onParticipantsChange`. */

import { createElement } from "./dom.js";
import type { Guest } from "./guest-group.js";

export class GuestTiles {
  readonly #tiles = new Map<string, HTMLElement>();

  constructor(
    private readonly list: HTMLElement,
    private readonly setVideo: (show: string, video: HTMLVideoElement) => void,
  ) {}

  /** It moves no tile, because that would pause its element. */
  setGuests(guests: readonly (Guest & { isHost?: boolean })[]): void {
    for (const [show, tile] of this.#tiles) {
      if (guests.some((guest) => guest.show === show)) continue;
      tile.remove();
      this.#tiles.delete(show);
    }
    for (const { show, subject, isHost } of guests) {
      const tile = this.#tiles.get(show) ?? this.#addTile(show);
      tile.querySelector("bdi")!.textContent = isHost ? "Host" : subject || show;
    }
  }

  setVideoMissing(show: string, isMissing: boolean): void {
    this.#tiles.get(show)?.classList.toggle("sound-only", isMissing);
  }

  #addTile(show: string): HTMLElement {
    const video = document.createElement("video");
    const tile = createElement("li", {}, video, createElement("small", {}, "No picture"), createElement("bdi", {}));
    this.#tiles.set(show, tile);
    this.list.append(tile);
    this.setVideo(show, video);
    return tile;
  }
}
