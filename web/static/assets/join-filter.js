/**
 * Keeps a player from firing a cue that was deleted or replaced before its join. A connection starts at a cached keyframe,
 * and only the later frames say which of that frame's keyed cues remain. internal/media/cue/join_filter.go has the same rules.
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
var _JoinFilter_keyedIds, _JoinFilter_writeTimes;
export class JoinFilter {
    /** `arrivalTime` is the `performance.now()` of the connection's first frame. */
    constructor(clock, cues, arrivalTime) {
        this.clock = clock;
        this.cues = cues;
        this.arrivalTime = arrivalTime;
        /** Those of the video's latest list of cues. */
        _JoinFilter_keyedIds.set(this, []);
        /** The latest write time that each kind of frame has stated. */
        _JoinFilter_writeTimes.set(this, { audio: 0, video: 0 });
    }
    addFrame({ kind, messages, hasAllCues, writeTime }) {
        if (writeTime)
            __classPrivateFieldGet(this, _JoinFilter_writeTimes, "f")[kind] = writeTime;
        if (hasAllCues)
            __classPrivateFieldSet(this, _JoinFilter_keyedIds, messages.filter(({ key }) => key).map(({ id }) => id), "f");
    }
    /** Returns the messages of a frame that may fire, or undefined until later frames have arrived. */
    selectMessages({ kind, messages, writeTime = Infinity }) {
        var _a;
        const isRemovable = ({ id, key }) => Boolean(key) && !this.cues.isKnown(id);
        // Without a clock, the frames have waited for longer than a backlog takes, so the latest one counts as live.
        const joinTime = (_a = this.clock.getTime(this.arrivalTime)) !== null && _a !== void 0 ? _a : Math.max(__classPrivateFieldGet(this, _JoinFilter_writeTimes, "f").audio, __classPrivateFieldGet(this, _JoinFilter_writeTimes, "f").video);
        if (!messages.some(isRemovable) || writeTime >= joinTime)
            return messages;
        if ((__classPrivateFieldGet(this, _JoinFilter_keyedIds, "f").length === 0 && kind === "video") || __classPrivateFieldGet(this, _JoinFilter_writeTimes, "f").video >= joinTime) {
            return messages.filter((message) => !isRemovable(message) || __classPrivateFieldGet(this, _JoinFilter_keyedIds, "f").includes(message.id));
        }
        // While the show has no video, the audio repeats all its cues in order.
        return kind === "audio" || __classPrivateFieldGet(this, _JoinFilter_writeTimes, "f").audio >= joinTime ? [] : undefined;
    }
}
_JoinFilter_keyedIds = new WeakMap(), _JoinFilter_writeTimes = new WeakMap();
