/** Reads the cues in a show's encoded video, and fires each when its frame is on screen. See internal/media/cue. */

/** A message that the app's backend has posted to the show. */
export interface Cue {
  id: string;
  data: unknown;
  /** How far the video is past the post. It is near 0 unless the player joined later or was offline. */
  ageMs: number;
  /** The RTP timestamp of the frame that carried the cue, as in `requestVideoFrameCallback`. */
  rtpTimestamp: number;
}

interface CueFrame {
  rtpTimestamp: number;
  messages: { id: string; data: unknown; age_ms: number }[];
}

/** A hidden or paused element presents no frames. Its cues fire after this time, which exceeds the playout delay. */
const PRESENTATION_TIMEOUT_MS = 3000;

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
    const { transformer } = event as Event & { transformer: TransformStream<unknown, RTCEncodedVideoFrame> };
    const reader = new TransformStream<RTCEncodedVideoFrame>({
      transform(frame, controller) {
        const text = findMessages(new Uint8Array(frame.data));
        const rtpTimestamp = frame.getMetadata().rtpTimestamp ?? frame.timestamp;
        if (text) postMessage(`{"rtpTimestamp":${rtpTimestamp},"messages":${text}}`);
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
  /** The cues whose frames are not on screen yet, oldest first. */
  #pendingCues: Cue[] = [];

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
    const setTransform = () => {
      const receiver = peer.getReceivers().find(({ track }) => track.kind === "video");
      if (receiver && this.#worker) receiver.transform ??= new RTCRtpScriptTransform(this.#worker);
    };
    setTransform();
    peer.addEventListener("track", setTransform);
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
    worker.onmessage = ({ data }: MessageEvent<string>) => this.#scheduleCues(JSON.parse(data) as CueFrame);
    this.#worker = worker;
  }

  #scheduleCues({ rtpTimestamp, messages }: CueFrame): void {
    for (const { id, data, age_ms: ageMs } of messages) {
      if (!this.#knownIds.has(id)) {
        const cue = { id, data, ageMs, rtpTimestamp };
        this.#pendingCues.push(cue);
        setTimeout(() => this.#fireCuesThrough(cue), PRESENTATION_TIMEOUT_MS);
      }
      this.#knownIds.add(id);
    }
  }

  readonly #handlePresentation: VideoFrameRequestCallback = (_now, { rtpTimestamp }) => {
    if (this.#isStopped) return;
    this.video.requestVideoFrameCallback(this.#handlePresentation);
    // The conversion to 32 bits handles the timestamp's wraparound.
    const isDue = (cue: Cue) => rtpTimestamp === undefined || ((rtpTimestamp - cue.rtpTimestamp) | 0) >= 0;
    for (const cue of this.#pendingCues.filter(isDue)) this.#fireCuesThrough(cue);
  };

  /** Fires `last` and the cues before it, unless they have fired. */
  #fireCuesThrough(last: Cue): void {
    for (const cue of this.#pendingCues.splice(0, this.#pendingCues.indexOf(last) + 1)) {
      if (!this.#isStopped) queueMicrotask(() => this.onCue(cue)); // An exception in the app loses no other cue.
    }
  }
}
