/** Plays a connection's tracks in a video element. */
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
var _VideoOutput_instances, _VideoOutput_peer, _VideoOutput_stillTrack, _VideoOutput_isPaused, _VideoOutput_poster, _VideoOutput_posterExpiry, _VideoOutput_lifetime, _VideoOutput_earlyVideos, _VideoOutput_watchPageLifecycle, _VideoOutput_startAudioWithoutVideo, _VideoOutput_showEarlyFrame, _VideoOutput_playTracks, _VideoOutput_startPlayback, _VideoOutput_getAppPoster, _VideoOutput_keepLastFrame;
import { addListener } from "./compatibility.js";
import { sleep } from "./connection.js";
const TRACK_CHECK_INTERVAL_MS = 100;
const MAX_POSTER_AGE_MS = 250;
/** The sound of the first session starts after this many audio packets, about 1 s, without a frame. */
const AUDIO_ONLY_PACKET_COUNT = 50;
export async function countMedia(peer) {
    var _a, _b, _c;
    var _d, _e, _f;
    const reports = [...(await peer.getStats()).values()];
    const findReport = (kind) => reports.find((report) => report.type === "inbound-rtp" && report.kind === kind);
    return {
        audioPacketCount: (_d = (_a = findReport("audio")) === null || _a === void 0 ? void 0 : _a.packetsReceived) !== null && _d !== void 0 ? _d : 0,
        videoPacketCount: (_e = (_b = findReport("video")) === null || _b === void 0 ? void 0 : _b.packetsReceived) !== null && _e !== void 0 ? _e : 0,
        decodedFrameCount: (_f = (_c = findReport("video")) === null || _c === void 0 ? void 0 : _c.framesDecoded) !== null && _f !== void 0 ? _f : 0,
    };
}
export class VideoOutput {
    constructor(video, onPlaybackBlocked, playsSound = true) {
        _VideoOutput_instances.add(this);
        this.video = video;
        this.onPlaybackBlocked = onPlaybackBlocked;
        this.playsSound = playsSound;
        _VideoOutput_peer.set(this, void 0);
        /** Replaces the video of a closed connection. */
        _VideoOutput_stillTrack.set(this, void 0);
        _VideoOutput_isPaused.set(this, false);
        /** The `poster` attribute that the app has set, and the frame that has replaced it. */
        _VideoOutput_poster.set(this, void 0);
        _VideoOutput_posterExpiry.set(this, 0);
        _VideoOutput_lifetime.set(this, new AbortController());
        /** Detached elements that get the frames from before `attachPeer`. A track repeats no frame for a later element. */
        _VideoOutput_earlyVideos.set(this, new WeakMap());
    }
    /** Call it before `peer` has a remote description. */
    preparePeer(peer) {
        peer.addEventListener("track", ({ track }) => {
            if (track.kind !== "video")
                return;
            const properties = { muted: true, playsInline: true, srcObject: new MediaStream([track]) };
            const earlyVideo = Object.assign(document.createElement("video"), properties);
            earlyVideo.play().catch(() => { }); // The picture then begins with the next frame.
            track.addEventListener("ended", () => (earlyVideo.srcObject = null));
            __classPrivateFieldGet(this, _VideoOutput_earlyVideos, "f").set(peer, earlyVideo);
        });
    }
    /** Does the slow part of an `attachPeer` that follows within MAX_POSTER_AGE_MS. */
    savePoster() {
        if (__classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_keepLastFrame).call(this))
            __classPrivateFieldSet(this, _VideoOutput_posterExpiry, performance.now() + MAX_POSTER_AGE_MS, "f");
    }
    /** Replaces the element's source with the tracks of `peer`. */
    attachPeer(peer) {
        const isFirstPeer = __classPrivateFieldGet(this, _VideoOutput_peer, "f") === undefined;
        if (isFirstPeer)
            __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_watchPageLifecycle).call(this);
        else if (performance.now() > __classPrivateFieldGet(this, _VideoOutput_posterExpiry, "f"))
            __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_keepLastFrame).call(this);
        const tracks = peer.getReceivers().map((receiver) => receiver.track).filter(({ kind }) => this.playsSound || kind === "video");
        __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_playTracks).call(this, tracks);
        __classPrivateFieldSet(this, _VideoOutput_peer, peer, "f");
        void __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_showEarlyFrame).call(this, peer);
        if (!this.playsSound)
            return;
        // Statistics fail once the connection has closed.
        __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_startAudioWithoutVideo).call(this, peer, tracks, isFirstPeer ? AUDIO_ONLY_PACKET_COUNT : 1).catch(() => { });
    }
    /** Call it before `peer` closes, which would present a black frame. */
    detachPeer(peer) {
        var _a;
        var _b;
        if (peer !== __classPrivateFieldGet(this, _VideoOutput_peer, "f"))
            return;
        // A still picture keeps the element playing, and so its captions and controls working.
        const tracks = (_b = (_a = __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_keepLastFrame).call(this)) === null || _a === void 0 ? void 0 : _a.captureStream().getTracks()) !== null && _b !== void 0 ? _b : [];
        __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_playTracks).call(this, tracks);
        __classPrivateFieldSet(this, _VideoOutput_stillTrack, tracks[0], "f");
    }
    stop() {
        var _a;
        __classPrivateFieldSet(this, _VideoOutput_peer, undefined, "f");
        (_a = __classPrivateFieldGet(this, _VideoOutput_stillTrack, "f")) === null || _a === void 0 ? void 0 : _a.stop();
        __classPrivateFieldGet(this, _VideoOutput_lifetime, "f").abort();
        // The element's next show must not display a frame of this one.
        const poster = __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_getAppPoster).call(this);
        if (poster === null)
            this.video.removeAttribute("poster");
        else if (poster !== this.video.getAttribute("poster"))
            this.video.poster = poster;
    }
}
_VideoOutput_peer = new WeakMap(), _VideoOutput_stillTrack = new WeakMap(), _VideoOutput_isPaused = new WeakMap(), _VideoOutput_poster = new WeakMap(), _VideoOutput_posterExpiry = new WeakMap(), _VideoOutput_lifetime = new WeakMap(), _VideoOutput_earlyVideos = new WeakMap(), _VideoOutput_instances = new WeakSet(), _VideoOutput_watchPageLifecycle = function _VideoOutput_watchPageLifecycle() {
    const { video } = this;
    const { signal } = __classPrivateFieldGet(this, _VideoOutput_lifetime, "f");
    // This follows the client's listener, which has detached the peer. A live track would prevent the restoration by Back.
    addListener(window, "pagehide", signal, () => __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_playTracks).call(this, []));
    // Chromium pauses the element after the `freeze` event, and does not start it again.
    let wasPlaying = false;
    addListener(document, "freeze", signal, () => (wasPlaying = !video.paused));
    addListener(document, "resume", signal, () => wasPlaying && __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_startPlayback).call(this));
}, _VideoOutput_startAudioWithoutVideo = 
/**
 * An element that loads a video track plays nothing until that has a frame, which may never come. So after
 * `minPacketCount` audio packets it loads only the audio track, and gets the video track while it plays.
 */
