/** Plays one guest: its sound in an element of its own, and its picture in the app's. */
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
var _GuestViewer_instances, _GuestViewer_video, _GuestViewer_viewLifetime, _GuestViewer_maxBitrate, _GuestViewer_createView, _GuestViewer_releaseView;
import { computeAudioTarget } from "./deadline-controller.js";
import { Presentation } from "./presentation.js";
import { RenditionLimiter } from "./rendition-limits.js";
import { VideoOutput } from "./video-output.js";
import { Viewer } from "./viewer.js";
export class GuestViewer extends Viewer {
    constructor(options, owner) {
        super(options, owner);
        _GuestViewer_instances.add(this);
        /**
         * Not an audio element, which may not start even muted without a tap. Not Web Audio, whose output some browsers do
         * not cancel from the microphone.
         */
        this.speaker = Object.assign(document.createElement("video"), { playsInline: true });
        /** The app's element. Without one, `view` has a detached element. */
        _GuestViewer_video.set(this, void 0);
        _GuestViewer_viewLifetime.set(this, new AbortController());
        _GuestViewer_maxBitrate.set(this, 0);
        this.view = __classPrivateFieldGet(this, _GuestViewer_instances, "m", _GuestViewer_createView).call(this);
    }
    /** The display time of the latest frame. */
    get frameTime() {
        var _a;
        return (_a = this.view.presentation.frame) === null || _a === void 0 ? void 0 : _a.displayTime;
    }
    setVideo(video) {
        if (video === __classPrivateFieldGet(this, _GuestViewer_video, "f"))
            return;
        __classPrivateFieldGet(this, _GuestViewer_instances, "m", _GuestViewer_releaseView).call(this);
        __classPrivateFieldSet(this, _GuestViewer_video, video, "f");
        this.view = __classPrivateFieldGet(this, _GuestViewer_instances, "m", _GuestViewer_createView).call(this);
        if (this.connection)
            this.showPeer(this.connection.peer);
        this.followHostElement();
    }
    /** 0 is sound only. */
    setMaxBitrate(bitsPerSecond) {
        __classPrivateFieldSet(this, _GuestViewer_maxBitrate, bitsPerSecond, "f");
        this.view.limiter.setStrictBitrate(bitsPerSecond);
    }
    followHostDelay() {
        if (this.options.hostView)
            this.view.presentation.follow(this.options.hostView.presentation);
    }
    /** Also retries a start that the browser has refused. */
    followHostElement() {
        var _a;
        var _b, _c;
        const { speaker, options } = this;
        const { paused = false, muted = false, volume = 1, sinkId = "" } = (_b = (_a = options.hostView) === null || _a === void 0 ? void 0 : _a.video) !== null && _b !== void 0 ? _b : {};
        Object.assign(speaker, { muted, volume });
        if (sinkId !== ((_c = speaker.sinkId) !== null && _c !== void 0 ? _c : ""))
            speaker.setSinkId(sinkId).catch(() => { }); // The default device then stays.
        for (const element of [speaker, this.view.video]) {
            if (paused)
                element.pause();
            else if (element.paused && element.srcObject) {
                element.play().catch(({ name }) => name === "NotAllowedError" && options.onPlaybackBlocked());
            }
        }
    }
    requestReport() {
        this.reporter.requestReport();
    }
    measureUsage() {
        var _a, _b;
        const needsVideo = __classPrivateFieldGet(this, _GuestViewer_video, "f") !== undefined && !((_a = this.options.hostView) === null || _a === void 0 ? void 0 : _a.video.paused);
        return { ...super.measureUsage(), needsVideo, maxBitrate: __classPrivateFieldGet(this, _GuestViewer_maxBitrate, "f"), lowestVideoBitrate: (_b = this.connection) === null || _b === void 0 ? void 0 : _b.lowestVideoBitrate };
    }
    stop(error) {
        if (this.state === "stopped")
            return;
        __classPrivateFieldGet(this, _GuestViewer_instances, "m", _GuestViewer_releaseView).call(this);
        super.stop(error);
    }
    async loadPass() {
        const pass = this.options.getPass();
        return pass && { ...pass, show: this.options.show };
    }
    /** A later session starts without one, as the host's does after the same fault. */
    getAudioBufferMs() {
        const { hostView } = this.options;
        return hostView && this.state === "connecting" ? computeAudioTarget(...hostView.presentation.measureRecentDelays()) : 0;
    }
    adoptConnection(connection) {
        super.adoptConnection(connection);
        const sound = new MediaStream(connection.peer.getReceivers().map(({ track }) => track).filter(({ kind }) => kind === "audio"));
        this.speaker.srcObject = sound;
        const detachPicture = connection.beforeClose;
        connection.beforeClose = () => {
            detachPicture === null || detachPicture === void 0 ? void 0 : detachPicture();
            if (this.speaker.srcObject === sound)
                this.speaker.srcObject = null;
        };
        this.followHostElement();
    }
}
_GuestViewer_video = new WeakMap(), _GuestViewer_viewLifetime = new WeakMap(), _GuestViewer_maxBitrate = new WeakMap(), _GuestViewer_instances = new WeakSet(), _GuestViewer_createView = function _GuestViewer_createView() {
    var _a;
    const video = Object.assign((_a = __classPrivateFieldGet(this, _GuestViewer_video, "f")) !== null && _a !== void 0 ? _a : document.createElement("video"), { muted: true, playsInline: true });
    __classPrivateFieldSet(this, _GuestViewer_viewLifetime, new AbortController(), "f");
    const presentation = new Presentation(video, this.clock, __classPrivateFieldGet(this, _GuestViewer_viewLifetime, "f").signal, () => { }, () => this.scheduleMove());
    const limiter = new RenditionLimiter(video, this.options.followsSize && __classPrivateFieldGet(this, _GuestViewer_video, "f") !== undefined);
    limiter.setStrictBitrate(__classPrivateFieldGet(this, _GuestViewer_maxBitrate, "f"));
    return { video, presentation, limiter, output: new VideoOutput(video, this.options.onPlaybackBlocked, false) };
}, _GuestViewer_releaseView = function _GuestViewer_releaseView() {
    __classPrivateFieldGet(this, _GuestViewer_viewLifetime, "f").abort();
    this.view.output.stop();
    this.view.video.srcObject = null;
};
