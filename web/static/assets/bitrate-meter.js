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
var _BitrateMeter_samples;
/** Covers a keyframe interval. */
const WINDOW_MS = 2000;
const FIRST_WINDOW_MS = 300;
export class BitrateMeter {
    constructor() {
        _BitrateMeter_samples.set(this, []);
    }
    addSample(time, byteCount) {
        if (byteCount === 0 && this.bitrate === undefined)
            return;
        __classPrivateFieldSet(this, _BitrateMeter_samples, __classPrivateFieldGet(this, _BitrateMeter_samples, "f").filter((sample) => time - sample.time <= WINDOW_MS && sample.byteCount <= byteCount), "f");
        __classPrivateFieldGet(this, _BitrateMeter_samples, "f").push({ time, byteCount });
        const [first] = __classPrivateFieldGet(this, _BitrateMeter_samples, "f");
        const minWindowMs = this.bitrate === undefined ? FIRST_WINDOW_MS : WINDOW_MS / 2;
        if (time - first.time >= minWindowMs)
            this.bitrate = (8000 * (byteCount - first.byteCount)) / (time - first.time);
    }
}
_BitrateMeter_samples = new WeakMap();
