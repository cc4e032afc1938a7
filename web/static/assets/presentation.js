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
var _Presentation_instances, _Presentation_controller, _Presentation_peerIndex, _Presentation_delaysMs, _Presentation_recordFrame, _Presentation_updateTarget;
import { requestFrameCallback } from "./compatibility.js";
import { DeadlineController } from "./deadline-controller.js";
/** A video timestamp is the frame's capture time in Unix milliseconds times this, modulo 2^32. */
const TICKS_PER_MS = 90;
/** A browser lowers its buffers by 40 to 60 ms a second, so a new session reaches a deadline that falls this much sooner. */
const MIN_LARGE_FALL_MS = 200;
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
        __classPrivateFieldGet(this, _Presentation_instances, "m", _Presentation_updateTarget).call(this);
    }
    handleFrame({ peerIndex, kind, messages, delayMs }) {
        var _a;
        var _b;
        const statedDelayMs = kind === "audio" ? ((_b = (_a = messages[0]) === null || _a === void 0 ? void 0 : _a.delay_ms) !== null && _b !== void 0 ? _b : 0) : delayMs;
        if (statedDelayMs !== undefined)
            __classPrivateFieldGet(this, _Presentation_delaysMs, "f").set(peerIndex, statedDelayMs);
        const previousMs = this.targetDelayMs;
        __classPrivateFieldGet(this, _Presentation_instances, "m", _Presentation_updateTarget).call(this);
        if (this.targetDelayMs > 0 && previousMs - this.targetDelayMs >= MIN_LARGE_FALL_MS)
            this.onLargeFall();
    }
}
_Presentation_controller = new WeakMap(), _Presentation_peerIndex = new WeakMap(), _Presentation_delaysMs = new WeakMap(), _Presentation_instances = new WeakSet(), _Presentation_recordFrame = function _Presentation_recordFrame(metadata) {
    var _a;
    var _b;
    const displayTime = (_b = metadata === null || metadata === void 0 ? void 0 : metadata.expectedDisplayTime) !== null && _b !== void 0 ? _b : performance.now();
    this.frame = { peerIndex: __classPrivateFieldGet(this, _Presentation_peerIndex, "f"), rtpTimestamp: metadata === null || metadata === void 0 ? void 0 : metadata.rtpTimestamp, displayTime };
    const { delayMs } = this;
    if (delayMs === undefined || !(metadata === null || metadata === void 0 ? void 0 : metadata.receiveTime))
        return;
    (_a = __classPrivateFieldGet(this, _Presentation_controller, "f")) === null || _a === void 0 ? void 0 : _a.addFrame(delayMs, delayMs - (displayTime - metadata.receiveTime));
}, _Presentation_updateTarget = function _Presentation_updateTarget() {
    var _a;
    var _b;
    this.targetDelayMs = (_b = __classPrivateFieldGet(this, _Presentation_delaysMs, "f").get(__classPrivateFieldGet(this, _Presentation_peerIndex, "f"))) !== null && _b !== void 0 ? _b : 0;
    (_a = __classPrivateFieldGet(this, _Presentation_controller, "f")) === null || _a === void 0 ? void 0 : _a.setPresentationDelay(this.targetDelayMs);
};
