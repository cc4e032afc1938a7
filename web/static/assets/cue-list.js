/** Shows a show's cues on the gateway's player page. An app draws its own from `onCue`. */
import { createElement } from "./dom.js";
/** More than the unexpired cues that a show can have. */
const MAX_CUE_COUNT = 250;
const ANNOUNCEMENT_DURATION_MS = 10_000;
function formatData(data) {
    const formatValue = (value) => (typeof value === "string" ? value : JSON.stringify(value));
    if (typeof data !== "object" || Array.isArray(data))
        return formatValue(data);
    return Object.entries(data ?? {}).map(([key, value]) => `${key}: ${formatValue(value)}`).join(", ");
}
export class CueList {
    list;
    announcement;
    #timer;
    /** `list` gets all cues, newest first, and `announcement` the newest for a few seconds. */
    constructor(list, announcement) {
        this.list = list;
        this.announcement = announcement;
        list.replaceChildren();
    }
    addCue({ id, data, ageMs }) {
        const text = formatData(data);
        const postTime = new Date(Date.now() - ageMs).toLocaleTimeString();
        this.list.prepend(createElement("li", {}, createElement("small", {}, `${id} · ${postTime}`), text));
        this.list.children[MAX_CUE_COUNT]?.remove();
        this.announcement.textContent = text || id;
        clearTimeout(this.#timer);
        this.#timer = setTimeout(() => this.announcement.replaceChildren(), ANNOUNCEMENT_DURATION_MS);
    }
}
