/** Plays the guests of a player's show, or the other participants of a publisher's. docs/guests.md describes both. */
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
var _GuestGroup_instances, _GuestGroup_playbacks, _GuestGroup_allocator, _GuestGroup_start, _GuestGroup_replaceList, _GuestGroup_prepare, _GuestGroup_join, _GuestGroup_checkPicture, _GuestGroup_listViewers;
import { addListener, callApp } from "./compatibility.js";
import { GuestViewer } from "./guest-viewer.js";
import { LinkAllocator } from "./link-allocator.js";
/** A relay's route can be older than the list, so a listed guest is joined again after a refusal. Each one doubles the delay. */
const MIN_REJOIN_DELAY_MS = 1000;
const MAX_REJOIN_DELAY_MS = 8000;
const FINAL_REFUSAL_PATTERN = /revoked|show.(has )?ended|session.limit/;
const VIDEO_TIMEOUT_MS = 2000;
export class GuestGroup {
    /** The members play with the tokens of `owner`, until `signal` aborts. */
    constructor(owner, signal, options) {
        _GuestGroup_instances.add(this);
        this.owner = owner;
        this.signal = signal;
        this.options = options;
        this.list = [];
        /** In the order of `list`. */
        _GuestGroup_playbacks.set(this, new Map());
        /** Both exist from the first member on. */
        _GuestGroup_allocator.set(this, void 0);
        _GuestGroup_start.set(this, void 0);
    }
    setList(list) {
        if (!this.signal.aborted)
            __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_replaceList).call(this, list);
    }
    /** It ignores a show that is not listed, because an app may render later than the list changes. */
    setVideo(show, video) {
        var _a;
        const playback = __classPrivateFieldGet(this, _GuestGroup_playbacks, "f").get(show);
        if (!playback || playback.video === video)
            return;
        for (const [otherShow, other] of __classPrivateFieldGet(this, _GuestGroup_playbacks, "f"))
            if (video && other.video === video)
                this.setVideo(otherShow);
        Object.assign(playback, { video, pictureTime: performance.now() });
        (_a = playback.viewer) === null || _a === void 0 ? void 0 : _a.setVideo(video);
    }
    notifyNetworkChange() {
        for (const viewer of __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_listViewers).call(this))
            viewer.notifyNetworkChange();
    }
    /** Call it at each poll of the owner. */
    update() {
        if (__classPrivateFieldGet(this, _GuestGroup_playbacks, "f").size === 0)
            return;
        const { host } = this.options;
        const viewers = __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_listViewers).call(this);
        const allocation = __classPrivateFieldGet(this, _GuestGroup_allocator, "f").allocate(performance.now(), host === null || host === void 0 ? void 0 : host.measureUsage(), viewers.map((viewer) => viewer.measureUsage()));
        host === null || host === void 0 ? void 0 : host.view.limiter.setReservedBitrate(allocation.reservedBitrate);
        if (allocation.needsEstimate)
            for (const session of host ? [host] : viewers)
                session.requestReport();
        for (const [index, viewer] of viewers.entries()) {
            viewer.setMaxBitrate(allocation.maxBitrates[index]);
            viewer.followHostDelay();
        }
        for (const [show, playback] of __classPrivateFieldGet(this, _GuestGroup_playbacks, "f"))
            __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_checkPicture).call(this, show, playback);
    }
}
_GuestGroup_playbacks = new WeakMap(), _GuestGroup_allocator = new WeakMap(), _GuestGroup_start = new WeakMap(), _GuestGroup_instances = new WeakSet(), _GuestGroup_replaceList = function _GuestGroup_replaceList(list) {
    var _a;
    var _b;
    if (JSON.stringify(list) === JSON.stringify(this.list))
        return;
    (_b = __classPrivateFieldGet(this, _GuestGroup_start, "f")) !== null && _b !== void 0 ? _b : __classPrivateFieldSet(this, _GuestGroup_start, __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_prepare).call(this), "f");
    const previous = __classPrivateFieldGet(this, _GuestGroup_playbacks, "f");
    const createPlayback = () => ({ rejoinDelayMs: MIN_REJOIN_DELAY_MS, pictureTime: 0, isVideoMissing: false });
    __classPrivateFieldSet(this, _GuestGroup_playbacks, new Map(list.map(({ show }) => { var _a; return [show, (_a = previous.get(show)) !== null && _a !== void 0 ? _a : createPlayback()]; })), "f");
    this.list = Object.freeze(list);
    for (const [show, { viewer }] of previous)
        if (!__classPrivateFieldGet(this, _GuestGroup_playbacks, "f").has(show))
            viewer === null || viewer === void 0 ? void 0 : viewer.stop();
    for (const [show, playback] of __classPrivateFieldGet(this, _GuestGroup_playbacks, "f"))
        if (!previous.has(show))
            void __classPrivateFieldGet(this, _GuestGroup_start, "f").then(() => __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_join).call(this, show, playback));
    if (list.length === 0)
        (_a = this.options.host) === null || _a === void 0 ? void 0 : _a.view.limiter.setReservedBitrate(0);
    callApp(this.options.onChange, this.list);
}, _GuestGroup_prepare = async function _GuestGroup_prepare() {
    const { host } = this.options;
    __classPrivateFieldSet(this, _GuestGroup_allocator, new LinkAllocator(), "f");
    this.signal.addEventListener("abort", () => __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_replaceList).call(this, []));
    const followHost = () => __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_listViewers).call(this).forEach((viewer) => viewer.followHostElement());
    for (const name of ["play", "pause", "volumechange"])
        addListener(host === null || host === void 0 ? void 0 : host.view.video, name, this.signal, followHost);
    // A tap permits sound that the browser has refused.
    for (const name of ["click", "keydown", "resume"])
        addListener(document, name, this.signal, followHost);
    await (host === null || host === void 0 ? void 0 : host.waitForStart());
}, _GuestGroup_join = function _GuestGroup_join(show, playback) {
    if (__classPrivateFieldGet(this, _GuestGroup_playbacks, "f").get(show) !== playback)
        return;
    const { gateway, token, followsSize, host } = this.options;
    const onStateChange = (state, error) => {
        if (state === "connected")
            playback.rejoinDelayMs = MIN_REJOIN_DELAY_MS;
        if (state !== "stopped")
            return;
        playback.viewer = undefined;
        if (!error || FINAL_REFUSAL_PATTERN.test(error.message))
            return;
        if (playback.rejoinDelayMs === MAX_REJOIN_DELAY_MS)
            console.warn(`liverelay: ${show} does not play: ${error.message}`);
        setTimeout(() => __classPrivateFieldGet(this, _GuestGroup_instances, "m", _GuestGroup_join).call(this, show, playback), playback.rejoinDelayMs * (0.5 + Math.random()));
        playback.rejoinDelayMs = Math.min(2 * playback.rejoinDelayMs, MAX_REJOIN_DELAY_MS);
    };
    const onPlaybackBlocked = () => callApp(this.options.onPlaybackBlocked);
    const options = { gateway, token, show, followsSize, onStateChange, onPlaybackBlocked };
    const viewer = new GuestViewer({ ...options, hostView: host === null || host === void 0 ? void 0 : host.view, getPass: () => host === null || host === void 0 ? void 0 : host.getPass() }, this.owner);
    playback.viewer = viewer;
    viewer.setVideo(playback.video);
    this.update();
    viewer.start();
}, _GuestGroup_checkPicture = function _GuestGroup_checkPicture(show, playback) {
    var _a;
    var _b;
    const { video, viewer } = playback;
    if (!video)
        return;
    const now = performance.now();
    const frameTime = (_b = viewer === null || viewer === void 0 ? void 0 : viewer.frameTime) !== null && _b !== void 0 ? _b : -Infinity;
    if (document.hidden || ((_a = this.options.host) === null || _a === void 0 ? void 0 : _a.view.video.paused))
        playback.pictureTime = now; // No frame is due.
    const isMissing = now - frameTime >= VIDEO_TIMEOUT_MS && (playback.isVideoMissing || now - playback.pictureTime >= VIDEO_TIMEOUT_MS);
    if (isMissing === playback.isVideoMissing)
        return;
    playback.isVideoMissing = isMissing;
    callApp(this.options.onVideoMissing, show, isMissing);
}, _GuestGroup_listViewers = function _GuestGroup_listViewers() {
    return [...__classPrivateFieldGet(this, _GuestGroup_playbacks, "f").values()].flatMap(({ viewer }) => viewer !== null && viewer !== void 0 ? viewer : []);
};
