/**
 * Steers one connection's buffers to the show's presentation delay. The relay requests a little less than that delay
 * in the playout-delay extension, and the browser uses the larger of both values. See journal/browser-deadline.md.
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
var _DeadlineController_instances, _DeadlineController_presentationDelayMs, _DeadlineController_delaysMs, _DeadlineController_transitTimesMs, _DeadlineController_isFollowing, _DeadlineController_frameTime, _DeadlineController_targetsMs, _DeadlineController_updateAudioTarget, _DeadlineController_setTarget;
/** Each correction follows the median of this many frames, which single late frames do not move. */
const WINDOW_FRAME_COUNT = 9;
/** Frames appear on the display's grid of about 17 ms. */
const TOLERANCE_MS = 10;
/** A larger correction would be a visible stop. Frames are often late for reasons that a lower target does not remove. */
const MAX_RISE_MS = 60;
const MAX_FALL_MS = 15;
/** The usual time that the decoder and the display add to the video's buffer. */
const DISPLAY_DELAY_MS = 15;
/** How far the browser's estimate of the arrival times may be from their median. */
const MAX_ERROR_MS = 100;
/** Keeps the audio slightly early, because the browser's A/V sync would delay the video for late audio. */
const AUDIO_MARGIN_MS = 20;
/** A larger `jitterBufferTarget` is a RangeError. */
const MAX_TARGET_MS = 4000;
/** Applies until a video frame has been presented. */
const USUAL_TRANSIT_TIME_MS = 100;
/** Each change of the audio's target costs some time stretching. */
const AUDIO_TOLERANCE_MS = 40;
/** After this long without a frame, a follower goes by the transit time of the show that it follows. */
const FRAME_TIMEOUT_MS = 2000;
export const findMedian = (values) => [...values].sort((a, b) => a - b)[values.length >> 1];
const clamp = (value, low, high) => Math.min(Math.max(value, low), high);
/** Returns the audio's target for a delay from the capture, of which the way to the browser takes `transitTimeMs`. */
export const computeAudioTarget = (delayMs, transitTimeMs = USUAL_TRANSIT_TIME_MS) => Math.max(0, delayMs - transitTimeMs - AUDIO_MARGIN_MS);
export class DeadlineController {
    constructor(peer) {
        _DeadlineController_instances.add(this);
        this.peer = peer;
        _DeadlineController_presentationDelayMs.set(this, 0);
        _DeadlineController_delaysMs.set(this, []);
        _DeadlineController_transitTimesMs.set(this, []);
        /** True if the delay is that of another show, of which the relay knows nothing. */
        _DeadlineController_isFollowing.set(this, false);
        _DeadlineController_frameTime.set(this, -Infinity);
        _DeadlineController_targetsMs.set(this, { audio: 0, video: 0 });
    }
    /** `delayMs` is 0 for a show without a deadline. */
    setPresentationDelay(delayMs) {
        if (delayMs === __classPrivateFieldGet(this, _DeadlineController_presentationDelayMs, "f"))
            return;
        __classPrivateFieldSet(this, _DeadlineController_presentationDelayMs, delayMs, "f");
        // The relay moves the video gradually.
        __classPrivateFieldGet(this, _DeadlineController_instances, "m", _DeadlineController_setTarget).call(this, "video", 0);
        __classPrivateFieldGet(this, _DeadlineController_instances, "m", _DeadlineController_setTarget).call(this, "audio", computeAudioTarget(delayMs));
    }
    /** Steers to the delay of another show, which may change at each call. */
    followDelay(delayMs, transitTimeMs = USUAL_TRANSIT_TIME_MS) {
        var _a, _b;
        _a = this, _b = this, [({ set value(_c) { __classPrivateFieldSet(_a, _DeadlineController_presentationDelayMs, _c, "f"); } }).value, ({ set value(_c) { __classPrivateFieldSet(_b, _DeadlineController_isFollowing, _c, "f"); } }).value] = [delayMs, true];
        if (performance.now() - __classPrivateFieldGet(this, _DeadlineController_frameTime, "f") < FRAME_TIMEOUT_MS)
            return;
        if (__classPrivateFieldGet(this, _DeadlineController_instances, "m", _DeadlineController_updateAudioTarget).call(this, delayMs - transitTimeMs))
            __classPrivateFieldGet(this, _DeadlineController_instances, "m", _DeadlineController_setTarget).call(this, "video", delayMs - transitTimeMs - DISPLAY_DELAY_MS);
    }
    /** Takes a presented frame's times from its capture to the screen, and to its arrival. */
    addFrame(delayMs, transitTimeMs) {
        if (__classPrivateFieldGet(this, _DeadlineController_presentationDelayMs, "f") === 0)
            return;
        __classPrivateFieldSet(this, _DeadlineController_frameTime, performance.now(), "f");
        __classPrivateFieldGet(this, _DeadlineController_transitTimesMs, "f").push(transitTimeMs);
        if (__classPrivateFieldGet(this, _DeadlineController_delaysMs, "f").push(delayMs) < WINDOW_FRAME_COUNT)
            return;
        const errorMs = __classPrivateFieldGet(this, _DeadlineController_presentationDelayMs, "f") - findMedian(__classPrivateFieldGet(this, _DeadlineController_delaysMs, "f").splice(0));
        const remainingMs = __classPrivateFieldGet(this, _DeadlineController_presentationDelayMs, "f") - findMedian(__classPrivateFieldGet(this, _DeadlineController_transitTimesMs, "f").splice(0));
        __classPrivateFieldGet(this, _DeadlineController_instances, "m", _DeadlineController_updateAudioTarget).call(this, remainingMs);
        // The relay removes a large error from the show's own delay by itself.
        if (Math.abs(errorMs) <= TOLERANCE_MS || (Math.abs(errorMs) > MAX_ERROR_MS && !__classPrivateFieldGet(this, _DeadlineController_isFollowing, "f")))
            return;
        // The target has no effect while the relay's is larger, so it must not drift far below the expected value.
        const expectedMs = remainingMs - DISPLAY_DELAY_MS;
        const nextMs = __classPrivateFieldGet(this, _DeadlineController_targetsMs, "f").video > 0 ? __classPrivateFieldGet(this, _DeadlineController_targetsMs, "f").video + clamp(errorMs, -MAX_FALL_MS, MAX_RISE_MS) : expectedMs;
        __classPrivateFieldGet(this, _DeadlineController_instances, "m", _DeadlineController_setTarget).call(this, "video", clamp(nextMs, expectedMs - MAX_ERROR_MS, expectedMs + MAX_ERROR_MS));
    }
}
_DeadlineController_presentationDelayMs = new WeakMap(), _DeadlineController_delaysMs = new WeakMap(), _DeadlineController_transitTimesMs = new WeakMap(), _DeadlineController_isFollowing = new WeakMap(), _DeadlineController_frameTime = new WeakMap(), _DeadlineController_targetsMs = new WeakMap(), _DeadlineController_instances = new WeakSet(), _DeadlineController_updateAudioTarget = function _DeadlineController_updateAudioTarget(remainingMs) {
    const targetMs = computeAudioTarget(remainingMs, 0);
    const isOutdated = Math.abs(targetMs - __classPrivateFieldGet(this, _DeadlineController_targetsMs, "f").audio) > AUDIO_TOLERANCE_MS;
    if (isOutdated)
        __classPrivateFieldGet(this, _DeadlineController_instances, "m", _DeadlineController_setTarget).call(this, "audio", targetMs);
    return isOutdated;
}, _DeadlineController_setTarget = function _DeadlineController_setTarget(kind, requestedMs) {
    const targetMs = (__classPrivateFieldGet(this, _DeadlineController_targetsMs, "f")[kind] = clamp(requestedMs, 0, MAX_TARGET_MS));
    const receiver = this.peer.getReceivers().find(({ track }) => track.kind === kind);
    // Chrome before 124 has only the second name, in seconds.
    if (receiver)
        Object.assign(receiver, "jitterBufferTarget" in receiver ? { jitterBufferTarget: targetMs } : { playoutDelayHint: targetMs / 1000 });
};
