/** The embeddable WHIP publisher. docs/browsers.md describes its use. */

import { Client, type ClientOptions } from "./client.js";
import type { Connection } from "./connection.js";

export type { State, Statistics } from "./client.js";
export { StatusError } from "./connection.js";

/** Longer than a viewer's, because a new host session costs every viewer a keyframe. */
const SILENCE_TIMEOUT_MS = 2000;

/** Three renditions of a 720p camera. */
const DEFAULT_ENCODINGS: RTCRtpEncodingParameters[] = [
  { rid: "q", scaleResolutionDownBy: 4, maxBitrate: 200_000 },
  { rid: "h", scaleResolutionDownBy: 2, maxBitrate: 700_000 },
  { rid: "f", scaleResolutionDownBy: 1, maxBitrate: 2_000_000 },
];

export interface PublisherOptions extends ClientOptions {
  /** At most one video and one audio track. The caller stops them. */
  stream: MediaStream;
  /** One to four video renditions. */
  encodings?: RTCRtpEncodingParameters[];
  /** Viewers get a standby feed only while the show has no other. */
  standby?: boolean;
}

export class Publisher extends Client<PublisherOptions> {
  constructor(options: PublisherOptions) {
    super(options, "whip", SILENCE_TIMEOUT_MS);
  }

  protected override addTransceivers(peer: RTCPeerConnection): void {
    const { stream, encodings = DEFAULT_ENCODINGS } = this.options;
    for (const track of stream.getTracks()) {
      peer.addTransceiver(track, { direction: "sendonly", streams: [stream], sendEncodings: track.kind === "video" ? encodings : [] });
    }
  }

  protected override async openConnection(signal: AbortSignal): Promise<Connection> {
    return this.establish(await this.negotiate(this.options.standby ? { standby: "true" } : {}), signal);
  }
}
