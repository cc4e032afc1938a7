/**
 * Divides one downlink between a show and its guests: all sound, then the host's picture, then the guests' pictures.
 * Bitrates are in bits per second. journal/browser-guests.md has the measurements.
 */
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
var _LinkAllocator_instances, _LinkAllocator_reservedBitrate, _LinkAllocator_limit, _LinkAllocator_limitTime, _LinkAllocator_startTime, _LinkAllocator_estimateRequestTime, _LinkAllocator_estimateRequestCount, _LinkAllocator_staggerStarts, _LinkAllocator_takeEstimateRequest, _LinkAllocator_updateLimit;
import { findMedian } from "./deadline-controller.js";
/** The rest of the link is for keyframes and repairs. */
const USABLE_SHARE = 0.8;
/** Opus of 32 kbit/s and its packets' overhead. A guest's sound counts as this much even while it does not flow. */
const MIN_SOUND_BITRATE = 70000;
/** The IP and UDP headers and the SRTP tags of 50 packets a second. */
const SOUND_OVERHEAD_BITRATE = 18000;
/** A guest's picture needs this much until its relay has stated the lowest rendition, and at least MIN_PICTURE_BITRATE. */
const USUAL_PICTURE_BITRATE = 280000;
const MIN_PICTURE_BITRATE = 100000;
/** A picture that flows keeps its turn down to this share of its need. */
const KEEP_SHARE = 0.85;
/** Each change of a limit costs a request, so a smaller one is not made. */
const MIN_CHANGE_SHARE = 0.25;
/** Applies while no relay has measured the link, as when the host sends only sound. */
const DEFAULT_LINK_BITRATE = 2000000;
/** Sessions report every 8 to 10 s. */
const ESTIMATE_LIFETIME_MS = 15000;
/** A session's first frames measure the link only roughly, so the first estimates are requested at these intervals. */
const FIRST_ESTIMATE_INTERVALS_MS = [700, 1500, 3000];
/** A picture with a lower limit starts at least START_INTERVAL_MS after the previous one. */
const MIN_BURST_BITRATE = 1000000;
const START_INTERVAL_MS = 700;
/** A queue of this length halves the guests' pictures, at most once per BACKOFF_INTERVAL_MS. */
const MAX_QUEUE_DELAY_MS = 120;
const BACKOFF_INTERVAL_MS = 1500;
/** Their limit doubles after this long without a queue. */
const RECOVERY_INTERVAL_MS = 10000;
const sum = (values) => values.reduce((total, value) => total + value, 0);
const measureSound = ({ audioBitrate = 0 }) => Math.max(audioBitrate + SOUND_OVERHEAD_BITRATE, MIN_SOUND_BITRATE);
const ignoreSmallChange = (current, next) => (Math.abs(next - current) < MIN_CHANGE_SHARE * current ? current : next);
/** Gives a picture to each guest in turn whose need still fits, and divides the rest equally among those. */
function divideBudget(guests, budget) {
    const needs = guests.map(({ needsVideo, maxBitrate, lowestVideoBitrate = USUAL_PICTURE_BITRATE }) => {
        const need = Math.max(lowestVideoBitrate, MIN_PICTURE_BITRATE);
        if (!needsVideo || (maxBitrate > 0 ? KEEP_SHARE : 1) * need > budget)
            return 0;
        budget -= need;
        return need;
    });
    const extra = Math.max(budget, 0) / needs.filter(Boolean).length;
    return needs.map((need, index) => {
        if (need === 0)
            return 0;
        const current = guests[index].maxBitrate;
        return current >= need ? ignoreSmallChange(current, need + extra) : need + extra;
    });
}
export class LinkAllocator {
    constructor() {
        _LinkAllocator_instances.add(this);
        _LinkAllocator_reservedBitrate.set(this, 0);
        /** Bounds the guests' pictures since the link had a queue. */
        _LinkAllocator_limit.set(this, Infinity);
        _LinkAllocator_limitTime.set(this, -Infinity);
        _LinkAllocator_startTime.set(this, -Infinity);
        _LinkAllocator_estimateRequestTime.set(this, 0);
        _LinkAllocator_estimateRequestCount.set(this, 0);
    }
    /** Earlier guests rank higher. A publisher has no `host`. */
    allocate(now, host, guests) {
        var _a, _b;
        const listEstimates = ({ linkEstimate }) => (linkEstimate && now - linkEstimate.time < ESTIMATE_LIFETIME_MS ? [linkEstimate.bitrate] : []);
        // A guest's small frames measure the link less well.
        const estimate = (_a = (host && listEstimates(host)[0])) !== null && _a !== void 0 ? _a : findMedian(guests.flatMap(listEstimates));
        const linkBitrate = estimate !== null && estimate !== void 0 ? estimate : DEFAULT_LINK_BITRATE;
        const reservedBitrate = (__classPrivateFieldSet(this, _LinkAllocator_reservedBitrate, ignoreSmallChange(__classPrivateFieldGet(this, _LinkAllocator_reservedBitrate, "f"), sum(guests.map(measureSound))), "f"));
        const hostHasVideo = (host === null || host === void 0 ? void 0 : host.hasVideo) && host.videoBitrate !== 0;
        const isMeasuring = hostHasVideo && (host.videoBitrate === undefined || (estimate === undefined && __classPrivateFieldGet(this, _LinkAllocator_estimateRequestCount, "f") < FIRST_ESTIMATE_INTERVALS_MS.length));
        const hostBitrate = host ? measureSound(host) + ((_b = host.videoBitrate) !== null && _b !== void 0 ? _b : 0) : 0;
        const budget = isMeasuring ? 0 : USABLE_SHARE * linkBitrate - reservedBitrate - hostBitrate;
        const hasBackedOff = __classPrivateFieldGet(this, _LinkAllocator_instances, "m", _LinkAllocator_updateLimit).call(this, now, host, guests, budget);
        const maxBitrates = __classPrivateFieldGet(this, _LinkAllocator_instances, "m", _LinkAllocator_staggerStarts).call(this, now, guests, divideBudget(guests, Math.min(budget, __classPrivateFieldGet(this, _LinkAllocator_limit, "f"))));
        const lacksPicture = guests.some(({ needsVideo }, index) => needsVideo && maxBitrates[index] === 0);
        return { reservedBitrate, maxBitrates, needsEstimate: hasBackedOff || (lacksPicture && __classPrivateFieldGet(this, _LinkAllocator_instances, "m", _LinkAllocator_takeEstimateRequest).call(this, now)) };
    }
}
_LinkAllocator_reservedBitrate = new WeakMap(), _LinkAllocator_limit = new WeakMap(), _LinkAllocator_limitTime = new WeakMap(), _LinkAllocator_startTime = new WeakMap(), _LinkAllocator_estimateRequestTime = new WeakMap(), _LinkAllocator_estimateRequestCount = new WeakMap(), _LinkAllocator_instances = new WeakSet(), _LinkAllocator_staggerStarts = function _LinkAllocator_staggerStarts(now, guests, maxBitrates) {
    return maxBitrates.map((maxBitrate, index) => {
        if (maxBitrate === 0 || guests[index].maxBitrate > 0 || maxBitrate >= MIN_BURST_BITRATE)
            return maxBitrate;
        if (now - __classPrivateFieldGet(this, _LinkAllocator_startTime, "f") < START_INTERVAL_MS)
            return 0;
        __classPrivateFieldSet(this, _LinkAllocator_startTime, now, "f");
        return maxBitrate;
    });
}, _LinkAllocator_takeEstimateRequest = function _LinkAllocator_takeEstimateRequest(now) {
    var _a;
    var _b, _c;
    if (now < __classPrivateFieldGet(this, _LinkAllocator_estimateRequestTime, "f"))
        return false;
    __classPrivateFieldSet(this, _LinkAllocator_estimateRequestTime, now + ((_a = FIRST_ESTIMATE_INTERVALS_MS[__classPrivateFieldSet(this, _LinkAllocator_estimateRequestCount, (_c = __classPrivateFieldGet(this, _LinkAllocator_estimateRequestCount, "f"), _b = _c++, _c), "f"), _b]) !== null && _a !== void 0 ? _a : Infinity), "f");
    return true;
}, _LinkAllocator_updateLimit = function _LinkAllocator_updateLimit(now, host, guests, budget) {
    const pictures = guests.filter(({ maxBitrate }) => maxBitrate > 0);
    // A queue on this link delays all sessions, and one on a publisher's uplink only that publisher's.
    const delaysMs = [host, ...pictures].flatMap((usage) => { var _a; return (_a = usage === null || usage === void 0 ? void 0 : usage.queueDelayMs) !== null && _a !== void 0 ? _a : []; });
    const hasQueue = pictures.length > 0 && delaysMs.length > 0 && Math.min(...delaysMs) > MAX_QUEUE_DELAY_MS;
    const elapsedMs = now - __classPrivateFieldGet(this, _LinkAllocator_limitTime, "f");
    if (hasQueue && elapsedMs >= BACKOFF_INTERVAL_MS) {
        __classPrivateFieldSet(this, _LinkAllocator_limit, Math.max(sum(pictures.map(({ maxBitrate }) => maxBitrate)), MIN_PICTURE_BITRATE) / 2, "f");
        __classPrivateFieldSet(this, _LinkAllocator_limitTime, now, "f");
        return true;
    }
    if (elapsedMs >= RECOVERY_INTERVAL_MS && __classPrivateFieldGet(this, _LinkAllocator_limit, "f") < Infinity) {
        __classPrivateFieldSet(this, _LinkAllocator_limit, __classPrivateFieldGet(this, _LinkAllocator_limit, "f") > budget && budget > 0 ? Infinity : 2 * __classPrivateFieldGet(this, _LinkAllocator_limit, "f"), "f");
        __classPrivateFieldSet(this, _LinkAllocator_limitTime, now, "f");
    }
    return false;
};
