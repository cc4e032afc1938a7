/** The functions that some supported browsers lack. docs/browsers.md lists those browsers. */

/** The browser lacks something without which no show can play or be published. */
export class UnsupportedBrowserError extends Error {
  override readonly name = "UnsupportedBrowserError";

  constructor(missingFeature: string) {
    super(`this browser does not support ${missingFeature}`);
  }
}

export function requireWebRtc(): void {
  if (typeof RTCPeerConnection !== "function" || !("addTransceiver" in RTCPeerConnection.prototype)) {
    throw new UnsupportedBrowserError("WebRTC");
  }
}

/** Throws unless each section of the browser's offer has the codec that relays use. */
export function requireCodecs(sdp: string): void {
  if (/^m=video/m.test(sdp) && !/^a=rtpmap:\d+ H264\//im.test(sdp)) throw new UnsupportedBrowserError("H.264 video");
  if (/^m=audio/m.test(sdp) && !/^a=rtpmap:\d+ opus\//im.test(sdp)) throw new UnsupportedBrowserError("Opus audio");
}

/** Like `fetch` with `AbortSignal.timeout` (Chrome 103, Safari 16). The timeout covers the body too. */
export async function fetchWithTimeout(url: URL | string, options: RequestInit, timeoutMs: number): Promise<Response> {
  if (typeof AbortSignal.timeout === "function") return fetch(url, { ...options, signal: AbortSignal.timeout(timeoutMs) });
  const controller = new AbortController();
  const timeoutError = new DOMException(`no response within ${timeoutMs} ms`, "TimeoutError");
  setTimeout(() => controller.abort(timeoutError), timeoutMs);
  try {
    return await fetch(url, { ...options, signal: controller.signal });
  } catch (error) {
    throw controller.signal.aborted ? timeoutError : error;
  }
}

/** Like `AbortSignal.throwIfAborted` (Chrome 100, Safari 15.4). */
export function throwIfAborted(signal: AbortSignal): void {
  if (signal.aborted) throw new DOMException("the operation was aborted", "AbortError");
}

/** Like `addEventListener` with the option `signal` (Chrome 90, Safari 15). */
export function addListener<Type extends Event>(
  target: EventTarget | undefined,
  name: string,
  signal: AbortSignal,
  listener: (event: Type) => void,
): void {
  if (signal.aborted) return;
  target?.addEventListener(name, listener as EventListener);
  signal.addEventListener("abort", () => target?.removeEventListener(name, listener as EventListener));
}

/** Calls one of the app's callbacks. An exception in it reaches the page's `error` event, and not the caller. */
export function callApp<Values extends unknown[]>(callback: ((...values: Values) => void) | undefined, ...values: Values): void {
  try {
    callback?.(...values);
  } catch (exception) {
    setTimeout(() => {
      throw exception;
    });
  }
}

/**
 * Like `requestVideoFrameCallback` (Chrome 83, Safari 15.4, Firefox 132). Without it, `callback` runs at the next
 * repaint at which the element has a picture, and gets no metadata.
 */
export function requestFrameCallback(video: HTMLVideoElement, callback: (metadata?: VideoFrameCallbackMetadata) => void): void {
  if (typeof video.requestVideoFrameCallback === "function") {
    video.requestVideoFrameCallback((_now, metadata) => callback(metadata));
  } else {
    const hasPicture = () => video.videoWidth > 0 && !video.paused;
    if (hasPicture()) requestAnimationFrame(() => callback());
    else video.addEventListener("timeupdate", () => requestFrameCallback(video, callback), { once: true });
  }
}
