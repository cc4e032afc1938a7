/** The embeddable player. docs/browsers.md describes its use. */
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
var _Player_instances, _Player_passes, _Player_showState, _Player_guests, _Player_guestRevision, _Player_firstFrame, _Player_cues, _Player_initialization, _Player_handleGuestList, _Player_getGuestPass, _Player_prepareRequest, _Player_fetchShowState;
import { POLL_INTERVAL_MS } from "./client.js";
import { callApp, requestFrameCallback } from "./compatibility.js";
import { sendRequest, sleep } from "./connection.js";
import { CueScheduler } from "./cue-scheduler.js";
import { GuestGroup } from "./guest-group.js";
import { PassConnection } from "./pass-connection.js";
import { loadBrowserProfile } from "./pass-offer.js";
import { PassStore } from "./pass-store.js";
import { Presentation } from "./presentation.js";
import { RenditionLimiter } from "./rendition-limits.js";
import { ShowStateMonitor, isShowEnd } from "./show-state.js";
import { VideoOutput } from "./video-output.js";
import { Viewer } from "./viewer.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
/** Keeps the request for a pass away from the first frames, and spreads the requests of a crowd. */
const FIRST_RENEWAL_DELAY_MS = 3000;
/** Guests join after the first frame, or this long after the first list if the host sends only sound. */
const MAX_GUEST_WAIT_MS = 500;
export class Player extends Viewer {
    constructor(options) {
        var _a;
        super(options);
        _Player_instances.add(this);
        _Player_passes.set(this, void 0);
        _Player_showState.set(this, void 0);
        _Player_guests.set(this, void 0);
        _Player_guestRevision.set(this, 0);
        _Player_firstFrame.set(this, void 0);
        _Player_cues.set(this, void 0);
        /** Resolves once the `pass` option has been read. */
        _Player_initialization.set(this, void 0);
        const { video, followsSize = true, onPlaybackBlocked } = options;
        const limiter = new RenditionLimiter(video, followsSize);
        limiter.setMaxBitrate((_a = options.maxBitrate) !== null && _a !== void 0 ? _a : 0);
        const presentation = new Presentation(video, this.clock, this.stopSignal, () => { var _a; return (_a = __classPrivateFieldGet(this, _Player_cues, "f")) === null || _a === void 0 ? void 0 : _a.update(); }, () => this.scheduleMove());
        this.view = { video, limiter, presentation, output: new VideoOutput(video, onPlaybackBlocked) };
        __classPrivateFieldSet(this, _Player_passes, new PassStore(options.show, this.gateways, () => __classPrivateFieldGet(this, _Player_instances, "m", _Player_prepareRequest).call(this, "POST", "passes")), "f");
        __classPrivateFieldSet(this, _Player_guests, new GuestGroup(this, this.stopSignal, {
            gateway: options.gateway,
            token: options.token,
            followsSize,
            onPlaybackBlocked,
            onChange: options.onGuestsChange,
            onVideoMissing: options.onGuestVideoMissing,
            host: {
                view: this.view,
                waitForStart: () => Promise.race([__classPrivateFieldGet(this, _Player_firstFrame, "f"), sleep(MAX_GUEST_WAIT_MS)]),
                getPass: () => __classPrivateFieldGet(this, _Player_instances, "m", _Player_getGuestPass).call(this),
                measureUsage: () => this.measureUsage(),
                requestReport: () => this.reporter.requestReport(),
            },
        }), "f");
        if (options.onCue)
            __classPrivateFieldSet(this, _Player_cues, new CueScheduler(presentation, this.clock, options.onCue), "f");
        void this.frames.initialization.then((isSupported) => {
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
                    this.reporter.recordMissingVideo();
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
    /** The show's `presentation_delay_ms`, or 0 if it has none. */
    get presentationDelayMs() {
        return this.view.presentation.targetDelayMs;
    }
    /** The latest argument of `onGuestsChange`. */
    get guests() {
        return __classPrivateFieldGet(this, _Player_guests, "f").list;
    }
    /** Shows the picture of the guest `show` in `video`, or nowhere. Without an element, only the guest's sound uses the link. */
    setGuestVideo(show, video) {
        __classPrivateFieldGet(this, _Player_guests, "f").setVideo(show, video !== null && video !== void 0 ? video : undefined);
    }
    notifyNetworkChange() {
        super.notifyNetworkChange();
        __classPrivateFieldGet(this, _Player_guests, "f").notifyNetworkChange();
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
        this.view.limiter.setMaxBitrate(bitsPerSecond);
    }
    start() {
        if (this.state !== "idle")
            return;
        const startTime = performance.now();
        const isVisibleAtStart = !document.hidden; // A hidden page shows its first frame only once it is visible.
        __classPrivateFieldSet(this, _Player_firstFrame, new Promise((resolve) => {
            requestFrameCallback(this.options.video, resolve);
            this.view.output.onPosterFrame = () => resolve(undefined);
        }), "f");
        void __classPrivateFieldGet(this, _Player_firstFrame, "f").then(() => {
            var _a, _b;
            const elapsedMs = performance.now() - startTime;
            if (isVisibleAtStart)
                this.reporter.recordFirstFrame(elapsedMs);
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
        this.view.output.stop();
        super.stop(error);
    }
    adoptConnection(connection) {
        super.adoptConnection(connection);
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
        __classPrivateFieldGet(this, _Player_guests, "f").update();
        super.handlePoll();
        (_a = __classPrivateFieldGet(this, _Player_cues, "f")) === null || _a === void 0 ? void 0 : _a.update();
    }
    async loadPass() {
        await __classPrivateFieldGet(this, _Player_initialization, "f");
        return __classPrivateFieldGet(this, _Player_passes, "f").pass;
    }
    handleFrame(frame) {
        var _a;
        if (frame.guestList)
            __classPrivateFieldGet(this, _Player_instances, "m", _Player_handleGuestList).call(this, frame.guestList);
        if (frame.messages.length === 0 && frame.delayMs === undefined)
            return;
        this.view.presentation.handleFrame(frame);
        (_a = __classPrivateFieldGet(this, _Player_cues, "f")) === null || _a === void 0 ? void 0 : _a.handleFrame(frame);
    }
    /** Also waits until the change skips no cue's frame. */
    async waitForHandoverFrame(playing, next, canWait) {
        await super.waitForHandoverFrame(playing, next, canWait);
        const cues = __classPrivateFieldGet(this, _Player_cues, "f");
        if (!cues || !canWait())
            return;
        // The element skips frames while the poster is saved, and while its source changes.
        while (canWait() && cues.hasPendingCues)
            await cues.waitForPendingCues(POLL_INTERVAL_MS);
        if (canWait())
            this.view.output.savePoster();
        do
            await cues.waitForPendingCues(POLL_INTERVAL_MS);
        while (canWait() && cues.hasPendingCues);
    }
}
_Player_passes = new WeakMap(), _Player_showState = new WeakMap(), _Player_guests = new WeakMap(), _Player_guestRevision = new WeakMap(), _Player_firstFrame = new WeakMap(), _Player_cues = new WeakMap(), _Player_initialization = new WeakMap(), _Player_instances = new WeakSet(), _Player_handleGuestList = function _Player_handleGuestList({ revision, guests }) {
    // The same revision replaces a list from a gateway.
    if (revision < __classPrivateFieldGet(this, _Player_guestRevision, "f"))
        return;
    __classPrivateFieldSet(this, _Player_guestRevision, revision, "f");
    __classPrivateFieldGet(this, _Player_guests, "f").setList(guests);
}, _Player_getGuestPass = function _Player_getGuestPass() {
    const { pass } = __classPrivateFieldGet(this, _Player_passes, "f");
    const isCurrent = ({ id }) => { var _a; var _b; return Number((_b = (_a = this.connection) === null || _a === void 0 ? void 0 : _a.name.startsWith(id)) !== null && _b !== void 0 ? _b : false); };
    return pass && { ...pass, relays: this.rankRelays(pass).sort((a, b) => isCurrent(b) - isCurrent(a)) };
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
    const { state, guests = [] } = (await response.json());
    if (!__classPrivateFieldGet(this, _Player_showState, "f").isLive)
        __classPrivateFieldGet(this, _Player_guests, "f").setList(guests);
    if (state !== "live")
        this.reporter.recordHostAbsence();
    return state;
};