async function _VideoOutput_startAudioWithoutVideo(peer, tracks, minPacketCount) {
    const { video } = this;
    const source = video.srcObject;
    for (let frameCount = -1;; await sleep(TRACK_CHECK_INTERVAL_MS)) {
        const { audioPacketCount, decodedFrameCount } = await countMedia(peer);
        if (video.srcObject !== source || video.readyState > video.HAVE_NOTHING || peer.signalingState === "closed")
            return;
        // A frame that has just been decoded is about to reach the element.
        if (audioPacketCount >= minPacketCount && decodedFrameCount === frameCount)
            break;
        frameCount = decodedFrameCount;
    }
    const stream = __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_playTracks).call(this, tracks.filter(({ kind }) => kind === "audio"));
    video.addEventListener("loadedmetadata", () => tracks.forEach((track) => stream === null || stream === void 0 ? void 0 : stream.addTrack(track)), { once: true });
}, _VideoOutput_showEarlyFrame = 
/** Shows the latest frame of `peer` as the poster if the element has missed it, because no further one may come. */
async function _VideoOutput_showEarlyFrame(peer) {
    var _a;
    const earlyVideo = __classPrivateFieldGet(this, _VideoOutput_earlyVideos, "f").get(peer);
    if (!earlyVideo)
        return;
    const lacksPicture = () => peer === __classPrivateFieldGet(this, _VideoOutput_peer, "f") && peer.signalingState !== "closed" && this.video.videoWidth === 0;
    // A frame that has just been decoded is about to reach the element.
    for (let hasFrame = false; !hasFrame && lacksPicture(); await sleep(TRACK_CHECK_INTERVAL_MS)) {
        hasFrame = earlyVideo.videoWidth > 0;
    }
    if (lacksPicture() && !this.video.paused && __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_keepLastFrame).call(this, earlyVideo))
        (_a = this.onPosterFrame) === null || _a === void 0 ? void 0 : _a.call(this);
    earlyVideo.srcObject = null;
}, _VideoOutput_playTracks = function _VideoOutput_playTracks(tracks) {
    var _a;
    const { video } = this;
    // An element without a source counts as paused until `play` is called.
    if (__classPrivateFieldGet(this, _VideoOutput_peer, "f"))
        __classPrivateFieldSet(this, _VideoOutput_isPaused, video.paused && (video.srcObject !== null || __classPrivateFieldGet(this, _VideoOutput_isPaused, "f")), "f");
    const stream = tracks.length > 0 ? new MediaStream(tracks) : null;
    video.srcObject = stream;
    (_a = __classPrivateFieldGet(this, _VideoOutput_stillTrack, "f")) === null || _a === void 0 ? void 0 : _a.stop();
    if (__classPrivateFieldGet(this, _VideoOutput_isPaused, "f")) {
        video.pause(); // Overrides the `autoplay` attribute.
    }
    else if (stream) {
        __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_startPlayback).call(this);
    }
    return stream;
}, _VideoOutput_startPlayback = function _VideoOutput_startPlayback() {
    this.video.play().catch((error) => {
        var _a;
        // The other rejections mean that a later source has replaced this one.
        if (error.name === "NotAllowedError")
            (_a = this.onPlaybackBlocked) === null || _a === void 0 ? void 0 : _a.call(this);
    });
}, _VideoOutput_getAppPoster = function _VideoOutput_getAppPoster() {
    var _a;
    const current = this.video.getAttribute("poster");
    return current === ((_a = __classPrivateFieldGet(this, _VideoOutput_poster, "f")) === null || _a === void 0 ? void 0 : _a.frame) ? __classPrivateFieldGet(this, _VideoOutput_poster, "f").original : current;
}, _VideoOutput_keepLastFrame = function _VideoOutput_keepLastFrame(video = this.video) {
    var _a;
    const { videoWidth: width, videoHeight: height } = video;
    // A source that has loaded while the element was paused has a size, but a black picture.
    if (width === 0 || (__classPrivateFieldGet(this, _VideoOutput_isPaused, "f") && video.currentTime === 0))
        return undefined;
    const canvas = Object.assign(document.createElement("canvas"), { width, height });
    (_a = canvas.getContext("2d")) === null || _a === void 0 ? void 0 : _a.drawImage(video, 0, 0);
    __classPrivateFieldSet(this, _VideoOutput_poster, { original: __classPrivateFieldGet(this, _VideoOutput_instances, "m", _VideoOutput_getAppPoster).call(this), frame: canvas.toDataURL("image/jpeg") }, "f");
    this.video.poster = __classPrivateFieldGet(this, _VideoOutput_poster, "f").frame;
    return canvas;
};
