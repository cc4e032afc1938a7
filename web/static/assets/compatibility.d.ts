/** The functions that some supported browsers lack. docs/browsers.md lists those browsers. */
/** The browser lacks something without which no show can play or be published. */
export declare class UnsupportedBrowserError extends Error {
    readonly name = "UnsupportedBrowserError";
    constructor(missingFeature: string);
}
export declare function requireWebRtc(): void;
/** Throws unless each section of the browser's offer has the codec that relays use. */
export declare function requireCodecs(sdp: string): void;
/** Like `fetch` with `AbortSignal.timeout` (Chrome 103, Safari 16). The timeout covers the body too. */
export declare function fetchWithTimeout(url: URL | string, options: RequestInit, timeoutMs: number): Promise<Response>;
/** Like `AbortSignal.throwIfAborted` (Chrome 100, Safari 15.4). */
export declare function throwIfAborted(signal: AbortSignal): void;
/** Like `addEventListener` with the option `signal` (Chrome 90, Safari 15). */
export declare function addListener<Type extends Event>(target: EventTarget | undefined, name: string, signal: AbortSignal, listener: (event: Type) => void): void;
/** Calls one of the app's callbacks. An exception in it reaches the page's `error` event, and not the caller. */
export declare function callApp<Values extends unknown[]>(callback: ((...values: Values) => void) | undefined, ...values: Values): void;
/**
 * Like `requestVideoFrameCallback` (Chrome 83, Safari 15.4, Firefox 132). Without it, `callback` runs at the next
 * repaint at which the element has a picture, and gets no metadata.
 */
export declare function requestFrameCallback(video: HTMLVideoElement, callback: (metadata?: VideoFrameCallbackMetadata) => void): void;
