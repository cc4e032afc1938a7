/** The functions that some supported browsers lack. docs/browsers.md lists those browsers. */
/** The browser lacks something without which no show can play or be published. */
export class UnsupportedBrowserError extends Error {
    constructor(missingFeature) {
        super(`this browser does not support ${missingFeature}`);
        this.name = "UnsupportedBrowserError";
    }
}
export function requireWebRtc() {
    if (typeof RTCPeerConnection !== "function" || !("addTransceiver" in RTCPeerConnection.prototype)) {
        throw new UnsupportedBrowserError("WebRTC");
    }
}
/** Throws unless each section of the browser's offer has the codec that relays use. */
export function requireCodecs(sdp) {
    if (/^m=video/m.test(sdp) && !/^a=rtpmap:\d+ H264\//im.test(sdp))
        throw new UnsupportedBrowserError("H.264 video");
    if (/^m=audio/m.test(sdp) && !/^a=rtpmap:\d+ opus\//im.test(sdp))
        throw new UnsupportedBrowserError("Opus audio");
}
/** Like `fetch` with `AbortSignal.timeout` (Chrome 103, Safari 16). The timeout covers the body too. */
export async function fetchWithTimeout(url, options, timeoutMs) {
    if (typeof AbortSignal.timeout === "function")
        return fetch(url, { ...options, signal: AbortSignal.timeout(timeoutMs) });
    const controller = new AbortController();
    const timeoutError = new DOMException(`no response within ${timeoutMs} ms`, "TimeoutError");
    setTimeout(() => controller.abort(timeoutError), timeoutMs);
    try {
        return await fetch(url, { ...options, signal: controller.signal });
    }
    catch (error) {
        throw controller.signal.aborted ? timeoutError : error;
    }
}
/** Like `AbortSignal.throwIfAborted` (Chrome 100, Safari 15.4). */
export function throwIfAborted(signal) {
    if (signal.aborted)
        throw new DOMException("the operation was aborted", "AbortError");
}
/** Like `addEventListener` with the option `signal` (Chrome 90, Safari 15). */
export function addListener(target, name, signal, listener) {
    if (signal.aborted)
        return;
    target === null || target === void 0 ? void 0 : target.addEventListener(name, listener);
    signal.addEventListener("abort", () => target === null || target === void 0 ? void 0 : target.removeEventListener(name, listener));
}
/** Calls one of the app's callbacks. An exception in it reaches the page's `error` event, and not the caller. */
export function callApp(callback, ...values) {
    try {
        callback === null || callback === void 0 ? void 0 : callback(...values);
    }
    catch (exception) {
        setTimeout(() => {
            throw exception;
        });
    }
}
/**
 * Like `requestVideoFrameCallback` (Chrome 83, Safari 15.4, Firefox 132). Without it, `callback` runs at the next
 * repaint at which the element has a picture, and gets no metadata.
 */
export function requestFrameCallback(video, callback) {
    if (typeof video.requestVideoFrameCallback === "function") {
        video.requestVideoFrameCallback((_now, metadata) => callback(metadata));
    }
    else {
        const hasPicture = () => video.videoWidth > 0 && !video.paused;
        if (hasPicture())
            requestAnimationFrame(() => callback());
        else
            video.addEventListener("timeupdate", () => requestFrameCallback(video, callback), { once: true });
    }
}
