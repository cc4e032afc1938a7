/** Reads the messages that a show's origin writes into its encoded video and audio. See internal/media/cue. */

import type { Guest } from "./guest-group.js";

export interface CueMessage {
  id: string;
  key?: string;
  data: unknown;
  age_ms: number;
  ttl_s?: number;
  /** When the origin had the frame. Only a frame's first message has it. */
  time_ms?: number;
  /** In the audio: the ID of the unexpired cue before this one, and the show's presentation delay. */
  after?: string;
  delay_ms?: number;
}

export interface GuestList {
  /** Rises with each change. */
  revision: number;
  guests: Guest[];
}

/** A frame that has cues or a guest list, or changes the presentation delay. */
export interface FrameMessages {
  /** Identifies the connection that has delivered the frame. */
  peerIndex: number;
  kind: string;
  rtpTimestamp: number;
  messages: CueMessage[];
  /** The presentation delay, if it differs from that of the connection's previous video frame. It starts at 0. */
  delayMs?: number;
  guestList?: GuestList;
}

type EncodedFrame = RTCEncodedVideoFrame | RTCEncodedAudioFrame;
type EncodedStreams = ReadableWritablePair<EncodedFrame, EncodedFrame>;
/** The receiver's first frames wait for `holdMs`, and then pass at once. */
type ReceiverOptions = Pick<FrameMessages, "peerIndex" | "kind"> & { holdMs: number };

/** Passes on each frame, and calls `post` with FrameMessages as JSON. It also runs in a worker, and so can use nothing else of this module. */
function readFrames({ readable, writable }: EncodedStreams, { peerIndex, kind, holdMs }: ReceiverOptions, post: (json: string) => void): void {
  const cueMarker = "liverelay-cues-1";
  const delayMarker = "liverelay-time-1";
  // No cue's data can match, because the marker would end in a string, and `revision` follow that string at once.
  const guestListPattern = /liverelay-gsts-1(\{"revision":\d+,"guests":\[(?:"(?:[^"\\]|\\.)*"|[^"\]])*\]\})/;
  const decoder = new TextDecoder();
  // A keyframe without a delay means 0. Chromium also delivers a keyframe whose first packets are lost, without its SPS.
  const listSeiPayloads = (data: Uint8Array) => {
    const payloads: string[] = [];
    for (let index = 0; index + 3 < data.length; index++) {
      if (data[index] !== 0 || data[index + 1] !== 0 || data[index + 2] !== 1) continue;
      const nalType = data[index + 3] & 0x1f;
      const isSlice = nalType === 1 || nalType === 5;
      if (isSlice) break;
      if (nalType === 7) payloads.push(`${delayMarker}0`);
      const isUserData = nalType === 6 && data[index + 4] === 5;
      if (!isUserData) continue;
      let sizeIndex = index + 5;
      let size = 0;
      for (; data[sizeIndex] === 0xff; sizeIndex++) size += 0xff;
      payloads.push(decoder.decode(data.subarray(sizeIndex + 1, sizeIndex + 1 + size + data[sizeIndex])));
    }
    return payloads;
  };
  // The padding of an Opus packet ends with the cues' "}]" or the guest list's "]}". With RED, the previous packet comes first.
  const listPaddings = (data: Uint8Array) => {
    const ending = (data[data.length - 2] << 8) | data[data.length - 1];
    if (ending !== 0x7d5d && ending !== 0x5d7d) return [];
    const text = decoder.decode(data);
    const paddings = [text.match(guestListPattern)?.[0] ?? ""];
    for (let index = text.indexOf(cueMarker); index >= 0; index = text.indexOf(cueMarker, index + 1)) paddings.push(text.slice(index));
    return paddings;
  };
  const parseMessages = (payloads: string[]): unknown[] => {
    for (const payload of payloads) {
      try {
        const messages = payload.startsWith(cueMarker) && JSON.parse(payload.slice(cueMarker.length));
        if (Array.isArray(messages)) return messages;
      } catch {
        // The marker is in the previous packet, or inside a cue's data.
      }
    }
    return [];
  };
  const parseGuestList = (payloads: string[]): unknown => {
    const json = payloads.map((payload) => payload.match(guestListPattern)?.[1]).find(Boolean);
    try {
      return json && JSON.parse(json);
    } catch {
      return undefined; // An exception would end the stream.
    }
  };
  const heldFrames: EncodedFrame[] = [];
  let releaseTime: number | undefined;
  let previousDelayMs = 0;
  const transform = (frame: EncodedFrame, controller: TransformStreamDefaultController<EncodedFrame>) => {
    const payloads = (kind === "video" ? listSeiPayloads : listPaddings)(new Uint8Array(frame.data));
    const delayText = payloads.filter((payload) => payload.startsWith(delayMarker)).pop()?.slice(delayMarker.length);
    const delayMs = delayText ? Number(delayText) : previousDelayMs;
    const messages = parseMessages(payloads);
    const guestList = parseGuestList(payloads);
    if (messages.length > 0 || guestList || delayMs !== previousDelayMs) {
      const rtpTimestamp = frame.getMetadata().rtpTimestamp ?? frame.timestamp;
      post(JSON.stringify({ peerIndex, kind, rtpTimestamp, messages, guestList, delayMs: delayMs === previousDelayMs ? undefined : delayMs }));
    }
    previousDelayMs = delayMs;
    releaseTime ??= performance.now() + holdMs;
    heldFrames.push(frame);
    if (performance.now() >= releaseTime) for (const heldFrame of heldFrames.splice(0)) controller.enqueue(heldFrame);
  };
  // The streams fail when the connection closes.
  readable.pipeThrough(new TransformStream({ transform })).pipeTo(writable).catch(() => {});
}

