/** Reads the cues in a show's encoded video, and fires each when its frame is on screen. See internal/media/cue. */

import { callApp } from "./compatibility.js";
import { sleep } from "./connection.js";

/** A message that the app's backend has posted to the show. */
export interface Cue {
  id: string;
  data: unknown;
  /** How far the video is past the post. It is near 0 unless the player joined later or was offline. */
  ageMs: number;
  /** The age at which the cue expires. It is Infinity if the origin does not state it. */
  ttlMs: number;
  /** The RTP timestamp of the frame that carried the cue, as in `requestVideoFrameCallback`. */
  rtpTimestamp: number;
}

/** A cue whose frame is not on screen yet. */
interface PendingCue {
  cue: Cue;
  /** By `peerIndex`, the RTP timestamp of the cue's first frame. Each session has its own random timestamp base. */
  timestamps: Map<number, number>;
}

interface CueFrame {
  /** Identifies the connection that has delivered the frame. */
  peerIndex: number;
  rtpTimestamp: number;
  messages: { id: string; data: unknown; age_ms: number; ttl_s?: number; time_ms?: number }[];
}

/** A hidden or paused element presents no frames. Its cues fire after this time, which exceeds the playout delay. */
const PRESENTATION_TIMEOUT_MS = 3000;
/** A frame that arrives within this time from the origin counts as live. */
const MAX_LIVE_DELAY_MS = 1000;
/** The first cues wait this long for the relay's time, which arrives with each sender report. */
const CLOCK_TIMEOUT_MS = 2500;
const CLOCK_POLL_INTERVAL_MS = 100;

/** Returns the relay's clock minus `performance.now()`, once `peer` has a sender report. */
async function measureClockOffset(peer: RTCPeerConnection): Promise<number | undefined> {
  const entries: (RTCStats & { remoteTimestamp?: number })[] = [];
  (await peer.getStats()).forEach((entry) => entries.push(entry));
  const current = entries.find(({ type }) => type === "peer-connection");
  const report = entries.find(({ type }) => type === "remote-outbound-rtp");
  if (!current || !report?.remoteTimestamp) return undefined;
  return report.remoteTimestamp + (current.timestamp - report.timestamp) - performance.now();
}

/** Changes when the device's clock steps, and when `performance.now()` stands still in a suspension. */
const measureClockSkew = () => Date.now() - performance.now();

/** Runs in a worker, and so can use nothing else of this module. */
function runWorker(): void {
  const marker = "liverelay-cues-1";
  const decoder = new TextDecoder();
  const findMessages = (data: Uint8Array): string | undefined => {
    for (let index = 0; index + 3 < data.length; index++) {
      if (data[index] !== 0 || data[index + 1] !== 0 || data[index + 2] !== 1) continue;
      const nalType = data[index + 3] & 0x1f;
      const isSlice = nalType === 1 || nalType === 5;
      if (isSlice) break;
      const isUserData = nalType === 6 && data[index + 4] === 5;
      if (!isUserData) continue;
      let sizeIndex = index + 5;
      let size = 0;
      for (; data[sizeIndex] === 0xff; sizeIndex++) size += 0xff;
      const payload = decoder.decode(data.subarray(sizeIndex + 1, sizeIndex + 1 + size + data[sizeIndex]));
      if (payload.startsWith(marker)) return payload.slice(marker.length);
    }
    return undefined;
  };
  addEventListener("rtctransform", (event) => {
    const { transformer } = event as Event & { transformer: TransformStream<unknown, RTCEncodedVideoFrame> & { options: number } };
    const reader = new TransformStream<RTCEncodedVideoFrame>({
      transform(frame, controller) {
        const text = findMessages(new Uint8Array(frame.data));
        const rtpTimestamp = frame.getMetadata().rtpTimestamp ?? frame.timestamp;
        if (text) postMessage(`{"peerIndex":${transformer.options},"rtpTimestamp":${rtpTimestamp},"messages":${text}}`);
        controller.enqueue(frame);
      },
    });
    // The streams fail when the connection closes.
    transformer.readable.pipeThrough(reader).pipeTo(transformer.writable).catch(() => {});
  });
  postMessage("ready");
}

