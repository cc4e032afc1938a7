/** The embeddable player. docs/browsers.md describes its use. */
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
var _Player_instances, _Player_passes, _Player_output, _Player_reporter, _Player_limiter, _Player_showState, _Player_frames, _Player_presentation, _Player_cues, _Player_initialization, _Player_waitForHandoverFrame, _Player_preparePeer, _Player_prepareRequest, _Player_fetchShowState, _Player_postOffer, _Player_joinShow, _Player_hedgeWithOffer;
import { Client, POLL_INTERVAL_MS } from "./client.js";
import { addListener, callApp, requestFrameCallback, throwIfAborted } from "./compatibility.js";
import { StatusError, isFinalError, sendRequest, sleep } from "./connection.js";
import { CueScheduler } from "./cue-scheduler.js";
import { FrameReader } from "./frame-reader.js";
import { PassConnection } from "./pass-connection.js";
import { StartMode, loadBrowserProfile } from "./pass-offer.js";
import { PassStore } from "./pass-store.js";
import { PlaybackReporter } from "./playback-reporter.js";
import { Presentation } from "./presentation.js";
import { RenditionLimiter } from "./rendition-limits.js";
import { ShowStateMonitor, isShowEnd } from "./show-state.js";
import { SignaledConnection } from "./signaled-connection.js";
import { VideoOutput, countMedia } from "./video-output.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
const SILENCE_TIMEOUT_MS = 350;
/** How long a pass's relay has to answer a check before the player also tries TCP and posts an offer. */
const HEDGE_DELAY_MS = 300;
/** Keeps the request for a pass away from the first frames, and spreads the requests of a crowd. */
const FIRST_RENEWAL_DELAY_MS = 3000;
/** A new session takes over from a playing one after this many frames, or audio packets if the show has no video. */
const HANDOVER_FRAME_COUNT = 10;
/** At a low frame rate, or while the host's video has paused, it takes over this long after its first frame. */
const HANDOVER_TIMEOUT_MS = 500;
/** A session that began at a cached keyframe has caught up once it gains at most one frame on the playing one in this time. */
const CATCH_UP_INTERVAL_MS = 200;
/** The waits for that and for cues end this long after the join's start. The relay closes the playing session after 5 s. */
const MAX_HANDOVER_DURATION_MS = 3500;
/** Spreads the new sessions of a crowd whose presentation delay has fallen. */
const MAX_MOVE_DELAY_MS = 2000;
export class Player extends Client {
    constructor(options) {
        var _a, _b;
        super(options, "whep", SILENCE_TIMEOUT_MS);
        _Player_instances.add(this);
        _Player_passes.set(this, void 0);
        _Player_output.set(this, void 0);
        _Player_reporter.set(this, new PlaybackReporter(() => this.delayMs));
        _Player_limiter.set(this, void 0);
        _Player_showState.set(this, void 0);
        _Player_frames.set(this, void 0);
        _Player_presentation.set(this, void 0);
        _Player_cues.set(this, void 0);
        /** Resolves once the `pass` option has been read. */
        _Player_initialization.set(this, void 0);
        __classPrivateFieldSet(this, _Player_limiter, new RenditionLimiter(options.video, (_a = options.followsSize) !== null && _a !== void 0 ? _a : true), "f");
        __classPrivateFieldGet(this, _Player_limiter, "f").setMaxBitrate((_b = options.maxBitrate) !== null && _b !== void 0 ? _b : 0);
        __classPrivateFieldSet(this, _Player_output, new VideoOutput(options.video, options.onPlaybackBlocked), "f");
        __classPrivateFieldSet(this, _Player_passes, new PassStore(options.show, this.gateways, () => __classPrivateFieldGet(this, _Player_instances, "m", _Player_prepareRequest).call(this, "POST", "passes")), "f");
        __classPrivateFieldSet(this, _Player_presentation, new Presentation(options.video, this.clock, this.stopSignal, () => { var _a; return (_a = __classPrivateFieldGet(this, _Player_cues, "f")) === null || _a === void 0 ? void 0 : _a.update(); }, () => {
            if (this.connection)
                this.connection.moveTime = performance.now() + MAX_MOVE_DELAY_MS * Math.random();
        }), "f");
        if (options.onCue)
            __classPrivateFieldSet(this, _Player_cues, new CueScheduler(__classPrivateFieldGet(this, _Player_presentation, "f"), this.clock, options.onCue), "f");
        __classPrivateFieldSet(this, _Player_frames, new FrameReader(this.stopSignal, (frame) => {
            var _a;
            __classPrivateFieldGet(this, _Player_presentation, "f").handleFrame(frame);
            (_a = __classPrivateFieldGet(this, _Player_cues, "f")) === null || _a === void 0 ? void 0 : _a.handleFrame(frame);
        }), "f");
        void __classPrivateFieldGet(this, _Player_frames, "f").initialization.then((isSupported) => {
            if (isSupported || !options.onCue)
                return;
            console.warn("liverelay: no cue will fire, because this browser gives a page no encoded frames");
            callApp(options.onCuesUnsupported);
        });
        __classPrivateFieldSet(this, _Player_showState, new ShowStateMonitor({
            getPeer: () => (this.state === "connected" ? this.peerConnection : undefined),
            fetchState: () => __classPrivateFieldGet(this, _Player_instances, "m", _Player_fetchShowState).call(this),
            onChange: (state) => { var _a; return (_a = options.onShowStateChange) === null || _a === void 0 ? void 0 : _a.call(options, state); },
            onVideoMissing: (isMissing) => {
                var _a;
                if (isMissing)
                    __classPrivateFieldGet(this, _Player_reporter, "f").recordMissingVideo();
                (_a = options.onVideoMissing) === null || _a === void 0 ? void 0 : _a.call(options, isMissing);
            },
        }), "f");
        if (options.pass) {
            __classPrivateFieldSet(this, _Player_initialization, Promise.all([__classPrivateFieldGet(this, _Player_passes, "f").setPass(options.pass), loadBrowserProfile()]).catch((error) => console.warn(`liverelay: the pass option is unusable (${error.name}), so joins take longer`)), "f");
        }
    }
    /** True while the next connection needs no HTTP exchange. */
    get isPrepared() {
        return this.state !== "stopped" && __classPrivateFieldGet(this, _Player_passes, "f").pass !== undefined;
    }
    /** When the frame on screen was captured, on the clock of `getServerTime`. */
    get captureTime() {
        return __classPrivateFieldGet(this, _Player_presentation, "f").captureTime;
    }
    /** The time from that capture until the frame appeared. A player that trails the deadline exceeds `presentationDelayMs`. */
    get delayMs() {
        return __classPrivateFieldGet(this, _Player_presentation, "f").delayMs;
    }
    /** The show's `presentation_delay_ms`, or 0 if it has none. */
    get presentationDelayMs() {
        return __classPrivateFieldGet(this, _Player_presentation, "f").targetDelayMs;
    }
    /**
     * Fetches a pass ahead of `start`, for example when a show's tile becomes visible, and renews it until `stop`.
     * It uses no capacity at any relay.
     */
    async prepare() {
        await Promise.all([__classPrivateFieldGet(this, _Player_passes, "f").fetchPass(), loadBrowserProfile()]);
    }
    /** Changes the option `maxBitrate`, from a keyframe within about 2 s. */
    setMaxBitrate(bitsPerSecond) {
        __classPrivateFieldGet(this, _Player_limiter, "f").setMaxBitrate(bitsPerSecond);
    }
    start() {
        if (this.state !== "idle")
            return;
        const startTime = performance.now();
        const isVisibleAtStart = !document.hidden; // A hidden page shows its first frame only once it is visible.
        const firstFrame = new Promise((resolve) => {
            requestFrameCallback(this.options.video, resolve);
            __classPrivateFieldGet(this, _Player_output, "f").onPosterFrame = () => resolve(undefined);
        });
        void firstFrame.then(() => {
            var _a, _b;
            const elapsedMs = performance.now() - startTime;
            if (isVisibleAtStart)
                __classPrivateFieldGet(this, _Player_reporter, "f").recordFirstFrame(elapsedMs);
            if (this.state !== "stopped")
                (_b = (_a = this.options).onFirstFrame) === null || _b === void 0 ? void 0 : _b.call(_a, elapsedMs);
        });
        if (this.options.prepareRecovery === false)
            __classPrivateFieldGet(this, _Player_passes, "f").stopRenewal();
        super.start();
        void __classPrivateFieldGet(this, _Player_showState, "f").run();
    }
    stop(error) {
        var _a, _b;
        __classPrivateFieldGet(this, _Player_passes, "f").stopRenewal();
        if (isShowEnd(error))
            (_a = __classPrivateFieldGet(this, _Player_cues, "f")) === null || _a === void 0 ? void 0 : _a.fireRemainingCues();
        __classPrivateFieldGet(this, _Player_showState, "f").stop(error);
        (_b = __classPrivateFieldGet(this, _Player_cues, "f")) === null || _b === void 0 ? void 0 : _b.stop();
        __classPrivateFieldGet(this, _Player_output, "f").stop();
        super.stop(error);
    }
    createConnection() {
        return new SignaledConnection(__classPrivateFieldGet(this, _Player_frames, "f").peerConfiguration);
    }
    addTransceivers(peer) {
        for (const kind of ["video", "audio"])
            peer.addTransceiver(kind, { direction: "recvonly" });
        __classPrivateFieldGet(this, _Player_instances, "m", _Player_preparePeer).call(this, peer);
    }
    async openConnection(signal) {
        const previous = this.connection;
        const handoverDeadline = performance.now() + MAX_HANDOVER_DURATION_MS;
        __classPrivateFieldGet(this, _Player_reporter, "f").recordJoinAttempt();
        const isOwnMove = this.state === "connected" && (previous === null || previous === void 0 ? void 0 : previous.isAskedToMove) && !previous.isRelayDraining;
        if (!(previous === null || previous === void 0 ? void 0 : previous.isOnPreviousNetwork) && !isOwnMove)
            __classPrivateFieldGet(this, _Player_passes, "f").recordFailure(this.previousSession.split("-")[0]);
        const isPlaying = () => this.state === "connected" && previous === this.connection && (previous === null || previous === void 0 ? void 0 : previous.isAskedToMove) === true;
        const connection = await __classPrivateFieldGet(this, _Player_instances, "m", _Player_joinShow).call(this, isPlaying() ? StartMode.NextKeyframe : StartMode.CachedKeyframe, signal);
        for (let deadline = Infinity; isPlaying() && !signal.aborted && performance.now() < deadline;) {
            const { audioPacketCount, videoPacketCount, decodedFrameCount } = await countMedia(connection.peer);
            if ((videoPacketCount > 0 ? decodedFrameCount : audioPacketCount) >= HANDOVER_FRAME_COUNT)
                break;
            if (decodedFrameCount > 0)
                deadline = Math.min(deadline, performance.now() + HANDOVER_TIMEOUT_MS);
            await sleep(POLL_INTERVAL_MS);
        }
        const isPresenting = () => isPlaying() && !document.hidden && !this.options.video.paused;
        const canWait = () => isPresenting() && !signal.aborted && performance.now() < handoverDeadline;
        // Statistics fail once a connection has closed.
        if (previous)
            await __classPrivateFieldGet(this, _Player_instances, "m", _Player_waitForHandoverFrame).call(this, previous, connection, canWait).catch(() => { });
        return connection;
    }
    adoptConnection(connection) {
        __classPrivateFieldGet(this, _Player_output, "f").attachPeer(connection.peer);
        __classPrivateFieldGet(this, _Player_presentation, "f").setPeer(connection.peer, __classPrivateFieldGet(this, _Player_frames, "f").getPeerIndex(connection.peer));
        connection.beforeClose = () => __classPrivateFieldGet(this, _Player_output, "f").detachPeer(connection.peer);
        __classPrivateFieldGet(this, _Player_reporter, "f").attachConnection(connection);
        if (!(connection instanceof PassConnection))
            __classPrivateFieldGet(this, _Player_passes, "f").discardOtherPass(connection.gateway);
        else if (!connection.hasIssuingGateway)
            void this.updateGateway(connection);
        // After any other way to connect, the pass is missing or may name a relay that has failed.
        const isPassCurrent = this.state === "connecting" && connection instanceof PassConnection;
        __classPrivateFieldGet(this, _Player_passes, "f").scheduleRenewal(isPassCurrent ? undefined : FIRST_RENEWAL_DELAY_MS);
    }
    hasMedia() {
        return __classPrivateFieldGet(this, _Player_showState, "f").isLive;
    }
    handlePoll() {
        var _a;
        __classPrivateFieldGet(this, _Player_reporter, "f").updateLimits(() => __classPrivateFieldGet(this, _Player_limiter, "f").measureLimits());
        __classPrivateFieldGet(this, _Player_reporter, "f").takeSample(this.state === "connected");
        (_a = __classPrivateFieldGet(this, _Player_cues, "f")) === null || _a === void 0 ? void 0 : _a.update();
    }
}
_Player_passes = new WeakMap(), _Player_output = new WeakMap(), _Player_reporter = new WeakMap(), _Player_limiter = new WeakMap(), _Player_showState = new WeakMap(), _Player_frames = new WeakMap(), _Player_presentation = new WeakMap(), _Player_cues = new WeakMap(), _Player_initialization = new WeakMap(), _Player_instances = new WeakSet(), _Player_waitForHandoverFrame = 
/** Waits until a change from `playing` to `next` repeats no frames and skips no cue's frame, or `canWait` returns false. */
async function _Player_waitForHandoverFrame(playing, next, canWait) {
    for (let previousLead = -Infinity; canWait(); await sleep(CATCH_UP_INTERVAL_MS)) {
        const [playingCounts, nextCounts] = await Promise.all([playing.peer, next.peer].map(countMedia));
        const lead = nextCounts.decodedFrameCount - playingCounts.decodedFrameCount;
        if (lead <= previousLead + 1)
            break;
        previousLead = lead;
    }
    const cues = __classPrivateFieldGet(this, _Player_cues, "f");
    if (!cues || !canWait())
        return;
    // The element skips frames while the poster is saved, and while its source changes.
    while (canWait() && cues.hasPendingCues)
        await cues.waitForPendingCues(POLL_INTERVAL_MS);
    if (canWait())
        __classPrivateFieldGet(this, _Player_output, "f").savePoster();
    do
        await cues.waitForPendingCues(POLL_INTERVAL_MS);
    while (canWait() && cues.hasPendingCues);
}, _Player_preparePeer = function _Player_preparePeer(peer) {
    __classPrivateFieldGet(this, _Player_frames, "f").attachPeer(peer);
    __classPrivateFieldGet(this, _Player_output, "f").preparePeer(peer);
}, _Player_prepareRequest = 
/** Gets the token first, so that a slow backend does not count against a gateway. */
async function _Player_prepareRequest(method, endpoint) {
    const token = await this.getToken();
    return (gateway) => sendRequest(method, { url: this.buildShowUrl(gateway, endpoint), token });
}, _Player_fetchShowState = async function _Player_fetchShowState() {
    const response = await __classPrivateFieldGet(this, _Player_instances, "m", _Player_prepareRequest).call(this, "GET", "state")
        .then((request) => this.gateways.send(request))
        .catch((error) => {
        var _a;
        // A session outlasts its token, and its URL still accepts that.
        const session = (_a = this.connection) === null || _a === void 0 ? void 0 : _a.resource;
        if (!session)
            throw error;
        return sendRequest("GET", { ...session, url: new URL(`${session.url}/state`) });
    });
    const { state } = (await response.json());
    if (state !== "live")
        __classPrivateFieldGet(this, _Player_reporter, "f").recordHostAbsence();
    return state;
}, _Player_postOffer = async function _Player_postOffer(signal) {
    throwIfAborted(signal);
    const limits = __classPrivateFieldGet(this, _Player_limiter, "f").measureLimits();
    const parameters = Object.entries(limits).filter(([, value]) => value > 0);
    const connection = await this.negotiate(Object.fromEntries(parameters.map(([name, value]) => [name, String(value)])));
    connection.limits = limits;
    return this.establish(connection, signal);
}, _Player_joinShow = 
/** Connects with the pass if there is one, and otherwise with a POST. */
async function _Player_joinShow(start, signal) {
    var _a;
    await __classPrivateFieldGet(this, _Player_initialization, "f");
    await __classPrivateFieldGet(this, _Player_frames, "f").initialization;
    const { pass } = __classPrivateFieldGet(this, _Player_passes, "f");
    const browser = pass && (await loadBrowserProfile().catch(() => undefined));
    if (!pass || !browser)
        return __classPrivateFieldGet(this, _Player_instances, "m", _Player_postOffer).call(this, signal);
    const relay = __classPrivateFieldGet(this, _Player_passes, "f").pickRelay(pass);
    const { ageMs } = __classPrivateFieldGet(this, _Player_reporter, "f");
    const gateway = (_a = pass.gateway) !== null && _a !== void 0 ? _a : this.gateways.preferred;
    const join = { pass, relay, browser, start, ageMs, gateway, endpoint: this.buildShowUrl(gateway, "whep") };
    const direct = new PassConnection(join, __classPrivateFieldGet(this, _Player_frames, "f").peerConfiguration);
    direct.limits = __classPrivateFieldGet(this, _Player_limiter, "f").measureLimits();
    __classPrivateFieldGet(this, _Player_instances, "m", _Player_preparePeer).call(this, direct.peer);
    try {
        return await __classPrivateFieldGet(this, _Player_instances, "m", _Player_hedgeWithOffer).call(this, direct, signal);
    }
    finally {
        if (direct.peer.connectionState !== "connected")
            __classPrivateFieldGet(this, _Player_passes, "f").recordFailure(relay.id);
    }
}, _Player_hedgeWithOffer = 
/** Connects `direct`. A dead or refusing relay answers no check, so after silence or a failure a POST races it. */
async function _Player_hedgeWithOffer(direct, signal) {
    const race = new AbortController();
    const endRace = () => race.abort();
    addListener(signal, "abort", race.signal, endRace);
    if (signal.aborted)
        endRace();
    const directAttempt = this.establish(direct, race.signal);
    const silence = new Promise((_resolve, reject) => {
        const checkSilence = () => {
            if (!direct.isWaitingForIce)
                return;
            if (this.state === "recovering")
                this.gateways.startProbes(); // Two silent relays suggest a dead region.
            direct.addTcpCandidates().then(reject, reject);
        };
        const startTimer = () => setTimeout(checkSilence, HEDGE_DELAY_MS);
        direct.peer.addEventListener("icegatheringstatechange", startTimer, { once: true });
    });
    const hedge = Promise.race([directAttempt, silence]).catch(() => __classPrivateFieldGet(this, _Player_instances, "m", _Player_postOffer).call(this, race.signal));
    hedge.catch((error) => {
        const isRefusal = isFinalError(error) || (error instanceof StatusError && error.retryAfterMs > 0);
        if (isRefusal && direct.isWaitingForIce)
            endRace();
    });
    const winner = await Promise.race([directAttempt.catch(() => hedge), hedge.catch(() => directAttempt.catch(() => hedge))]).finally(endRace);
    for (const attempt of [directAttempt, hedge]) {
        attempt.then((other) => (other === winner ? undefined : other.close())).catch(() => { });
    }
    return winner;
};
