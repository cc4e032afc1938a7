/** Follows the frame on screen, and dates it on the relay's clock. */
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
var _Presentation_instances, _Presentation_controller, _Presentation_peerIndex, _Presentation_recentFrames, _Presentation_baseTransitTimeMs, _Presentation_delaysMs, _Presentation_setTargetDelay, _Presentation_recordFrame, _Presentation_updateTarget;
import { requestFrameCallback } from "./compatibility.js";
import { DeadlineController, findMedian } from "./deadline-controller.js";
/** A video timestamp is the frame's capture time in Unix milliseconds times this, modulo 2^32. */
const TICKS_PER_MS = 90;
/** A browser lowers its buffers by 40 to 60 ms a second, so a new session reaches a deadline that falls this much sooner. */
const MIN_LARGE_FALL_MS = 200;
/** A follower goes by the median of this many frames, unless that is within DEADLINE_TOLERANCE_MS of the deadline. */
const RECENT_FRAME_COUNT = 15;
const DEADLINE_TOLERANCE_MS = 25;
/** Older frames say less than the deadline about the delay of the sound. */
const MAX_FRAME_AGE_MS = 2000;
/** The least transit time rises by this much per frame, so that it follows a longer path within a minute. */
const BASE_TRANSIT_RISE_MS = 0.1;
export class Presentation {
    /** `onFrame` runs for each presented frame, until `signal` aborts. `onLargeFall` runs if the delay falls by MIN_LARGE_FALL_MS. */
    constructor(video, clock, signal, onFrame, onLargeFall) {
        _Presentation_instances.add(this);
        this.video = video;
        this.clock = clock;
        this.onLargeFall = onLargeFall;
        /** The show's presentation delay, or 0. */
        this.targetDelayMs = 0;
        _Presentation_controller.set(this, void 0);
        _Presentation_peerIndex.set(this, -1);
        /** The latest frames' times from their capture to the screen, and to their arrival. */
        _Presentation_recentFrames.set(this, []);
        _Presentation_baseTransitTimeMs.set(this, Infinity);
        /** The presentation delay of each connection that has stated one. */
        _Presentation_delaysMs.set(this, new Map());
        const handleFrame = (metadata) => {
            if (signal.aborted)
                return;
            requestFrameCallback(video, handleFrame);
            __classPrivateFieldGet(this, _Presentation_instances, "m", _Presentation_recordFrame).call(this, metadata);
            onFrame();
        };
        requestFrameCallback(video, handleFrame);
    }
    /** False while the page cannot learn when a frame is on screen. */
    get reportsFrames() {
        const lacksMetadata = this.frame !== undefined && this.frame.rtpTimestamp === undefined;
        return !document.hidden && !this.video.paused && !lacksMetadata;
    }
    /** When the frame on screen was captured, in Unix milliseconds. */
    get captureTime() {
        var _a, _b;
        const relayTime = this.clock.getTime((_a = this.frame) === null || _a === void 0 ? void 0 : _a.displayTime);
        if (relayTime === undefined || ((_b = this.frame) === null || _b === void 0 ? void 0 : _b.rtpTimestamp) === undefined)
            return undefined;
        const wholeTime = Math.round(relayTime);
        return wholeTime - ((Math.imul(wholeTime, TICKS_PER_MS) - this.frame.rtpTimestamp) | 0) / TICKS_PER_MS;
    }
    /** The time from the capture of the frame on screen until it appeared. */
    get delayMs() {
        const { captureTime } = this;
        return captureTime && Math.max(0, Math.round(this.clock.getTime(this.frame.displayTime) - captureTime));
    }
    /** Call it when the element starts to play `peer`. */
    setPeer(peer, peerIndex) {
        __classPrivateFieldGet(this, _Presentation_delaysMs, "f").delete(__classPrivateFieldGet(this, _Presentation_peerIndex, "f"));
        __classPrivateFieldSet(this, _Presentation_peerIndex, peerIndex, "f");
        __classPrivateFieldSet(this, _Presentation_controller, new DeadlineController(peer), "f");
        __classPrivateFieldSet(this, _Presentation_baseTransitTimeMs, Infinity, "f");
        __classPrivateFieldGet(this, _Presentation_instances, "m", _Presentation_updateTarget).call(this);
    }
    /** Presents frames as long after their capture as `leader` does now. Call it regularly, instead of `handleFrame`. */
    follow(leader) {
        var _a;
        (_a = __classPrivateFieldGet(this, _Presentation_controller, "f")) === null || _a === void 0 ? void 0 : _a.followDelay(...leader.measureRecentDelays());
        __classPrivateFieldGet(this, _Presentation_instances, "m", _Presentation_setTargetDelay).call(this, leader.targetDelayMs);
    }
    /** Returns the recent time from the capture to the screen, or else the deadline, and that to the arrival. */
    measureRecentDelays() {
        var _a;
        var _b, _c;
        const isCurrent = this.reportsFrames && performance.now() - ((_b = (_a = this.frame) === null || _a === void 0 ? void 0 : _a.displayTime) !== null && _b !== void 0 ? _b : 0) < MAX_FRAME_AGE_MS;
        const frames = isCurrent || this.targetDelayMs === 0 ? __classPrivateFieldGet(this, _Presentation_recentFrames, "f") : [];
        const delayMs = (_c = findMedian(frames.map((frame) => frame.delayMs))) !== null && _c !== void 0 ? _c : this.targetDelayMs;
        const isAtDeadline = Math.abs(delayMs - this.targetDelayMs) <= DEADLINE_TOLERANCE_MS;
        return [isAtDeadline ? this.targetDelayMs : delayMs, findMedian(__classPrivateFieldGet(this, _Presentation_recentFrames, "f").map((frame) => frame.transitTimeMs))];
    }
    /** Returns how long even the fastest recent frame has waited on its way, or undefined if no frames are presented. */
    measureQueueDelay() {
        if (!this.frame || !this.reportsFrames || __classPrivateFieldGet(this, _Presentation_recentFrames, "f").length === 0)
            return undefined;
        const queueDelayMs = Math.min(...__classPrivateFieldGet(this, _Presentation_recentFrames, "f").map((frame) => frame.transitTimeMs)) - __classPrivateFieldGet(this, _Presentation_baseTransitTimeMs, "f");
        return Math.max(queueDelayMs, 0);
    }
    handleFrame({ peerIndex, kind, messages, delayMs }) {
        var _a;
        var _b, _c;
        const statedDelayMs = kind === "audio" ? ((_b = (_a = messages[0]) === null || _a === void 0 ? void 0 : _a.delay_ms) !== null && _b !== void 0 ? _b : 0) : delayMs;
        if (statedDelayMs !== undefined)
            __classPrivateFieldGet(this, _Presentation_delaysMs, "f").set(peerIndex, statedDelayMs);
        __classPrivateFieldGet(this, _Presentation_instances, "m", _Presentation_setTargetDelay).call(this, (_c = __classPrivateFieldGet(this, _Presentation_delaysMs, "f").get(__classPrivateFieldGet(this, _Presentation_peerIndex, "f"))) !== null && _c !== void 0 ? _c : 0);
        __classPrivateFieldGet(this, _Presentation_instances, "m", _Presentation_updateTarget).call(this);
    }
}
_Presentation_controller = new WeakMap(), _Presentation_peerIndex = new WeakMap(), _Presentation_recentFrames = new WeakMap(), _Presentation_baseTransitTimeMs = new WeakMap(), _Presentation_delaysMs = new WeakMap(), _Presentation_instances = new WeakSet(), _Presentation_setTargetDelay = function _Presentation_setTargetDelay(delayMs) {
    if (delayMs > 0 && this.targetDelayMs - delayMs >= MIN_LARGE_FALL_MS)
        this.onLargeFall();
    this.targetDelayMs = delayMs;
}, _Presentation_recordFrame = function _Presentation_recordFrame(metadata) {
    var _a;
    var _b;
    const displayTime = (_b = metadata === null || metadata === void 0 ? void 0 : metadata.expectedDisplayTime) !== null && _b !== void 0 ? _b : performance.now();
    this.frame = { peerIndex: __classPrivateFieldGet(this, _Presentation_peerIndex, "f"), rtpTimestamp: metadata === null || metadata === void 0 ? void 0 : metadata.rtpTimestamp, displayTime };
    const { delayMs } = this;
    if (delayMs === undefined || !(metadata === null || metadata === void 0 ? void 0 : metadata.receiveTime))
        return;
    const transitTimeMs = delayMs - (displayTime - metadata.receiveTime);
    (_a = __classPrivateFieldGet(this, _Presentation_controller, "f")) === null || _a === void 0 ? void 0 : _a.addFrame(delayMs, transitTimeMs);
    if (__classPrivateFieldGet(this, _Presentation_recentFrames, "f").push({ delayMs, transitTimeMs }) > RECENT_FRAME_COUNT)
        __classPrivateFieldGet(this, _Presentation_recentFrames, "f").shift();
    const typicalMs = findMedian(__classPrivateFieldGet(this, _Presentation_recentFrames, "f").map((frame) => frame.transitTimeMs));
    __classPrivateFieldSet(this, _Presentation_baseTransitTimeMs, Math.min(__classPrivateFieldGet(this, _Presentation_baseTransitTimeMs, "f") + BASE_TRANSIT_RISE_MS, typicalMs), "f");
}, _Presentation_updateTarget = function _Presentation_updateTarget() {
    var _a;
    var _b;
    this.targetDelayMs = (_b = __classPrivateFieldGet(this, _Presentation_delaysMs, "f").get(__classPrivateFieldGet(this, _Presentation_peerIndex, "f"))) !== null && _b !== void 0 ? _b : 0;
    (_a = __classPrivateFieldGet(this, _Presentation_controller, "f")) === null || _a === void 0 ? void 0 : _a.setPresentationDelay(this.targetDelayMs);
};
