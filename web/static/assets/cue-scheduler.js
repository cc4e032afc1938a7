/** Fires each of a player's cues when its frame is on screen. */
var __classPrivateFieldSet = (this && this.__classPrivateFieldSet) || function (receiver, state, value, kind, f) {
    if (kind === "m") throw new TypeError("Private method is not writable");
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a setter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot write private member to an object whose class did not declare it");
    return (kind === "a" ? f.call(receiver, value) : f ? f.value = value : state.set(receiver, value)), value;
};
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var _CueScheduler_instances, _CueScheduler_filter, _CueScheduler_isStopped, _CueScheduler_pendingCues, _CueScheduler_onAllFired, _CueScheduler_heldFrames, _CueScheduler_waitStartTime, _CueScheduler_releaseFrames, _CueScheduler_scheduleCues, _CueScheduler_fireCuesThrough;
import { callApp } from "./compatibility.js";
import { CueFilter } from "./cues.js";
/** A cue whose frame is lost, or never presented, fires after this time, which exceeds the playout delay. */
const PRESENTATION_TIMEOUT_MS = 3000;
/** The first cues wait this long for the relay's time. */
const CLOCK_TIMEOUT_MS = 2500;
/** The usual time from a frame's capture to the origin. The SDK assumes the same for a cue in the audio. */
const UPLINK_DELAY_MS = 50;
export class CueScheduler {
    constructor(presentation, clock, onCue) {
        _CueScheduler_instances.add(this);
        this.presentation = presentation;
        this.clock = clock;
        this.onCue = onCue;
        _CueScheduler_filter.set(this, void 0);
        _CueScheduler_isStopped.set(this, false);
        /** Oldest first. */
        _CueScheduler_pendingCues.set(this, []);
        _CueScheduler_onAllFired.set(this, void 0);
        /** The frames that wait for the relay's time. */
        _CueScheduler_heldFrames.set(this, []);
        /** When the first of them arrived. Later frames do not wait again after the timeout. */
        _CueScheduler_waitStartTime.set(this, Infinity);
        __classPrivateFieldSet(this, _CueScheduler_filter, new CueFilter(clock), "f");
    }
    get hasPendingCues() {
        return __classPrivateFieldGet(this, _CueScheduler_pendingCues, "f").length > 0;
    }
    /** Resolves when the last pending cue fires, or after `timeoutMs`. */
    waitForPendingCues(timeoutMs) {
        return new Promise((resolve) => {
            __classPrivateFieldSet(this, _CueScheduler_onAllFired, resolve, "f");
            setTimeout(resolve, timeoutMs);
        });
    }
    handleFrame(frame) {
        __classPrivateFieldGet(this, _CueScheduler_heldFrames, "f").push({ frame, arrivalTime: performance.now() });
        this.update();
    }
    /** Call it for each presented frame, and regularly. A busy page can get a frame's messages after its presentation. */
    update() {
        var _a;
        var _b, _c;
        const hasClock = this.clock.getTime() !== undefined;
        __classPrivateFieldSet(this, _CueScheduler_waitStartTime, hasClock ? Infinity : Math.min(__classPrivateFieldGet(this, _CueScheduler_waitStartTime, "f"), (_b = (_a = __classPrivateFieldGet(this, _CueScheduler_heldFrames, "f")[0]) === null || _a === void 0 ? void 0 : _a.arrivalTime) !== null && _b !== void 0 ? _b : Infinity), "f");
        if (hasClock || performance.now() - __classPrivateFieldGet(this, _CueScheduler_waitStartTime, "f") > CLOCK_TIMEOUT_MS)
            __classPrivateFieldGet(this, _CueScheduler_instances, "m", _CueScheduler_releaseFrames).call(this);
        const { peerIndex, rtpTimestamp } = (_c = this.presentation.frame) !== null && _c !== void 0 ? _c : {};
        if (peerIndex === undefined || rtpTimestamp === undefined)
            return;
        // The conversion to 32 bits handles the timestamp's wraparound.
        const isDue = ({ timestamps }) => timestamps.has(peerIndex) && ((rtpTimestamp - timestamps.get(peerIndex)) | 0) >= 0;
        for (const pending of __classPrivateFieldGet(this, _CueScheduler_pendingCues, "f").filter(isDue))
            __classPrivateFieldGet(this, _CueScheduler_instances, "m", _CueScheduler_fireCuesThrough).call(this, pending, (fire) => queueMicrotask(fire));
    }
    /** Fires the cues whose frames will not be presented, before it returns. */
    fireRemainingCues() {
        __classPrivateFieldGet(this, _CueScheduler_instances, "m", _CueScheduler_releaseFrames).call(this);
        __classPrivateFieldGet(this, _CueScheduler_instances, "m", _CueScheduler_fireCuesThrough).call(this, __classPrivateFieldGet(this, _CueScheduler_pendingCues, "f")[__classPrivateFieldGet(this, _CueScheduler_pendingCues, "f").length - 1]);
    }
    stop() {
        __classPrivateFieldSet(this, _CueScheduler_isStopped, true, "f");
    }
}
_CueScheduler_filter = new WeakMap(), _CueScheduler_isStopped = new WeakMap(), _CueScheduler_pendingCues = new WeakMap(), _CueScheduler_onAllFired = new WeakMap(), _CueScheduler_heldFrames = new WeakMap(), _CueScheduler_waitStartTime = new WeakMap(), _CueScheduler_instances = new WeakSet(), _CueScheduler_releaseFrames = function _CueScheduler_releaseFrames() {
    for (const { frame, arrivalTime } of __classPrivateFieldGet(this, _CueScheduler_heldFrames, "f").splice(0))
        __classPrivateFieldGet(this, _CueScheduler_instances, "m", _CueScheduler_scheduleCues).call(this, frame, arrivalTime);
}, _CueScheduler_scheduleCues = function _CueScheduler_scheduleCues({ peerIndex, kind, rtpTimestamp, messages }, arrivalTime) {
    var _a, _b;
    var _c, _d;
    const writeTime = (_c = (_a = messages[0]) === null || _a === void 0 ? void 0 : _a.time_ms) !== null && _c !== void 0 ? _c : NaN;
    for (const message of messages) {
        const buildCue = __classPrivateFieldGet(this, _CueScheduler_filter, "f").admitMessage(message, writeTime, arrivalTime);
        if (buildCue) {
            const pending = { id: message.id, buildCue, timestamps: new Map() };
            __classPrivateFieldGet(this, _CueScheduler_pendingCues, "f").push(pending);
            const deadline = writeTime - UPLINK_DELAY_MS + this.presentation.targetDelayMs;
            const fireWithoutFrame = () => (kind === "audio" || !this.presentation.reportsFrames) && __classPrivateFieldGet(this, _CueScheduler_instances, "m", _CueScheduler_fireCuesThrough).call(this, pending);
            setTimeout(fireWithoutFrame, deadline - ((_d = this.clock.getTime()) !== null && _d !== void 0 ? _d : Infinity));
            setTimeout(() => __classPrivateFieldGet(this, _CueScheduler_instances, "m", _CueScheduler_fireCuesThrough).call(this, pending), PRESENTATION_TIMEOUT_MS);
        }
        const timestamps = (_b = __classPrivateFieldGet(this, _CueScheduler_pendingCues, "f").find(({ id }) => id === message.id)) === null || _b === void 0 ? void 0 : _b.timestamps;
        if (kind === "video" && timestamps && !timestamps.has(peerIndex))
            timestamps.set(peerIndex, rtpTimestamp);
    }
}, _CueScheduler_fireCuesThrough = function _CueScheduler_fireCuesThrough(last, schedule = (fire) => fire()) {
    var _a, _b;
    var _c, _d;
    for (const { buildCue, timestamps } of __classPrivateFieldGet(this, _CueScheduler_pendingCues, "f").splice(0, __classPrivateFieldGet(this, _CueScheduler_pendingCues, "f").indexOf(last) + 1)) {
        const rtpTimestamp = (_d = timestamps.get((_c = (_a = this.presentation.frame) === null || _a === void 0 ? void 0 : _a.peerIndex) !== null && _c !== void 0 ? _c : -1)) !== null && _d !== void 0 ? _d : [...timestamps.values()][0];
        schedule(() => __classPrivateFieldGet(this, _CueScheduler_isStopped, "f") || callApp(this.onCue, { ...buildCue(), rtpTimestamp }));
    }
    if (__classPrivateFieldGet(this, _CueScheduler_pendingCues, "f").length === 0)
        (_b = __classPrivateFieldGet(this, _CueScheduler_onAllFired, "f")) === null || _b === void 0 ? void 0 : _b.call(this);
};