function runWorker(read: typeof readFrames): void {
  addEventListener("rtctransform", (event) => {
    const { transformer } = event as Event & { transformer: EncodedStreams & { options: ReceiverOptions } };
    read(transformer, transformer.options, (json) => postMessage(json));
  });
  postMessage("ready");
}

/** All players of a page share one worker. */
let sharedWorker: Promise<Worker | undefined> | undefined;
let peerCount = 0;
const handlers = new Map<number, (frame: FrameMessages) => void>();

function dispatchMessages(json: string): void {
  const frame: FrameMessages = JSON.parse(json);
  handlers.get(frame.peerIndex)?.(frame);
}

/** Resolves once the worker runs. Media through a worker that does not run would never play. */
async function startWorker(): Promise<Worker | undefined> {
  if (typeof RTCRtpScriptTransform !== "function") return undefined;
  // A worker's script must have the page's origin, which this module may not have.
  const url = URL.createObjectURL(new Blob([`(${runWorker})(${readFrames})`], { type: "text/javascript" }));
  try {
    const worker = new Worker(url);
    await new Promise((resolve, reject) => {
      worker.onmessage = resolve;
      worker.onerror = reject;
    });
    worker.onmessage = ({ data }: MessageEvent<string>) => dispatchMessages(data);
    return worker;
  } catch {
    console.warn("liverelay: the page forbids the worker that reads cues, which needs the policy worker-src blob:");
    return undefined;
  } finally {
    URL.revokeObjectURL(url);
  }
}

/** Chrome 86 to 140 has only this method, which runs on the page's own thread. */
type LegacyReceiver = RTCRtpReceiver & { createEncodedStreams(): EncodedStreams };

export class FrameReader {
  /** Resolves to false if the browser gives a page no encoded frames. The other members need its result. */
  readonly initialization: Promise<boolean>;
  #worker?: Worker;
  #usesEncodedStreams = false;
  readonly #peerIndexes = new WeakMap<RTCPeerConnection, number>();

  /** `handleFrame` runs until `signal` aborts. */
  constructor(
    private readonly signal: AbortSignal,
    private readonly handleFrame: (frame: FrameMessages) => void,
  ) {
    sharedWorker ??= startWorker();
    this.initialization = sharedWorker.then((worker) => {
      this.#worker = worker;
      this.#usesEncodedStreams = !worker && typeof RTCRtpReceiver === "function" && "createEncodedStreams" in RTCRtpReceiver.prototype;
      return worker !== undefined || this.#usesEncodedStreams;
    });
  }

  /** The options that a connection needs for `attachPeer`. */
  get peerConfiguration(): RTCConfiguration {
    return { encodedInsertableStreams: this.#usesEncodedStreams } as RTCConfiguration;
  }

  getPeerIndex(peer: RTCPeerConnection): number {
    return this.#peerIndexes.get(peer)!;
  }

  /**
   * Chromium bypasses a transform unless it is set in the task that creates the receiver. The sound starts with a buffer
   * of `audioBufferMs`, which the browser by itself would reach only by 0.15 s a second.
   */
  attachPeer(peer: RTCPeerConnection, audioBufferMs: number): void {
    const peerIndex = peerCount++;
    this.#peerIndexes.set(peer, peerIndex);
    if (!this.signal.aborted) handlers.set(peerIndex, this.handleFrame);
    this.signal.addEventListener("abort", () => handlers.delete(peerIndex));
    const attachedReceivers = new Set<RTCRtpReceiver>();
    const attachReceivers = () => {
      for (const receiver of peer.getReceivers()) {
        if (attachedReceivers.has(receiver)) continue;
        attachedReceivers.add(receiver);
        const { kind } = receiver.track;
        const options = { peerIndex, kind, holdMs: kind === "audio" ? audioBufferMs : 0 };
        if (this.#worker) receiver.transform = new RTCRtpScriptTransform(this.#worker, options);
        else if (this.#usesEncodedStreams) readFrames((receiver as LegacyReceiver).createEncodedStreams(), options, dispatchMessages);
      }
    };
    attachReceivers();
    peer.addEventListener("track", attachReceivers);
  }
}
