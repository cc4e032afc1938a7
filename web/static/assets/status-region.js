/** The latest overview of one region, and the rates between its last two. */
import { callAdmin } from "./status-api.js";
import { HISTORY_MS, sumPlayback } from "./status-history.js";
// Each overview queries every node, so large and unselected regions are polled less often.
const SELECTED_INTERVAL_MS = 1000;
const INTERVAL_PER_NODE_MS = 10;
const UNSELECTED_INTERVAL_FACTOR = 5;
export class Region {
    name;
    overview;
    /** The reason why the latest request failed. */
    error;
    /** Oldest first. */
    history = [];
    #selectedShow = "";
    #requestedShow = "";
    #previousNodes = new Map();
    #responseTime = -Infinity;
    #isFetching = false;
    constructor(name) {
        this.name = name;
    }
    /** The selected show if it still exists, and otherwise the one with the most viewers. */
    get show() {
        const shows = this.overview?.shows ?? [];
        return (shows.find(({ show }) => show === this.#selectedShow) ?? shows[0])?.show ?? "";
    }
    set show(name) {
        this.#selectedShow = name;
    }
    /** Fetches the overview if that is due, and reports whether it did. */
    async refreshOverview(isSelected) {
        const intervalMs = Math.max(SELECTED_INTERVAL_MS, INTERVAL_PER_NODE_MS * (this.overview?.nodes.length ?? 0));
        const isDue = performance.now() - this.#responseTime >= intervalMs * (isSelected ? 1 : UNSELECTED_INTERVAL_FACTOR);
        const show = isSelected ? this.show : "";
        if (this.#isFetching || (!isDue && show === this.#requestedShow))
            return false;
        [this.#isFetching, this.#requestedShow, this.#selectedShow] = [true, show, this.show];
        try {
            const overview = await callAdmin(`regions/${encodeURIComponent(this.name)}?${new URLSearchParams({ show })}`);
            overview.shows.sort((a, b) => b.viewer_count - a.viewer_count);
            this.#previousNodes = new Map(this.overview?.nodes.map((node) => [node.name, node]));
            [this.overview, this.error] = [overview, undefined];
            this.#recordSample(overview);
        }
        catch (error) {
            this.error = error;
        }
        [this.#isFetching, this.#responseTime] = [false, performance.now()];
        return true;
    }
    #recordSample({ nodes }) {
        const terms = nodes.flatMap(({ name, playback }) => {
            const previous = this.#previousNodes.get(name)?.playback;
            if (!playback || !previous)
                return [];
            const hasRestarted = playback.watch_seconds < previous.watch_seconds;
            return hasRestarted ? [] : [[sumPlayback([[playback, 1], [previous, -1]]), 1]];
        });
        const time = performance.now();
        this.history = this.history.filter((sample) => time - sample.time < HISTORY_MS);
        if (terms.length > 0)
            this.history.push({ time, ...sumPlayback(terms) });
    }
    /** Returns a counter's increase per second, summed over those `nodes` that have two samples, or NaN if none has. */
    getRate(nodes, counter) {
        const rates = nodes.flatMap((node) => {
            const previous = this.#previousNodes.get(node.name) ?? node;
            const seconds = (Date.parse(node.time) - Date.parse(previous.time)) / 1000;
            // A restart resets the counter.
            return seconds > 0 && node[counter] >= previous[counter] ? [(node[counter] - previous[counter]) / seconds] : [];
        });
        return rates.length > 0 ? rates.reduce((sum, rate) => sum + rate) : NaN;
    }
}
