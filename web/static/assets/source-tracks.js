/** Keeps a publisher's senders on the app's current tracks, and notices a track that no longer delivers. */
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
var _SourceTracks_assignedTracks, _SourceTracks_states, _SourceTracks_frameCount, _SourceTracks_frameTime, _SourceTracks_latestUpdate;
const KINDS = ["audio", "video"];
/** Players report the video as missing after the same time. */
const STALL_TIMEOUT_MS = 2000;
/** A sender's own track is null while the stream has none of its kind. */
export function listSenders(peer, kind) {
    return peer.getTransceivers().filter(({ receiver }) => receiver.track.kind === kind).map(({ sender }) => sender);
}
export class SourceTracks {
    constructor(stream, onStateChange) {
        this.stream = stream;
        this.onStateChange = onStateChange;
        /** The track that each sender had after the latest update. Another one comes from the app's own `replaceTrack`. */
        _SourceTracks_assignedTracks.set(this, new WeakMap());
        _SourceTracks_states.set(this, new Map());
        _SourceTracks_frameCount.set(this, 0);
        _SourceTracks_frameTime.set(this, 0);
        _SourceTracks_latestUpdate.set(this, Promise.resolve());
    }
    /** Returns the stream's track of `kind`, and prefers one that has not ended. */
    getTrack(kind) {
        var _a;
        const tracks = this.stream.getTracks().filter((track) => track.kind === kind);
        return (_a = tracks.find(({ readyState }) => readyState === "live")) !== null && _a !== void 0 ? _a : tracks[0];
    }
    /** Makes `track` the stream's only track of its kind. */
    setTrack(track) {
        this.stream.addTrack(track);
        for (const other of this.stream.getTracks())
            if (other.kind === track.kind && other !== track)
                this.stream.removeTrack(other);
    }
    /** Reports whether `peer` has a sender for each kind of track that the stream has now. */
    canSend(peer) {
        return KINDS.every((kind) => !this.getTrack(kind) || listSenders(peer, kind).length > 0);
    }
    /** Call it for each new sender. */
    recordSender(sender) {
        __classPrivateFieldGet(this, _SourceTracks_assignedTracks, "f").set(sender, sender.track);
    }
    /** Gives the senders of `peer` the stream's tracks. It rejects if `peer` has closed. */
    updateSenders(peer) {
        const update = async (kind) => {
            var _a;
            const senders = listSenders(peer, kind);
            const replaced = senders.find((sender) => sender.track !== __classPrivateFieldGet(this, _SourceTracks_assignedTracks, "f").get(sender));
            if (replaced === null || replaced === void 0 ? void 0 : replaced.track)
                this.setTrack(replaced.track);
            else if (replaced)
                return; // The app has paused this sender.
            const track = (_a = this.getTrack(kind)) !== null && _a !== void 0 ? _a : null;
            for (const sender of senders) {
                if (sender.track !== track)
                    await sender.replaceTrack(track);
                this.recordSender(sender);
            }
        };
        // During a replacement, a sender's track would look like the app's own choice.
        return (__classPrivateFieldSet(this, _SourceTracks_latestUpdate, __classPrivateFieldGet(this, _SourceTracks_latestUpdate, "f").catch(() => { }).then(() => Promise.all(KINDS.map(update))), "f"));
    }
    /** `frameCount` is the session's count of sent video frames. It is undefined while there is no working session. */
    updateStates(frameCount) {
        var _a;
        const expectsFrames = frameCount !== undefined && ((_a = this.getTrack("video")) === null || _a === void 0 ? void 0 : _a.readyState) === "live";
        if (!expectsFrames || frameCount !== __classPrivateFieldGet(this, _SourceTracks_frameCount, "f"))
            __classPrivateFieldSet(this, _SourceTracks_frameTime, performance.now(), "f");
        const hasNewFrame = frameCount !== undefined && frameCount > __classPrivateFieldGet(this, _SourceTracks_frameCount, "f");
        __classPrivateFieldSet(this, _SourceTracks_frameCount, frameCount !== null && frameCount !== void 0 ? frameCount : __classPrivateFieldGet(this, _SourceTracks_frameCount, "f"), "f");
        for (const kind of KINDS) {
            const track = this.getTrack(kind);
            const previous = __classPrivateFieldGet(this, _SourceTracks_states, "f").get(kind);
            if (!track && !previous)
                continue;
            const lacksFrames = previous === "stalled" ? !hasNewFrame : performance.now() - __classPrivateFieldGet(this, _SourceTracks_frameTime, "f") > STALL_TIMEOUT_MS;
            const isStalled = kind === "video" ? lacksFrames : track === null || track === void 0 ? void 0 : track.muted;
            const state = (track === null || track === void 0 ? void 0 : track.readyState) !== "live" ? "ended" : isStalled ? "stalled" : "sending";
            __classPrivateFieldGet(this, _SourceTracks_states, "f").set(kind, state);
            if (state !== (previous !== null && previous !== void 0 ? previous : "sending"))
                this.onStateChange(kind, state);
        }
    }
}
_SourceTracks_assignedTracks = new WeakMap(), _SourceTracks_states = new WeakMap(), _SourceTracks_frameCount = new WeakMap(), _SourceTracks_frameTime = new WeakMap(), _SourceTracks_latestUpdate = new WeakMap();
