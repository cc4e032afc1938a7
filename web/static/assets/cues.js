/** Reads the cues in a show's encoded video, and fires each when its frame is on screen. See internal/media/cue. */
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
var _CueReader_instances, _CueReader_knownIds, _CueReader_worker, _CueReader_isStopped, _CueReader_peerIndexes, _CueReader_peerCount, _CueReader_presentedPeerIndex, _CueReader_presentedFrame, _CueReader_pendingCues, _CueReader_onAllFired, _CueReader_clockOffsetMs, _CueReader_clockSkewMs, _CueReader_heldFrames, _CueReader_startWorker, _CueReader_readRelayClock, _CueReader_handleFrame, _CueReader_releaseFrames, _CueReader_scheduleCues, _CueReader_handlePresentation, _CueReader_fireDueCues, _CueReader_fireCuesThrough;
import { callApp } from "./compatibility.js";
import { sleep } from "./connection.js";
/** A hidden or paused element presents no frames. Its cues fire after this time, which exceeds the playout delay. */
const PRESENTATION_TIMEOUT_MS = 3000;
/** A frame that arrives within this time from the origin counts as live. */
const MAX_LIVE_DELAY_MS = 1000;
/** The first cues wait this long for the relay's time, which arrives with each sender report. */
const CLOCK_TIMEOUT_MS = 2500;
const CLOCK_POLL_INTERVAL_MS = 100;
/** Returns the relay's clock minus `performance.now()`, once `peer` has a sender report. */
async function measureClockOffset(peer) {
    const entries = [];
    (await peer.getStats()).forEach((entry) => entries.push(entry));
    const current = entries.find(({ type }) => type === "peer-connection");
    const report = entries.find(({ type }) => type === "remote-outbound-rtp");
    if (!current || !(report === null || report === void 0 ? void 0 : report.remoteTimestamp))
        return undefined;
    return report.remoteTimestamp + (current.timestamp - report.timestamp) - performance.now();
}
/** Changes when the device's clock steps, and when `performance.now()` stands still in a suspension. */
const measureClockSkew = () => Date.now() - performance.now();
/** Runs in a worker, and so can use nothing else of this module. */
function runWorker() {
    const marker = "liverelay-cues-1";
    const decoder = new TextDecoder();
    const findMessages = (data) => {
        for (let index = 0; index + 3 < data.length; index++) {
            if (data[index] !== 0 || data[index + 1] !== 0 || data[index + 2] !== 1)
                continue;
            const nalType = data[index + 3] & 0x1f;
            const isSlice = nalType === 1 || nalType === 5;
            if (isSlice)
                break;
            const isUserData = nalType === 6 && data[index + 4] === 5;
            if (!isUserData)
                continue;
            let sizeIndex = index + 5;
            let size = 0;
            for (; data[sizeIndex] === 0xff; sizeIndex++)
                size += 0xff;
            const payload = decoder.decode(data.subarray(sizeIndex + 1, sizeIndex + 1 + size + data[sizeIndex]));
            if (payload.startsWith(marker))
                return payload.slice(marker.length);
        }
        return undefined;
    };
    addEventListener("rtctransform", (event) => {
        const { transformer } = event;
        const reader = new TransformStream({
            transform(frame, controller) {
                var _a;
                const text = findMessages(new Uint8Array(frame.data));
                const rtpTimestamp = (_a = frame.getMetadata().rtpTimestamp) !== null && _a !== void 0 ? _a : frame.timestamp;
                if (text)
                    postMessage(`{"peerIndex":${transformer.options},"rtpTimestamp":${rtpTimestamp},"messages":${text}}`);
                controller.enqueue(frame);
            },
        });
        // The streams fail when the connection closes.
        transformer.readable.pipeThrough(reader).pipeTo(transformer.writable).catch(() => { });
    });
    postMessage("ready");
}
export class CueReader {
    constructor(video, onCue) {
        _CueReader_instances.add(this);
        this.video = video;
        this.onCue = onCue;
        _CueReader_knownIds.set(this, new Set());
        _CueReader_worker.set(this, void 0);
        _CueReader_isStopped.set(this, false);
        _CueReader_peerIndexes.set(this, new WeakMap());
        _CueReader_peerCount.set(this, 0);
        /** The index of the connection whose frames the element presents. */
        _CueReader_presentedPeerIndex.set(this, -1);
        /** The frame on screen. It stays there until the next connection has a frame. */
        _CueReader_presentedFrame.set(this, void 0);
        /** Oldest first. */
        _CueReader_pendingCues.set(this, []);
        _CueReader_onAllFired.set(this, void 0);
        /** The relay's clock minus `performance.now()`. The device's own clock may be wrong. */
        _CueReader_clockOffsetMs.set(this, void 0);
        /** The result of `measureClockSkew` when that was measured. */
        _CueReader_clockSkewMs.set(this, 0);
        /** The frames that wait for `#clockOffsetMs`. It is undefined once that wait has ended. */
        _CueReader_heldFrames.set(this, []);
        _CueReader_handlePresentation.set(this, (_now, { rtpTimestamp }) => {
            if (__classPrivateFieldGet(this, _CueReader_isStopped, "f"))
                return;
            this.video.requestVideoFrameCallback(__classPrivateFieldGet(this, _CueReader_handlePresentation, "f"));
            __classPrivateFieldSet(this, _CueReader_presentedFrame, { peerIndex: __classPrivateFieldGet(this, _CueReader_presentedPeerIndex, "f"), rtpTimestamp }, "f");
            __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_fireDueCues).call(this);
        });
        this.initialization = __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_startWorker).call(this).catch(() => console.warn("liverelay: no cue will fire: they need RTCRtpScriptTransform, and a worker from a blob: URL"));
        video.requestVideoFrameCallback(__classPrivateFieldGet(this, _CueReader_handlePresentation, "f"));
    }
    /** Chromium bypasses a transform unless it is set in the task that creates the receiver. */
    attachPeer(peer) {
        var _a;
        var _b, _c;
        const peerIndex = (__classPrivateFieldSet(this, _CueReader_peerCount, (_c = __classPrivateFieldGet(this, _CueReader_peerCount, "f"), _b = _c++, _c), "f"), _b);
        __classPrivateFieldGet(this, _CueReader_peerIndexes, "f").set(peer, peerIndex);
        if (Math.abs(measureClockSkew() - __classPrivateFieldGet(this, _CueReader_clockSkewMs, "f")) > MAX_LIVE_DELAY_MS)
            (_a = __classPrivateFieldGet(this, _CueReader_heldFrames, "f")) !== null && _a !== void 0 ? _a : __classPrivateFieldSet(this, _CueReader_heldFrames, [], "f");
        const setTransform = () => {
            var _a;
            const receiver = peer.getReceivers().find(({ track }) => track.kind === "video");
            if (receiver && __classPrivateFieldGet(this, _CueReader_worker, "f"))
                (_a = receiver.transform) !== null && _a !== void 0 ? _a : (receiver.transform = new RTCRtpScriptTransform(__classPrivateFieldGet(this, _CueReader_worker, "f"), peerIndex));
        };
        setTransform();
        peer.addEventListener("track", setTransform);
        peer.addEventListener("connectionstatechange", () => void __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_readRelayClock).call(this, peer).catch(() => { }));
    }
    /** Call it when the element starts to play `peer`, which `attachPeer` has received before. */
    setPresentedPeer(peer) {
        __classPrivateFieldSet(this, _CueReader_presentedPeerIndex, __classPrivateFieldGet(this, _CueReader_peerIndexes, "f").get(peer), "f");
    }
    get hasPendingCues() {
        return __classPrivateFieldGet(this, _CueReader_pendingCues, "f").length > 0;
    }
    /** Resolves when the last pending cue fires, or after `timeoutMs`. */
    waitForPendingCues(timeoutMs) {
        return new Promise((resolve) => {
            __classPrivateFieldSet(this, _CueReader_onAllFired, resolve, "f");
            setTimeout(resolve, timeoutMs);
        });
    }
    /** Fires the cues whose frames will not be presented, before it returns. */
    fireRemainingCues() {
        __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_releaseFrames).call(this);
        for (const { cue } of __classPrivateFieldGet(this, _CueReader_pendingCues, "f").splice(0))
            if (!__classPrivateFieldGet(this, _CueReader_isStopped, "f"))
                callApp(this.onCue, cue);
    }
    stop() {
        __classPrivateFieldSet(this, _CueReader_isStopped, true, "f");
        void this.initialization.then(() => { var _a; return (_a = __classPrivateFieldGet(this, _CueReader_worker, "f")) === null || _a === void 0 ? void 0 : _a.terminate(); });
    }
}
_CueReader_knownIds = new WeakMap(), _CueReader_worker = new WeakMap(), _CueReader_isStopped = new WeakMap(), _CueReader_peerIndexes = new WeakMap(), _CueReader_peerCount = new WeakMap(), _CueReader_presentedPeerIndex = new WeakMap(), _CueReader_presentedFrame = new WeakMap(), _CueReader_pendingCues = new WeakMap(), _CueReader_onAllFired = new WeakMap(), _CueReader_clockOffsetMs = new WeakMap(), _CueReader_clockSkewMs = new WeakMap(), _CueReader_heldFrames = new WeakMap(), _CueReader_handlePresentation = new WeakMap(), _CueReader_instances = new WeakSet(), _CueReader_startWorker = async function _CueReader_startWorker() {
    if (!("RTCRtpScriptTransform" in window))
        throw new Error("RTCRtpScriptTransform is undefined");
    // A worker's script must have the page's origin, which this module may not have.
    const url = URL.createObjectURL(new Blob([`(${runWorker})()`], { type: "text/javascript" }));
    const worker = new Worker(url);
    await new Promise((resolve, reject) => {
        worker.onmessage = resolve;
        worker.onerror = reject;
    }).finally(() => URL.revokeObjectURL(url));
    worker.onmessage = ({ data }) => __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_handleFrame).call(this, JSON.parse(data));
    __classPrivateFieldSet(this, _CueReader_worker, worker, "f");
}, _CueReader_readRelayClock = async function _CueReader_readRelayClock(peer) {
    while (peer.connectionState === "connected" && !__classPrivateFieldGet(this, _CueReader_isStopped, "f")) {
        const offsetMs = await measureClockOffset(peer);
        if (offsetMs !== undefined) {
            __classPrivateFieldSet(this, _CueReader_clockOffsetMs, offsetMs, "f");
            __classPrivateFieldSet(this, _CueReader_clockSkewMs, measureClockSkew(), "f");
            __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_releaseFrames).call(this);
            return;
        }
        await sleep(CLOCK_POLL_INTERVAL_MS);
    }
}, _CueReader_handleFrame = function _CueReader_handleFrame(frame) {
    var _a;
    const arrivalTime = performance.now();
    if (__classPrivateFieldGet(this, _CueReader_heldFrames, "f")) {
        __classPrivateFieldGet(this, _CueReader_heldFrames, "f").push({ frame, arrivalTime });
        setTimeout(() => __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_releaseFrames).call(this), CLOCK_TIMEOUT_MS);
    }
    else {
        __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_scheduleCues).call(this, frame, arrivalTime);
        // A busy page can get the worker's message after the frame's presentation.
        if (((_a = __classPrivateFieldGet(this, _CueReader_presentedFrame, "f")) === null || _a === void 0 ? void 0 : _a.rtpTimestamp) !== undefined)
            __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_fireDueCues).call(this);
    }
}, _CueReader_releaseFrames = function _CueReader_releaseFrames() {
    var _a;
    for (const { frame, arrivalTime } of (_a = __classPrivateFieldGet(this, _CueReader_heldFrames, "f")) !== null && _a !== void 0 ? _a : [])
        __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_scheduleCues).call(this, frame, arrivalTime);
    __classPrivateFieldSet(this, _CueReader_heldFrames, undefined, "f");
}, _CueReader_scheduleCues = function _CueReader_scheduleCues({ peerIndex, rtpTimestamp, messages }, arrivalTime) {
    var _a, _b;
    var _c, _d;
    const delayMs = arrivalTime + ((_c = __classPrivateFieldGet(this, _CueReader_clockOffsetMs, "f")) !== null && _c !== void 0 ? _c : NaN) - ((_d = (_a = messages[0]) === null || _a === void 0 ? void 0 : _a.time_ms) !== null && _d !== void 0 ? _d : NaN);
    const isCached = delayMs > MAX_LIVE_DELAY_MS;
    for (const { id, data, age_ms: originAgeMs, ttl_s: ttlSeconds = Infinity } of messages) {
        const ageMs = originAgeMs + (isCached ? Math.round(delayMs) : 0);
        const isExpired = isCached && ageMs >= 1000 * ttlSeconds;
        if (!__classPrivateFieldGet(this, _CueReader_knownIds, "f").has(id) && !isExpired) {
            const pending = { cue: { id, data, ageMs, ttlMs: 1000 * ttlSeconds, rtpTimestamp }, timestamps: new Map() };
            __classPrivateFieldGet(this, _CueReader_pendingCues, "f").push(pending);
            setTimeout(() => __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_fireCuesThrough).call(this, pending), PRESENTATION_TIMEOUT_MS);
        }
        __classPrivateFieldGet(this, _CueReader_knownIds, "f").add(id);
        const timestamps = (_b = __classPrivateFieldGet(this, _CueReader_pendingCues, "f").find(({ cue }) => cue.id === id)) === null || _b === void 0 ? void 0 : _b.timestamps;
        if (timestamps && !timestamps.has(peerIndex))
            timestamps.set(peerIndex, rtpTimestamp);
    }
}, _CueReader_fireDueCues = function _CueReader_fireDueCues() {
    const { peerIndex, rtpTimestamp } = __classPrivateFieldGet(this, _CueReader_presentedFrame, "f");
    const isDue = ({ timestamps }) => {
        const cueTimestamp = timestamps.get(peerIndex);
        // The conversion to 32 bits handles the timestamp's wraparound.
        return cueTimestamp !== undefined && (rtpTimestamp === undefined || ((rtpTimestamp - cueTimestamp) | 0) >= 0);
    };
    for (const pending of __classPrivateFieldGet(this, _CueReader_pendingCues, "f").filter(isDue))
        __classPrivateFieldGet(this, _CueReader_instances, "m", _CueReader_fireCuesThrough).call(this, pending, peerIndex);
}, _CueReader_fireCuesThrough = function _CueReader_fireCuesThrough(last, peerIndex = __classPrivateFieldGet(this, _CueReader_presentedPeerIndex, "f")) {
    var _a;
    var _b;
    for (const { cue, timestamps } of __classPrivateFieldGet(this, _CueReader_pendingCues, "f").splice(0, __classPrivateFieldGet(this, _CueReader_pendingCues, "f").indexOf(last) + 1)) {
        cue.rtpTimestamp = (_b = timestamps.get(peerIndex)) !== null && _b !== void 0 ? _b : cue.rtpTimestamp;
        if (!__classPrivateFieldGet(this, _CueReader_isStopped, "f"))
            queueMicrotask(() => this.onCue(cue)); // An exception in the app loses no other cue.
    }
    if (__classPrivateFieldGet(this, _CueReader_pendingCues, "f").length === 0)
        (_a = __classPrivateFieldGet(this, _CueReader_onAllFired, "f")) === null || _a === void 0 ? void 0 : _a.call(this);
};
