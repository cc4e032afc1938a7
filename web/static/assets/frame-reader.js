/** Reads the messages that a show's origin writes into its encoded video and audio. See internal/media/cue. */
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
var _FrameReader_worker, _FrameReader_usesEncodedStreams, _FrameReader_peerIndexes;
/** Passes on each frame, and calls `post` with FrameMessages as JSON. It also runs in a worker, and so can use nothing else of this module. */
function readFrames({ readable, writable }, { peerIndex, kind, holdMs }, post) {
    const cueMarker = "liverelay-cues-1";
    const delayMarker = "liverelay-time-1";
    // No cue's data can match, because the marker would end in a string, and `revision` follow that string at once.
    const guestListPattern = /liverelay-gsts-1(\{"revision":\d+,"guests":\[(?:"(?:[^"\\]|\\.)*"|[^"\]])*\]\})/;
    const decoder = new TextDecoder();
    // A keyframe without a delay means 0. Chromium also delivers a keyframe whose first packets are lost, without its SPS.
    const listSeiPayloads = (data) => {
        const payloads = [];
        for (let index = 0; index + 3 < data.length; index++) {
            if (data[index] !== 0 || data[index + 1] !== 0 || data[index + 2] !== 1)
                continue;
            const nalType = data[index + 3] & 0x1f;
            const isSlice = nalType === 1 || nalType === 5;
            if (isSlice)
                break;
            if (nalType === 7)
                payloads.push(`${delayMarker}0`);
            const isUserData = nalType === 6 && data[index + 4] === 5;
            if (!isUserData)
                continue;
            let sizeIndex = index + 5;
            let size = 0;
            for (; data[sizeIndex] === 0xff; sizeIndex++)
                size += 0xff;
            payloads.push(decoder.decode(data.subarray(sizeIndex + 1, sizeIndex + 1 + size + data[sizeIndex])));
        }
        return payloads;
    };
    // The padding of an Opus packet ends with the cues' "}]" or the guest list's "]}". With RED, the previous packet comes first.
    const listPaddings = (data) => {
        var _a;
        var _b;
        const ending = (data[data.length - 2] << 8) | data[data.length - 1];
        if (ending !== 0x7d5d && ending !== 0x5d7d)
            return [];
        const text = decoder.decode(data);
        const paddings = [(_b = (_a = text.match(guestListPattern)) === null || _a === void 0 ? void 0 : _a[0]) !== null && _b !== void 0 ? _b : ""];
        for (let index = text.indexOf(cueMarker); index >= 0; index = text.indexOf(cueMarker, index + 1))
            paddings.push(text.slice(index));
        return paddings;
    };
    const parseMessages = (payloads) => {
        for (const payload of payloads) {
            try {
                const messages = payload.startsWith(cueMarker) && JSON.parse(payload.slice(cueMarker.length));
                if (Array.isArray(messages))
                    return messages;
            }
            catch {
                // The marker is in the previous packet, or inside a cue's data.
            }
        }
        return [];
    };
    const parseGuestList = (payloads) => {
        const json = payloads.map((payload) => { var _a; return (_a = payload.match(guestListPattern)) === null || _a === void 0 ? void 0 : _a[1]; }).find(Boolean);
        try {
            return json && JSON.parse(json);
        }
        catch {
            return undefined; // An exception would end the stream.
        }
    };
    const heldFrames = [];
    let releaseTime;
    let previousDelayMs = 0;
    const transform = (frame, controller) => {
        var _a;
        var _b;
        const payloads = (kind === "video" ? listSeiPayloads : listPaddings)(new Uint8Array(frame.data));
        const delayText = (_a = payloads.filter((payload) => payload.startsWith(delayMarker)).pop()) === null || _a === void 0 ? void 0 : _a.slice(delayMarker.length);
        const delayMs = delayText ? Number(delayText) : previousDelayMs;
        const messages = parseMessages(payloads);
        const guestList = parseGuestList(payloads);
        if (messages.length > 0 || guestList || delayMs !== previousDelayMs) {
            const rtpTimestamp = (_b = frame.getMetadata().rtpTimestamp) !== null && _b !== void 0 ? _b : frame.timestamp;
            post(JSON.stringify({ peerIndex, kind, rtpTimestamp, messages, guestList, delayMs: delayMs === previousDelayMs ? undefined : delayMs }));
        }
        previousDelayMs = delayMs;
        releaseTime !== null && releaseTime !== void 0 ? releaseTime : (releaseTime = performance.now() + holdMs);
        heldFrames.push(frame);
        if (performance.now() >= releaseTime)
            for (const heldFrame of heldFrames.splice(0))
                controller.enqueue(heldFrame);
    };
    // The streams fail when the connection closes.
    readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable).catch(() => { });
}
function runWorker(read) {
    addEventListener("rtctransform", (event) => {
        const { transformer } = event;
        read(transformer, transformer.options, (json) => postMessage(json));
    });
    postMessage("ready");
}
/** All players of a page share one worker. */
let sharedWorker;
let peerCount = 0;
const handlers = new Map();
function dispatchMessages(json) {
    var _a;
    const frame = JSON.parse(json);
    (_a = handlers.get(frame.peerIndex)) === null || _a === void 0 ? void 0 : _a(frame);
}
/** Resolves once the worker runs. Media through a worker that does not run would never play. */
async function startWorker() {
    if (typeof RTCRtpScriptTransform !== "function")
        return undefined;
    // A worker's script must have the page's origin, which this module may not have.
    const url = URL.createObjectURL(new Blob([`(${runWorker})(${readFrames})`], { type: "text/javascript" }));
    try {
        const worker = new Worker(url);
        await new Promise((resolve, reject) => {
            worker.onmessage = resolve;
            worker.onerror = reject;
        });
        worker.onmessage = ({ data }) => dispatchMessages(data);
        return worker;
    }
    catch {
        console.warn("liverelay: the page forbids the worker that reads cues, which needs the policy worker-src blob:");
        return undefined;
    }
    finally {
        URL.revokeObjectURL(url);
    }
}
export class FrameReader {
    /** `handleFrame` runs until `signal` aborts. */
    constructor(signal, handleFrame) {
        this.signal = signal;
        this.handleFrame = handleFrame;
        _FrameReader_worker.set(this, void 0);
        _FrameReader_usesEncodedStreams.set(this, false);
        _FrameReader_peerIndexes.set(this, new WeakMap());
        sharedWorker !== null && sharedWorker !== void 0 ? sharedWorker : (sharedWorker = startWorker());
        this.initialization = sharedWorker.then((worker) => {
            __classPrivateFieldSet(this, _FrameReader_worker, worker, "f");
            __classPrivateFieldSet(this, _FrameReader_usesEncodedStreams, !worker && typeof RTCRtpReceiver === "function" && "createEncodedStreams" in RTCRtpReceiver.prototype, "f");
            return worker !== undefined || __classPrivateFieldGet(this, _FrameReader_usesEncodedStreams, "f");
        });
    }
    /** The options that a connection needs for `attachPeer`. */
    get peerConfiguration() {
        return { encodedInsertableStreams: __classPrivateFieldGet(this, _FrameReader_usesEncodedStreams, "f") };
    }
    getPeerIndex(peer) {
        return __classPrivateFieldGet(this, _FrameReader_peerIndexes, "f").get(peer);
    }
    /**
     * Chromium bypasses a transform unless it is set in the task that creates the receiver. The sound starts with a buffer
     * of `audioBufferMs`, which the browser by itself would reach only by 0.15 s a second.
     */
    attachPeer(peer, audioBufferMs) {
        const peerIndex = peerCount++;
        __classPrivateFieldGet(this, _FrameReader_peerIndexes, "f").set(peer, peerIndex);
        if (!this.signal.aborted)
            handlers.set(peerIndex, this.handleFrame);
        this.signal.addEventListener("abort", () => handlers.delete(peerIndex));
        const attachedReceivers = new Set();
        const attachReceivers = () => {
            for (const receiver of peer.getReceivers()) {
                if (attachedReceivers.has(receiver))
                    continue;
                attachedReceivers.add(receiver);
                const { kind } = receiver.track;
                const options = { peerIndex, kind, holdMs: kind === "audio" ? audioBufferMs : 0 };
                if (__classPrivateFieldGet(this, _FrameReader_worker, "f"))
                    receiver.transform = new RTCRtpScriptTransform(__classPrivateFieldGet(this, _FrameReader_worker, "f"), options);
                else if (__classPrivateFieldGet(this, _FrameReader_usesEncodedStreams, "f"))
                    readFrames(receiver.createEncodedStreams(), options, dispatchMessages);
            }
        };
        attachReceivers();
        peer.addEventListener("track", attachReceivers);
    }
}
_FrameReader_worker = new WeakMap(), _FrameReader_usesEncodedStreams = new WeakMap(), _FrameReader_peerIndexes = new WeakMap();
