/** Lengthens a publisher's silence timeout while its reconnections do not help. See journal/phone-publisher.md. */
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
var _SilenceBackoff_silenceCount, _SilenceBackoff_timelyStartTime, _SilenceBackoff_lateTime;
/** A reconnection has helped if its origin has answered without lateness for this long. */
const HELPFUL_DURATION_MS = 5000;
/** An answer is late after half of the shortest timeout. */
const LATE_ANSWER_MS = 500;
/** All times are readings of `performance.now`. */
export class SilenceBackoff {
    constructor() {
        /** The sessions in a row that have ended in silence. */
        _SilenceBackoff_silenceCount.set(this, 0);
        /** The start of the session, or the end of its latest late answer. */
        _SilenceBackoff_timelyStartTime.set(this, -Infinity);
        /** When a silence was last seen to exceed LATE_ANSWER_MS. */
        _SilenceBackoff_lateTime.set(this, -Infinity);
    }
    recordSession(now, followsSilence) {
        __classPrivateFieldSet(this, _SilenceBackoff_silenceCount, followsSilence ? __classPrivateFieldGet(this, _SilenceBackoff_silenceCount, "f") + 1 : 0, "f");
        __classPrivateFieldSet(this, _SilenceBackoff_timelyStartTime, now, "f");
    }
    /** Takes each measurement of a silence, and returns the factor of its timeout. */
    recordSilence(now, silenceMs) {
        const startTime = now - silenceMs;
        if (__classPrivateFieldGet(this, _SilenceBackoff_lateTime, "f") <= startTime)
            __classPrivateFieldSet(this, _SilenceBackoff_timelyStartTime, Math.max(__classPrivateFieldGet(this, _SilenceBackoff_timelyStartTime, "f"), __classPrivateFieldGet(this, _SilenceBackoff_lateTime, "f")), "f");
        if (silenceMs > LATE_ANSWER_MS)
            __classPrivateFieldSet(this, _SilenceBackoff_lateTime, now, "f");
        if (startTime - __classPrivateFieldGet(this, _SilenceBackoff_timelyStartTime, "f") >= HELPFUL_DURATION_MS)
            __classPrivateFieldSet(this, _SilenceBackoff_silenceCount, 0, "f");
        return 2 ** Math.max(__classPrivateFieldGet(this, _SilenceBackoff_silenceCount, "f") - 1, 0);
    }
}
_SilenceBackoff_silenceCount = new WeakMap(), _SilenceBackoff_timelyStartTime = new WeakMap(), _SilenceBackoff_lateTime = new WeakMap();
