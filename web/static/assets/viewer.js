/** Plays one show in one element, through any number of sessions. The player and each of its guests are one of these. */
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
var _Viewer_instances, _Viewer_meters, _Viewer_linkEstimates, _Viewer_failureTimes, _Viewer_preparePeer, _Viewer_recordFailure, _Viewer_postOffer, _Viewer_joinShow, _Viewer_hedgeWithOffer;
import { BitrateMeter } from "./bitrate-meter.js";
import { Client, POLL_INTERVAL_MS } from "./client.js";
import { addListener, throwIfAborted } from "./compatibility.js";
import { StatusError, isFinalError, sleep } from "./connection.js";
import { FrameReader } from "./frame-reader.js";
import { PassConnection } from "./pass-connection.js";
import { StartMode, loadBrowserProfile } from "./pass-offer.js";
import { PlaybackReporter } from "./playback-reporter.js";
import { SignaledConnection } from "./signaled-connection.js";
import { countMedia } from "./video-output.js";
const SILENCE_TIMEOUT_MS = 350;
/** How long a pass's relay has to answer a check before the player also tries TCP and posts an offer. */
const HEDGE_DELAY_MS = 300;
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
export class Viewer extends Client {
    constructor(options, owner) {
        super(options, "whep", SILENCE_TIMEOUT_MS, owner);
        _Viewer_instances.add(this);
        this.reporter = new PlaybackReporter(() => this.delayMs);
        this.frames = new FrameReader(this.stopSignal, (frame) => this.handleFrame(frame));
        _Viewer_meters.set(this, { audio: new BitrateMeter(), video: new BitrateMeter() });
        /** The latest two of any session, the newer first. */
        _Viewer_linkEstimates.set(this, []);
        /** When each relay last failed or asked this viewer to move. */
        _Viewer_failureTimes.set(this, new Map());
    }
    /** Receives the messages in the show's frames. */
    handleFrame(_frame) { }
    /** Returns the buffer with which a new session's sound starts. */
    getAudioBufferMs() {
        return 0;
    }
    /** When the frame on screen was captured, on the clock of `getServerTime`. */
    get captureTime() {
        return this.view.presentation.captureTime;
    }
    /** The time from that capture until the frame appeared. A player that trails the deadline exceeds `presentationDelayMs`. */
    get delayMs() {
        return this.view.presentation.delayMs;
    }
    createConnection() {
        return new SignaledConnection(this.frames.peerConfiguration);
    }
    addTransceivers(peer) {
        for (const kind of ["video", "audio"])
            peer.addTransceiver(kind, { direction: "recvonly" });
        __classPrivateFieldGet(this, _Viewer_instances, "m", _Viewer_preparePeer).call(this, peer);
    }
    async openConnection(signal) {
        const previous = this.connection;
        const handoverDeadline = performance.now() + MAX_HANDOVER_DURATION_MS;
        this.reporter.recordJoinAttempt();
        const isOwnMove = this.state === "connected" && (previous === null || previous === void 0 ? void 0 : previous.isAskedToMove) && !previous.isRelayDraining;
        if (!(previous === null || previous === void 0 ? void 0 : previous.isOnPreviousNetwork) && !isOwnMove)
            __classPrivateFieldGet(this, _Viewer_instances, "m", _Viewer_recordFailure).call(this, this.previousSession.split("-")[0]);
        const isPlaying = () => this.state === "connected" && previous === this.connection && (previous === null || previous === void 0 ? void 0 : previous.isAskedToMove) === true;
        const connection = await __classPrivateFieldGet(this, _Viewer_instances, "m", _Viewer_joinShow).call(this, isPlaying() ? StartMode.NextKeyframe : StartMode.CachedKeyframe, signal);
        for (let deadline = Infinity; isPlaying() && !signal.aborted && performance.now() < deadline;) {
            const { audioPacketCount, videoPacketCount, decodedFrameCount } = await countMedia(connection.peer);
            if ((videoPacketCount > 0 ? decodedFrameCount : audioPacketCount) >= HANDOVER_FRAME_COUNT)
                break;
            if (decodedFrameCount > 0)
                deadline = Math.min(deadline, performance.now() + HANDOVER_TIMEOUT_MS);
            await sleep(POLL_INTERVAL_MS);
        }
        const isPresenting = () => isPlaying() && !document.hidden && !this.view.video.paused;
        const canWait = () => isPresenting() && !signal.aborted && performance.now() < handoverDeadline;
        // Statistics fail once a connection has closed.
        if (previous)
            await this.waitForHandoverFrame(previous, connection, canWait).catch(() => { });
        return connection;
    }
    adoptConnection(connection) {
        this.showPeer(connection.peer);
        connection.beforeClose = () => this.view.output.detachPeer(connection.peer);
        this.reporter.attachConnection(connection);
    }
    handlePoll() {
        var _a;
        var _b;
        for (const kind of ["audio", "video"])
            __classPrivateFieldGet(this, _Viewer_meters, "f")[kind].addSample(performance.now(), (_b = (_a = this.connection) === null || _a === void 0 ? void 0 : _a.byteCounts[kind]) !== null && _b !== void 0 ? _b : 0);
        this.reporter.updateLimits(() => this.view.limiter.measureLimits());
        this.reporter.takeSample(this.state === "connected");
    }
    showPeer(peer) {
        this.view.output.attachPeer(peer);
        this.view.presentation.setPeer(peer, this.frames.getPeerIndex(peer));
    }
    /** Describes the current session for a LinkAllocator. */
    measureUsage() {
        var _a, _b;
        const { audio, video } = __classPrivateFieldGet(this, _Viewer_meters, "f");
        const latest = (_a = this.connection) === null || _a === void 0 ? void 0 : _a.linkEstimate;
        if (latest && latest !== __classPrivateFieldGet(this, _Viewer_linkEstimates, "f")[0])
            __classPrivateFieldSet(this, _Viewer_linkEstimates, [latest, ...__classPrivateFieldGet(this, _Viewer_linkEstimates, "f").slice(0, 1)], "f");
        // A single estimate can be far too high, above all a session's first.
        const linkEstimate = __classPrivateFieldGet(this, _Viewer_linkEstimates, "f")[0] && { ...__classPrivateFieldGet(this, _Viewer_linkEstimates, "f")[0], bitrate: Math.min(...__classPrivateFieldGet(this, _Viewer_linkEstimates, "f").map(({ bitrate }) => bitrate)) };
        const hasVideo = Boolean(((_b = this.connection) === null || _b === void 0 ? void 0 : _b.videoPacketCount) || this.view.presentation.frame);
        const queueDelayMs = this.view.presentation.measureQueueDelay();
        return { hasVideo, audioBitrate: audio.bitrate, videoBitrate: video.bitrate, linkEstimate, queueDelayMs };
    }
    /** Replaces the session soon, because a new one reaches a lower delay sooner. */
    scheduleMove() {
        if (this.connection)
            this.connection.moveTime = performance.now() + MAX_MOVE_DELAY_MS * Math.random();
    }
    /** Returns the relays of `pass` that have not failed, and then the others, by the time of their failure. */
    rankRelays(pass) {
        const getFailureTime = (relay) => { var _a; return (_a = __classPrivateFieldGet(this, _Viewer_failureTimes, "f").get(relay.id)) !== null && _a !== void 0 ? _a : 0; };
        return [...pass.relays].sort((a, b) => getFailureTime(a) - getFailureTime(b));
    }
    /** Waits until a change from `playing` to `next` repeats no frames, or `canWait` returns false. */
    async waitForHandoverFrame(playing, next, canWait) {
        for (let previousLead = -Infinity; canWait(); await sleep(CATCH_UP_INTERVAL_MS)) {
            const [playingCounts, nextCounts] = await Promise.all([playing.peer, next.peer].map(countMedia));
            const lead = nextCounts.decodedFrameCount - playingCounts.decodedFrameCount;
            if (lead <= previousLead + 1)
                break;
            previousLead = lead;
        }
    }
}
_Viewer_meters = new WeakMap(), _Viewer_linkEstimates = new WeakMap(), _Viewer_failureTimes = new WeakMap(), _Viewer_instances = new WeakSet(), _Viewer_preparePeer = function _Viewer_preparePeer(peer) {
    this.frames.attachPeer(peer, this.getAudioBufferMs());
    this.view.output.preparePeer(peer);
}, _Viewer_recordFailure = function _Viewer_recordFailure(relayId) {
    __classPrivateFieldGet(this, _Viewer_failureTimes, "f").set(relayId, performance.now());
}, _Viewer_postOffer = async function _Viewer_postOffer(signal) {
    throwIfAborted(signal);
    const limits = this.view.limiter.measureLimits();
    const parameters = Object.entries(limits).filter(([, value]) => value > 0);
    const connection = await this.negotiate(Object.fromEntries(parameters.map(([name, value]) => [name, String(value)])));
    connection.limits = limits;
    return this.establish(connection, signal);
}, _Viewer_joinShow = 
/** Connects with the pass if there is one, and otherwise with a POST. */
async function _Viewer_joinShow(start, signal) {
    var _a;
    await this.frames.initialization;
    const pass = await this.loadPass();
    const browser = pass && (await loadBrowserProfile().catch(() => undefined));
    if (!pass || !browser)
        return __classPrivateFieldGet(this, _Viewer_instances, "m", _Viewer_postOffer).call(this, signal);
    const relay = this.rankRelays(pass)[0];
    const { ageMs } = this.reporter;
    const gateway = (_a = pass.gateway) !== null && _a !== void 0 ? _a : this.gateways.preferred;
    const join = { pass, relay, browser, start, ageMs, gateway, endpoint: this.buildShowUrl(gateway, "whep") };
    const direct = new PassConnection(join, this.frames.peerConfiguration);
    direct.limits = this.view.limiter.measureLimits();
    __classPrivateFieldGet(this, _Viewer_instances, "m", _Viewer_preparePeer).call(this, direct.peer);
    try {
        return await __classPrivateFieldGet(this, _Viewer_instances, "m", _Viewer_hedgeWithOffer).call(this, direct, signal);
    }
    finally {
        if (direct.peer.connectionState !== "connected")
            __classPrivateFieldGet(this, _Viewer_instances, "m", _Viewer_recordFailure).call(this, relay.id);
    }
}, _Viewer_hedgeWithOffer = 
/** Connects `direct`. A dead or refusing relay answers no check, so after silence or a failure a POST races it. */
async function _Viewer_hedgeWithOffer(direct, signal) {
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
    const hedge = Promise.race([directAttempt, silence]).catch(() => __classPrivateFieldGet(this, _Viewer_instances, "m", _Viewer_postOffer).call(this, race.signal));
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
