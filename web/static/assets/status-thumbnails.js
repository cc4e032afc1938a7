/** Shows pictures of a few live shows. Each costs an egress server one decode for each refresh. */
import { sleep } from "./connection.js";
import { createElement, getElement } from "./dom.js";
import { fetchAdmin } from "./status-api.js";
const MAX_TILE_COUNT = 6;
const TILE_WIDTH = 320;
const REFRESH_INTERVAL_MS = 2000;
/** Returns nothing for a show without video. */
async function createTile(show) {
    try {
        const response = await fetchAdmin(`shows/${encodeURIComponent(show)}/thumbnail.jpg?width=${TILE_WIDTH}`);
        const picture = await createImageBitmap(await response.blob());
        const attributes = { width: String(picture.width), height: String(picture.height), role: "img", "aria-label": `Picture of ${show}` };
        const canvas = createElement("canvas", attributes);
        canvas.getContext("bitmaprenderer").transferFromImageBitmap(picture);
        return [createElement("figure", {}, canvas, createElement("figcaption", {}, show))];
    }
    catch {
        return [];
    }
}
/** `getLocal` returns the overview of the page's own region, whose egress servers answer, and `getSelected` that of the shows. */
export async function refreshThumbnails(getLocal, getSelected) {
    var _a, _b;
    var _c;
    for (;; await sleep(REFRESH_INTERVAL_MS)) {
        if (document.hidden)
            continue;
        const filter = getElement("show-filter").value.trim().toLowerCase();
        const hasEgress = (_a = getLocal()) === null || _a === void 0 ? void 0 : _a.nodes.some(({ role }) => role === "egress");
        const shows = (hasEgress ? ((_c = (_b = getSelected()) === null || _b === void 0 ? void 0 : _b.shows) !== null && _c !== void 0 ? _c : []) : []).filter(({ show, live }) => live && show.toLowerCase().includes(filter));
        const tiles = await Promise.all(shows.slice(0, MAX_TILE_COUNT).map(({ show }) => createTile(show)));
        getElement("thumbnails").replaceChildren(...tiles.flat());
    }
}
