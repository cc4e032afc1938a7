/** The latest overview of one region, and the rates between its last two. */
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var __classPrivateFieldSet = (this && this.__classPrivateFieldSet) || function (receiver, state, value, kind, f) {
    if (kind === "m") throw new TypeError("Private method is not writable");
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a setter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot write private member to an object whose class did not declare it");
    return (kind === "a" ? f.call(receiver, value) : f ? f.value = value : state.set(receiver, value)), value;
};
var _Region_instances, _Region_selectedShow, _Region_requestedShow, _Region_previousNodes, _Region_responseTime, _Region_isFetching, _Region_recordSample;
import { callAdmin } from "./status-api.js";
import { HISTORY_MS, sumPlayback } from "./status-history.js";
// Each overview queries every node, so large and unselected regions are polled less often.
const SELECTED_INTERVAL_MS = 1000;
const INTERVAL_PER_NODE_MS = 10;
const UNSELECTED_INTERVAL_FACTOR = 5;
export class Region {
    constructor(name) {
        _Region_instances.add(this);
        this.name = name;
        /** Oldest first. */
        this.history = [];
        _Region_selectedShow.set(this, "");
        _Region_requestedShow.set(this, "");
        _Region_previousNodes.set(this, new Map());
        _Region_responseTime.set(this, -Infinity);
        _Region_isFetching.set(this, false);
    }
    /** The selected show if it still exists, and otherwise the one with the most viewers. */
    get show() {
        var _a, _b;
        var _c, _d, _e;
        const shows = (_c = (_a = this.overview) === null || _a === void 0 ? void 0 : _a.shows) !== null && _c !== void 0 ? _c : [];
        return (_e = (_b = ((_d = shows.find(({ show }) => show === __classPrivateFieldGet(this, _Region_selectedShow, "f"))) !== null && _d !== void 0 ? _d : shows[0])) === null || _b === void 0 ? void 0 : _b.show) !== null && _e !== void 0 ? _e : "";
    }
    set show(name) {
        __classPrivateFieldSet(this, _Region_selectedShow, name, "f");
    }
    /** Fetches the overview if that is due, and reports whether it did. */
    async refreshOverview(isSelected) {
        var _a, _b;
        var _c;
        var _d, _e, _f, _g, _h;
        const intervalMs = Math.max(SELECTED_INTERVAL_MS, INTERVAL_PER_NODE_MS * ((_c = (_a = this.overview) === null || _a === void 0 ? void 0 : _a.nodes.length) !== null && _c !== void 0 ? _c : 0));
        const isDue = performance.now() - __classPrivateFieldGet(this, _Region_responseTime, "f") >= intervalMs * (isSelected ? 1 : UNSELECTED_INTERVAL_FACTOR);
        const show = isSelected ? this.show : "";
        if (__classPrivateFieldGet(this, _Region_isFetching, "f") || (!isDue && show === __classPrivateFieldGet(this, _Region_requestedShow, "f")))
            return false;
        _d = this, _e = this, _f = this, [({ set value(_a) { __classPrivateFieldSet(_d, _Region_isFetching, _a, "f"); } }).value, ({ set value(_a) { __classPrivateFieldSet(_e, _Region_requestedShow, _a, "f"); } }).value, ({ set value(_a) { __classPrivateFieldSet(_f, _Region_selectedShow, _a, "f"); } }).value] = [true, show, this.show];
        try {
            const overview = await callAdmin(`regions/${encodeURIComponent(this.name)}?${new URLSearchParams({ show })}`);
            overview.shows.sort((a, b) => b.viewer_count - a.viewer_count);
            __classPrivateFieldSet(this, _Region_previousNodes, new Map((_b = this.overview) === null || _b === void 0 ? void 0 : _b.nodes.map((node) => [node.name, node])), "f");
            [this.overview, this.error] = [overview, undefined];
            __classPrivateFieldGet(this, _Region_instances, "m", _Region_recordSample).call(this, overview);
        }
        catch (error) {
            this.error = error;
        }
        _g = this, _h = this, [({ set value(_a) { __classPrivateFieldSet(_g, _Region_isFetching, _a, "f"); } }).value, ({ set value(_a) { __classPrivateFieldSet(_h, _Region_responseTime, _a, "f"); } }).value] = [false, performance.now()];
        return true;
    }
    /** Returns a counter's increase per second, summed over those `nodes` that have two samples, or NaN if none has. */
    getRate(nodes, counter) {
        const rates = nodes.flatMap((node) => {
            var _a;
            const previous = (_a = __classPrivateFieldGet(this, _Region_previousNodes, "f").get(node.name)) !== null && _a !== void 0 ? _a : node;
            const seconds = (Date.parse(node.time) - Date.parse(previous.time)) / 1000;
            // A restart resets the counter.
            return seconds > 0 && node[counter] >= previous[counter] ? [(node[counter] - previous[counter]) / seconds] : [];
        });
        return rates.length > 0 ? rates.reduce((sum, rate) => sum + rate) : NaN;
    }
}
_Region_selectedShow = new WeakMap(), _Region_requestedShow = new WeakMap(), _Region_previousNodes = new WeakMap(), _Region_responseTime = new WeakMap(), _Region_isFetching = new WeakMap(), _Region_instances = new WeakSet(), _Region_recordSample = function _Region_recordSample({ nodes }) {
    const terms = nodes.flatMap(({ name, playback }) => {
        var _a;
        const previous = (_a = __classPrivateFieldGet(this, _Region_previousNodes, "f").get(name)) === null || _a === void 0 ? void 0 : _a.playback;
        if (!playback || !previous)
            return [];
        const hasRestarted = playback.watch_seconds < previous.watch_seconds;
        return hasRestarted ? [] : [[sumPlayback([[playback, 1], [previous, -1]]), 1]];
    });
    const time = performance.now();
    this.history = this.history.filter((sample) => time - sample.time < HISTORY_MS);
    if (terms.length > 0)
        this.history.push({ time, ...sumPlayback(terms) });
};