export class CueReader {
  /** Resolves once the worker runs, or has failed. Video through a worker that does not run would stay black. */
  readonly initialization: Promise<void>;
  readonly #knownIds = new Set<string>();
  #worker?: Worker;
  #isStopped = false;
  readonly #peerIndexes = new WeakMap<RTCPeerConnection, number>();
  #peerCount = 0;
  /** The index of the connection whose frames the element presents. */
  #presentedPeerIndex = -1;
  /** The frame on screen. It stays there until the next connection has a frame. */
  #presentedFrame?: { peerIndex: number; rtpTimestamp?: number };
  /** Oldest first. */
  #pendingCues: PendingCue[] = [];
  #onAllFired?: () => void;
  /** The relay's clock minus `performance.now()`. The device's own clock may be wrong. */
  #clockOffsetMs?: number;
  /** The result of `measureClockSkew` when that was measured. */
  #clockSkewMs = 0;
  /** The frames that wait for `#clockOffsetMs`. It is undefined once that wait has ended. */
  #heldFrames?: { frame: CueFrame; arrivalTime: number }[] = [];

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly onCue: (cue: Cue) => void,
  ) {
    this.initialization = this.#startWorker().catch(() =>
      console.warn("liverelay: no cue will fire: they need RTCRtpScriptTransform, and a worker from a blob: URL"),
    );
    video.requestVideoFrameCallback(this.#handlePresentation);
  }

  /** Chromium bypasses a transform unless it is set in the task that creates the receiver. */
  attachPeer(peer: RTCPeerConnection): void {
    const peerIndex = this.#peerCount++;
    this.#peerIndexes.set(peer, peerIndex);
    if (Math.abs(measureClockSkew() - this.#clockSkewMs) > MAX_LIVE_DELAY_MS) this.#heldFrames ??= [];
    const setTransform = () => {
      const receiver = peer.getReceivers().find(({ track }) => track.kind === "video");
      if (receiver && this.#worker) receiver.transform ??= new RTCRtpScriptTransform(this.#worker, peerIndex);
    };
    setTransform();
    peer.addEventListener("track", setTransform);
    peer.addEventListener("connectionstatechange", () => void this.#readRelayClock(peer).catch(() => {}));
  }

  /** Call it when the element starts to play `peer`, which `attachPeer` has received before. */
  setPresentedPeer(peer: RTCPeerConnection): void {
    this.#presentedPeerIndex = this.#peerIndexes.get(peer)!;
  }

  get hasPendingCues(): boolean {
    return this.#pendingCues.length > 0;
  }

  /** Resolves when the last pending cue fires, or after `timeoutMs`. */
  waitForPendingCues(timeoutMs: number): Promise<void> {
    return new Promise((resolve) => {
      this.#onAllFired = resolve;
      setTimeout(resolve, timeoutMs);
    });
  }

  /** Fires the cues whose frames will not be presented, before it returns. */
  fireRemainingCues(): void {
    this.#releaseFrames();
    for (const { cue } of this.#pendingCues.splice(0)) if (!this.#isStopped) callApp(this.onCue, cue);
  }

  stop(): void {
    this.#isStopped = true;
    void this.initialization.then(() => this.#worker?.terminate());
  }

  async #startWorker(): Promise<void> {
    if (!("RTCRtpScriptTransform" in window)) throw new Error("RTCRtpScriptTransform is undefined");
    // A worker's script must have the page's origin, which this module may not have.
    const url = URL.createObjectURL(new Blob([`(${runWorker})()`], { type: "text/javascript" }));
    const worker = new Worker(url);
    await new Promise((resolve, reject) => {
      worker.onmessage = resolve;
      worker.onerror = reject;
    }).finally(() => URL.revokeObjectURL(url));
    worker.onmessage = ({ data }: MessageEvent<string>) => this.#handleFrame(JSON.parse(data) as CueFrame);
    this.#worker = worker;
  }

  async #readRelayClock(peer: RTCPeerConnection): Promise<void> {
    while (peer.connectionState === "connected" && !this.#isStopped) {
      const offsetMs = await measureClockOffset(peer);
      if (offsetMs !== undefined) {
        this.#clockOffsetMs = offsetMs;
        this.#clockSkewMs = measureClockSkew();
        this.#releaseFrames();
        return;
      }
      await sleep(CLOCK_POLL_INTERVAL_MS);
    }
  }

  #handleFrame(frame: CueFrame): void {
    const arrivalTime = performance.now();
    if (this.#heldFrames) {
      this.#heldFrames.push({ frame, arrivalTime });
      setTimeout(() => this.#releaseFrames(), CLOCK_TIMEOUT_MS);
    } else {
      this.#scheduleCues(frame, arrivalTime);
      // A busy page can get the worker's message after the frame's presentation.
      if (this.#presentedFrame?.rtpTimestamp !== undefined) this.#fireDueCues();
    }
  }

  #releaseFrames(): void {
    for (const { frame, arrivalTime } of this.#heldFrames ?? []) this.#scheduleCues(frame, arrivalTime);
    this.#heldFrames = undefined;
  }

  /** Adds the time that the frame has spent in caches to each age, and drops the cues that have expired meanwhile. */
  #scheduleCues({ peerIndex, rtpTimestamp, messages }: CueFrame, arrivalTime: number): void {
    const delayMs = arrivalTime + (this.#clockOffsetMs ?? NaN) - (messages[0]?.time_ms ?? NaN);
    const isCached = delayMs > MAX_LIVE_DELAY_MS;
    for (const { id, data, age_ms: originAgeMs, ttl_s: ttlSeconds = Infinity } of messages) {
      const ageMs = originAgeMs + (isCached ? Math.round(delayMs) : 0);
      const isExpired = isCached && ageMs >= 1000 * ttlSeconds;
      if (!this.#knownIds.has(id) && !isExpired) {
        const pending = { cue: { id, data, ageMs, ttlMs: 1000 * ttlSeconds, rtpTimestamp }, timestamps: new Map() };
        this.#pendingCues.push(pending);
        setTimeout(() => this.#fireCuesThrough(pending), PRESENTATION_TIMEOUT_MS);
      }
      this.#knownIds.add(id);
      const timestamps = this.#pendingCues.find(({ cue }) => cue.id === id)?.timestamps;
      if (timestamps && !timestamps.has(peerIndex)) timestamps.set(peerIndex, rtpTimestamp);
    }
  }

  readonly #handlePresentation: VideoFrameRequestCallback = (_now, { rtpTimestamp }) => {
    if (this.#isStopped) return;
    this.video.requestVideoFrameCallback(this.#handlePresentation);
    this.#presentedFrame = { peerIndex: this.#presentedPeerIndex, rtpTimestamp };
    this.#fireDueCues();
  };

  #fireDueCues(): void {
    const { peerIndex, rtpTimestamp } = this.#presentedFrame!;
    const isDue = ({ timestamps }: PendingCue) => {
      const cueTimestamp = timestamps.get(peerIndex);
      // The conversion to 32 bits handles the timestamp's wraparound.
      return cueTimestamp !== undefined && (rtpTimestamp === undefined || ((rtpTimestamp - cueTimestamp) | 0) >= 0);
    };
    for (const pending of this.#pendingCues.filter(isDue)) this.#fireCuesThrough(pending, peerIndex);
  }

  /** Fires `last` and the cues before it, unless they have fired. */
  #fireCuesThrough(last: PendingCue, peerIndex = this.#presentedPeerIndex): void {
    for (const { cue, timestamps } of this.#pendingCues.splice(0, this.#pendingCues.indexOf(last) + 1)) {
      cue.rtpTimestamp = timestamps.get(peerIndex) ?? cue.rtpTimestamp;
      if (!this.#isStopped) queueMicrotask(() => this.onCue(cue)); // An exception in the app loses no other cue.
    }
    if (this.#pendingCues.length === 0) this.#onAllFired?.();
  }
}
