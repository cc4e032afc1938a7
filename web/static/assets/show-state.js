/** Derives the show's state from the arrival of media. It asks a gateway only while there is none. */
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
var _ShowStateMonitor_instances, _ShowStateMonitor_state, _ShowStateMonitor_isStopped, _ShowStateMonitor_queryTime, _ShowStateMonitor_retryIntervalMs, _ShowStateMonitor_idleSampleCount, _ShowStateMonitor_videoIdleSampleCount, _ShowStateMonitor_isVideoMissing, _ShowStateMonitor_handleVideoSample, _ShowStateMonitor_handleMedia, _ShowStateMonitor_handleSilence, _ShowStateMonitor_queryState, _ShowStateMonitor_scheduleRetry, _ShowStateMonitor_postponeQuery, _ShowStateMonitor_setState;
import { callApp } from "./compatibility.js";
import { sleep } from "./connection.js";
import { countMedia } from "./video-output.js";
const SAMPLE_INTERVAL_MS = 250;
/** 2 s, which exceeds the frame interval of a host that sends 1 frame a second. */
const STALL_SAMPLE_COUNT = 8;
/** At least 0.5 s, by which a live show has usually delivered its first packets. */
const FIRST_QUERY_SAMPLE_COUNT = 3;
/** A show ends a minute after its host has left, so an absence costs about 3 queries. */
const QUERY_INTERVAL_MS = 25000;
/** While no state is known, a failed query is repeated after this time, which doubles with each failure. */
const MIN_RETRY_INTERVAL_MS = 1000;
/** Reports whether `error` stops a player because an operator has ended the show. */
export function isShowEnd(error) {
    return error !== undefined && /show_ended|show has ended/.test(error.message);
}
export class ShowStateMonitor {
    constructor(source) {
        _ShowStateMonitor_instances.add(this);
        this.source = source;
        _ShowStateMonitor_state.set(this, void 0);
        _ShowStateMonitor_isStopped.set(this, false);
        _ShowStateMonitor_queryTime.set(this, 0);
        _ShowStateMonitor_retryIntervalMs.set(this, MIN_RETRY_INTERVAL_MS);
        _ShowStateMonitor_idleSampleCount.set(this, 0);
        _ShowStateMonitor_videoIdleSampleCount.set(this, 0);
        _ShowStateMonitor_isVideoMissing.set(this, false);
    }
    get isLive() {
        return __classPrivateFieldGet(this, _ShowStateMonitor_state, "f") === "live";
    }
    async run() {
        let previousCount = 0;
        let previousVideoCount = 0;
        for (; !__classPrivateFieldGet(this, _ShowStateMonitor_isStopped, "f"); await sleep(SAMPLE_INTERVAL_MS)) {
            const peer = this.source.getPeer();
            const counts = peer && (await countMedia(peer).catch(() => undefined));
            if (!counts) {
                __classPrivateFieldSet(this, _ShowStateMonitor_idleSampleCount, __classPrivateFieldSet(this, _ShowStateMonitor_videoIdleSampleCount, 0, "f"), "f"); // The viewer's own outage says nothing about the host.
                continue;
            }
            // A relay that withholds video from a slow link sends empty video packets instead.
            const count = counts.audioPacketCount + counts.videoPacketCount;
            if (count > 0 && count !== previousCount)
                __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_handleMedia).call(this);
            else
                __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_handleSilence).call(this);
            __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_handleVideoSample).call(this, counts.videoPacketCount > 0 && counts.videoPacketCount !== previousVideoCount);
            [previousCount, previousVideoCount] = [count, counts.videoPacketCount];
        }
    }
    /** `error` is why the player stops. */
    stop(error) {
        if (isShowEnd(error))
            __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_setState).call(this, "ended");
        __classPrivateFieldSet(this, _ShowStateMonitor_isStopped, true, "f");
    }
}
_ShowStateMonitor_state = new WeakMap(), _ShowStateMonitor_isStopped = new WeakMap(), _ShowStateMonitor_queryTime = new WeakMap(), _ShowStateMonitor_retryIntervalMs = new WeakMap(), _ShowStateMonitor_idleSampleCount = new WeakMap(), _ShowStateMonitor_videoIdleSampleCount = new WeakMap(), _ShowStateMonitor_isVideoMissing = new WeakMap(), _ShowStateMonitor_instances = new WeakSet(), _ShowStateMonitor_handleVideoSample = function _ShowStateMonitor_handleVideoSample(hasVideo) {
    __classPrivateFieldSet(this, _ShowStateMonitor_videoIdleSampleCount, hasVideo ? 0 : __classPrivateFieldGet(this, _ShowStateMonitor_videoIdleSampleCount, "f") + 1, "f");
    const isMissing = !hasVideo && (__classPrivateFieldGet(this, _ShowStateMonitor_isVideoMissing, "f") || __classPrivateFieldGet(this, _ShowStateMonitor_videoIdleSampleCount, "f") >= STALL_SAMPLE_COUNT);
    if (isMissing === __classPrivateFieldGet(this, _ShowStateMonitor_isVideoMissing, "f") || __classPrivateFieldGet(this, _ShowStateMonitor_isStopped, "f"))
        return;
    __classPrivateFieldSet(this, _ShowStateMonitor_isVideoMissing, isMissing, "f");
    callApp(this.source.onVideoMissing, isMissing);
}, _ShowStateMonitor_handleMedia = function _ShowStateMonitor_handleMedia() {
    __classPrivateFieldSet(this, _ShowStateMonitor_idleSampleCount, 0, "f");
    __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_postponeQuery).call(this);
    __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_setState).call(this, "live");
}, _ShowStateMonitor_handleSilence = function _ShowStateMonitor_handleSilence() {
    var _a;
    __classPrivateFieldSet(this, _ShowStateMonitor_idleSampleCount, (_a = __classPrivateFieldGet(this, _ShowStateMonitor_idleSampleCount, "f"), _a++, _a), "f");
    if (__classPrivateFieldGet(this, _ShowStateMonitor_state, "f") === "not_started" || __classPrivateFieldGet(this, _ShowStateMonitor_state, "f") === "ended")
        return; // Only media ends these states.
    if (__classPrivateFieldGet(this, _ShowStateMonitor_state, "f") === "live" && __classPrivateFieldGet(this, _ShowStateMonitor_idleSampleCount, "f") >= STALL_SAMPLE_COUNT)
        __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_setState).call(this, "host_reconnecting");
    if (__classPrivateFieldGet(this, _ShowStateMonitor_idleSampleCount, "f") >= FIRST_QUERY_SAMPLE_COUNT && performance.now() >= __classPrivateFieldGet(this, _ShowStateMonitor_queryTime, "f")) {
        __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_postponeQuery).call(this);
        __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_queryState).call(this).catch(() => __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_scheduleRetry).call(this));
    }
}, _ShowStateMonitor_queryState = async function _ShowStateMonitor_queryState() {
    const state = await this.source.fetchState();
    if (state === "live")
        await sleep(STALL_SAMPLE_COUNT * SAMPLE_INTERVAL_MS);
    if (__classPrivateFieldGet(this, _ShowStateMonitor_idleSampleCount, "f") > 0 && __classPrivateFieldGet(this, _ShowStateMonitor_state, "f") !== "live") {
        __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_setState).call(this, state === "live" ? "host_reconnecting" : state);
    }
}, _ShowStateMonitor_scheduleRetry = function _ShowStateMonitor_scheduleRetry() {
    if (__classPrivateFieldGet(this, _ShowStateMonitor_state, "f") !== undefined)
        return;
    __classPrivateFieldGet(this, _ShowStateMonitor_instances, "m", _ShowStateMonitor_postponeQuery).call(this, __classPrivateFieldGet(this, _ShowStateMonitor_retryIntervalMs, "f"));
    __classPrivateFieldSet(this, _ShowStateMonitor_retryIntervalMs, Math.min(2 * __classPrivateFieldGet(this, _ShowStateMonitor_retryIntervalMs, "f"), QUERY_INTERVAL_MS), "f");
}, _ShowStateMonitor_postponeQuery = function _ShowStateMonitor_postponeQuery(intervalMs = QUERY_INTERVAL_MS) {
    __classPrivateFieldSet(this, _ShowStateMonitor_queryTime, performance.now() + intervalMs * (0.5 + Math.random()), "f");
}, _ShowStateMonitor_setState = function _ShowStateMonitor_setState(state) {
    if (__classPrivateFieldGet(this, _ShowStateMonitor_isStopped, "f") || state === __classPrivateFieldGet(this, _ShowStateMonitor_state, "f"))
        return;
    __classPrivateFieldSet(this, _ShowStateMonitor_state, state, "f");
    queueMicrotask(() => this.source.onChange(state)); // An exception in the app must not end `run`.
};
