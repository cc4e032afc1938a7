/** Derives the limits by which a relay chooses a player's rendition. */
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
var _RenditionLimiter_instances, _RenditionLimiter_limits, _RenditionLimiter_styledSize, _RenditionLimiter_hasHadPicture, _RenditionLimiter_setLimit, _RenditionLimiter_measureDisplaySize;
/** A smaller change of the element's size is not worth a request. */
const MIN_SIZE_CHANGE = 0.05;
/** The size of an element that has neither a style nor a picture. */
const DEFAULT_ELEMENT_SIZE = [300, 150];
/** A join with a pass has 16 bits for the size, and for the bitrate in kbit/s. */
const MAX_FIELD_VALUE = 0xffff;
/** Takes computed CSS lengths, which are empty for an element outside the document. */
const sumLengths = (...lengths) => lengths.reduce((sum, length) => sum + (parseFloat(length) || 0), 0);
export class RenditionLimiter {
    constructor(video, followsSize) {
        _RenditionLimiter_instances.add(this);
        this.video = video;
        this.followsSize = followsSize;
        _RenditionLimiter_limits.set(this, { max_bitrate: 0, display_size: 0, video_cutoff: 0, reserved_bitrate: 0 });
        /** The latest size of the element that was not that of its picture. */
        _RenditionLimiter_styledSize.set(this, "");
        _RenditionLimiter_hasHadPicture.set(this, false);
    }
    setMaxBitrate(bitsPerSecond) {
        if (!(bitsPerSecond >= 0))
            throw new RangeError(`maxBitrate is ${bitsPerSecond}, expected at least 0`);
        const kbps = bitsPerSecond === Infinity ? 0 : Math.min(Math.ceil(bitsPerSecond / 1000), MAX_FIELD_VALUE);
        __classPrivateFieldGet(this, _RenditionLimiter_instances, "m", _RenditionLimiter_setLimit).call(this, "max_bitrate", 1000 * kbps);
    }
    /** Like `setMaxBitrate`, but the relay sends no video if no rendition fits. 0 is sound only. */
    setStrictBitrate(bitsPerSecond) {
        this.setMaxBitrate(Math.max(bitsPerSecond, 1));
        __classPrivateFieldGet(this, _RenditionLimiter_instances, "m", _RenditionLimiter_setLimit).call(this, "video_cutoff", __classPrivateFieldGet(this, _RenditionLimiter_limits, "f").max_bitrate);
    }
    setReservedBitrate(bitsPerSecond) {
        __classPrivateFieldGet(this, _RenditionLimiter_instances, "m", _RenditionLimiter_setLimit).call(this, "reserved_bitrate", Math.round(bitsPerSecond));
    }
    /** Returns the same object until a limit changes. */
    measureLimits() {
        const size = this.followsSize ? __classPrivateFieldGet(this, _RenditionLimiter_instances, "m", _RenditionLimiter_measureDisplaySize).call(this) : 0;
        const previousSize = __classPrivateFieldGet(this, _RenditionLimiter_limits, "f").display_size;
        if (Math.abs(size - previousSize) > MIN_SIZE_CHANGE * previousSize)
            __classPrivateFieldGet(this, _RenditionLimiter_instances, "m", _RenditionLimiter_setLimit).call(this, "display_size", size);
        return __classPrivateFieldGet(this, _RenditionLimiter_limits, "f");
    }
}
_RenditionLimiter_limits = new WeakMap(), _RenditionLimiter_styledSize = new WeakMap(), _RenditionLimiter_hasHadPicture = new WeakMap(), _RenditionLimiter_instances = new WeakSet(), _RenditionLimiter_setLimit = function _RenditionLimiter_setLimit(name, value) {
    if (value !== __classPrivateFieldGet(this, _RenditionLimiter_limits, "f")[name])
        __classPrivateFieldSet(this, _RenditionLimiter_limits, { ...__classPrivateFieldGet(this, _RenditionLimiter_limits, "f"), [name]: value }, "f");
}, _RenditionLimiter_measureDisplaySize = function _RenditionLimiter_measureDisplaySize() {
    const { video } = this;
    const { videoWidth, videoHeight, clientWidth, clientHeight } = video;
    const isElsewhere = document.pictureInPictureElement === video || video.webkitDisplayingFullscreen;
    if (isElsewhere)
        return 0;
    if (videoWidth === 0 && __classPrivateFieldGet(this, _RenditionLimiter_hasHadPicture, "f"))
        return __classPrivateFieldGet(this, _RenditionLimiter_limits, "f").display_size; // The session changes.
    __classPrivateFieldSet(this, _RenditionLimiter_hasHadPicture, videoWidth > 0, "f");
    // An element without a style has the size of its picture, and would keep a small rendition for good.
    const { objectFit, paddingLeft, paddingRight, paddingTop, paddingBottom } = getComputedStyle(video);
    const [pictureWidth, pictureHeight] = videoWidth > 0 ? [videoWidth, videoHeight] : DEFAULT_ELEMENT_SIZE;
    const hasPictureSize = Math.abs(pictureWidth + sumLengths(paddingLeft, paddingRight) - clientWidth) < 1 &&
        Math.abs(pictureHeight + sumLengths(paddingTop, paddingBottom) - clientHeight) < 1;
    const size = String([clientWidth, clientHeight]);
    if (!hasPictureSize)
        __classPrivateFieldSet(this, _RenditionLimiter_styledSize, size, "f");
    if (size !== __classPrivateFieldGet(this, _RenditionLimiter_styledSize, "f"))
        return 0;
    const { width, height } = video.getBoundingClientRect(); // It includes transforms.
    const pickScale = objectFit === "contain" ? Math.min : Math.max;
    const longerSide = videoWidth > 0 ? pickScale(width / videoWidth, height / videoHeight) * Math.max(videoWidth, videoHeight) : Math.max(width, height);
    return Math.min(Math.round(longerSide * devicePixelRatio), MAX_FIELD_VALUE);
};
