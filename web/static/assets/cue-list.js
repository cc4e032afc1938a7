/** Shows a show's cues on the gateway's player page. An app draws its own from `onCue`. */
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
var _CueList_instances, _CueList_announcements, _CueList_replaceableId, _CueList_keyedCues, _CueList_announceCue, _CueList_removeAnnouncement;
import { createElement } from "./dom.js";
/** More than the unexpired cues that a show can have. */
const MAX_CUE_COUNT = 250;
/** A cue that follows sooner is announced below the previous one. */
const MIN_ANNOUNCEMENT_MS = 4000;
const MAX_ANNOUNCEMENT_MS = 10000;
/** Keeps the cues that a joiner gets at once from covering the video. */
const MAX_ANNOUNCEMENT_COUNT = 4;
/** The characters of several cues together. More would not fit over a phone's video. */
const MAX_ANNOUNCEMENT_LENGTH = 400;
function formatData(data) {
    const formatValue = (value) => (typeof value === "string" ? value : JSON.stringify(value));
    if (typeof data !== "object" || Array.isArray(data))
        return formatValue(data);
    return Object.entries(data !== null && data !== void 0 ? data : {}).map(([key, value]) => `${key}: ${formatValue(value)}`).join(", ");
}
export class CueList {
    /** `list` gets all cues, newest first, and `announcement` the newest for a few seconds. */
    constructor(list, announcement) {
        _CueList_instances.add(this);
        this.list = list;
        this.announcement = announcement;
        /** The text of each cue that is announced now, oldest first. */
        _CueList_announcements.set(this, new Map());
        /** The latest cue, once a later one may replace it. */
        _CueList_replaceableId.set(this, "");
        /** The latest cue of each key. */
        _CueList_keyedCues.set(this, new Map());
        list.textContent = "";
    }
    addCue({ id, key, data, ageMs, ttlMs }) {
        var _a;
        const text = formatData(data);
        const label = createElement("small", {}, `${id} · ${new Date(Date.now() - ageMs).toLocaleTimeString()}`);
        const item = createElement("li", {}, label, text);
        const replaced = key === undefined ? undefined : __classPrivateFieldGet(this, _CueList_keyedCues, "f").get(key);
        if (replaced) {
            replaced.item.remove();
            __classPrivateFieldGet(this, _CueList_instances, "m", _CueList_removeAnnouncement).call(this, replaced.id);
        }
        if (key !== undefined)
            __classPrivateFieldGet(this, _CueList_keyedCues, "f").set(key, { id, item });
        this.list.prepend(item);
        (_a = this.list.children[MAX_CUE_COUNT]) === null || _a === void 0 ? void 0 : _a.remove();
        __classPrivateFieldGet(this, _CueList_instances, "m", _CueList_announceCue).call(this, id, text.replace(/\s+/g, " ").trim() || id); // Many short lines would not fit over the video.
        if (ttlMs === Infinity)
            return;
        setTimeout(() => {
            item.className = "expired";
            label.append(" · expired");
            __classPrivateFieldGet(this, _CueList_instances, "m", _CueList_removeAnnouncement).call(this, id);
        }, ttlMs - ageMs);
    }
}
_CueList_announcements = new WeakMap(), _CueList_replaceableId = new WeakMap(), _CueList_keyedCues = new WeakMap(), _CueList_instances = new WeakSet(), _CueList_announceCue = function _CueList_announceCue(id, text) {
    __classPrivateFieldGet(this, _CueList_announcements, "f").set(id, text);
    __classPrivateFieldGet(this, _CueList_instances, "m", _CueList_removeAnnouncement).call(this, __classPrivateFieldGet(this, _CueList_replaceableId, "f"));
    setTimeout(() => {
        if ([...__classPrivateFieldGet(this, _CueList_announcements, "f").keys()].pop() === id)
            __classPrivateFieldSet(this, _CueList_replaceableId, id, "f");
        else
            __classPrivateFieldGet(this, _CueList_instances, "m", _CueList_removeAnnouncement).call(this, id);
    }, MIN_ANNOUNCEMENT_MS);
    setTimeout(() => __classPrivateFieldGet(this, _CueList_instances, "m", _CueList_removeAnnouncement).call(this, id), MAX_ANNOUNCEMENT_MS);
}, _CueList_removeAnnouncement = function _CueList_removeAnnouncement(id) {
    __classPrivateFieldGet(this, _CueList_announcements, "f").delete(id);
    const texts = [...__classPrivateFieldGet(this, _CueList_announcements, "f").values()].slice(-MAX_ANNOUNCEMENT_COUNT);
    while (texts.length > 1 && texts.join("").length > MAX_ANNOUNCEMENT_LENGTH)
        texts.shift();
    this.announcement.textContent = texts.join("\n");
};
