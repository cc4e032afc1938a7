/** Turns the origin's messages into the cues that an app gets. internal/media/cue/reader.go has the same rules. */
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var _CueFilter_knownIds;
/** A frame that arrives within this time from the origin counts as live. */
const MAX_LIVE_DELAY_MS = 1000;
export class CueFilter {
    constructor(clock) {
        this.clock = clock;
        _CueFilter_knownIds.set(this, new Set());
    }
    /**
     * Returns a function that builds the cue when it fires, unless the cue is known, has expired in a cache, or follows an
     * unknown one. `writeTime` is when the origin had the frame, and `arrivalTime` the `performance.now()` when the page had it.
     */
    admitMessage(message, writeTime, arrivalTime) {
        var _a;
        const { id, key, data, after, age_ms: originAgeMs, ttl_s: ttlSeconds = Infinity } = message;
        if (__classPrivateFieldGet(this, _CueFilter_knownIds, "f").has(id) || (after && !__classPrivateFieldGet(this, _CueFilter_knownIds, "f").has(after)))
            return undefined;
        __classPrivateFieldGet(this, _CueFilter_knownIds, "f").add(id);
        const [postedAt, ttlMs] = [writeTime - originAgeMs, 1000 * ttlSeconds];
        const relayTime = (_a = this.clock.getTime(arrivalTime)) !== null && _a !== void 0 ? _a : writeTime;
        if (relayTime - writeTime > MAX_LIVE_DELAY_MS && relayTime - postedAt >= ttlMs)
            return undefined;
        return () => {
            var _a;
            const now = (_a = this.clock.getTime()) !== null && _a !== void 0 ? _a : relayTime + performance.now() - arrivalTime;
            return { id, key, data, postedAt, ageMs: Math.max(originAgeMs, Math.round(now - postedAt)), ttlMs };
        };
    }
}
_CueFilter_knownIds = new WeakMap();
