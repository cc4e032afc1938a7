/** The embeddable WHIP publisher. docs/browsers.md describes its use. */
import { Client } from "./client.js";
export { StatusError } from "./connection.js";
/** Longer than a viewer's, because a new host session costs every viewer a keyframe. */
const SILENCE_TIMEOUT_MS = 2000;
/** Three renditions of a 720p camera. */
const DEFAULT_ENCODINGS = [
    { rid: "q", scaleResolutionDownBy: 4, maxBitrate: 200_000 },
    { rid: "h", scaleResolutionDownBy: 2, maxBitrate: 700_000 },
    { rid: "f", scaleResolutionDownBy: 1, maxBitrate: 2_000_000 },
];
export class Publisher extends Client {
    constructor(options) {
        super(options, "whip", SILENCE_TIMEOUT_MS);
    }
    addTransceivers(peer) {
        const { stream, encodings = DEFAULT_ENCODINGS } = this.options;
        for (const track of stream.getTracks()) {
            peer.addTransceiver(track, { direction: "sendonly", streams: [stream], sendEncodings: track.kind === "video" ? encodings : [] });
        }
    }
    async openConnection(signal) {
        return this.establish(await this.negotiate(this.options.standby ? { standby: "true" } : {}), signal);
    }
}
