/** Shows pictures of a few live shows. Each costs an egress server one decode for each refresh. */

import { sleep } from "./connection.js";
import { createElement, getElement } from "./dom.js";
import { fetchAdmin, type Overview } from "./status-api.js";

const MAX_TILE_COUNT = 6;
const TILE_WIDTH = 320;
const REFRESH_INTERVAL_MS = 2000;

/** Returns nothing for a show without video. */
async function createTile(show: string): Promise<HTMLElement[]> {
  try {
    const response = await fetchAdmin(`shows/${encodeURIComponent(show)}/thumbnail.jpg?width=${TILE_WIDTH}`);
    const picture = await createImageBitmap(await response.blob());
    const attributes = { width: String(picture.width), height: String(picture.height), role: "img", "aria-label": `Picture of ${show}` };
    const canvas = createElement("canvas", attributes) as HTMLCanvasElement;
    canvas.getContext("bitmaprenderer")!.transferFromImageBitmap(picture);
    return [createElement("figure", {}, canvas, createElement("figcaption", {}, show))];
  } catch {
    return [];
  }
}

/** `getLocal` returns the overview of the page's own region, whose egress servers answer, and `getSelected` that of the shows. */
export async function refreshThumbnails(getLocal: () => Overview | undefined, getSelected: () => Overview | undefined): Promise<void> {
  for (; ; await sleep(REFRESH_INTERVAL_MS)) {
    if (document.hidden) continue;
    const filter = getElement<HTMLInputElement>("show-filter").value.trim().toLowerCase();
    const hasEgress = getLocal()?.nodes.some(({ role }) => role === "egress");
    const shows = (hasEgress ? (getSelected()?.shows ?? []) : []).filter(({ show, live }) => live && show.toLowerCase().includes(filter));
    const tiles = await Promise.all(shows.slice(0, MAX_TILE_COUNT).map(({ show }) => createTile(show)));
    getElement("thumbnails").replaceChildren(...tiles.flat());
  }
}
