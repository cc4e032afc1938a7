/** The embeddable WHIP publisher. docs/browsers.md describes its use. */
import { Client } from "./client.js";
import { selectEncodings, updateEncodings } from "./renditions.js";
export { StatusError } from "./connection.js";
/** Longer than a viewer's, because a new host session costs every viewer a keyframe. */
const SILENCE_TIMEOUT_MS = 2000;
/** How often the default renditions are compared with the track's size. A track has no resize event. */
const RESIZE_INTERVAL_MS = 1000;
export class Publisher extends Client {
    #resizeTimer;
    constructor(options) {
        super(options, "whip", SILENCE_TIMEOUT_MS);
    }
    stop(error) {
        clearInterval(this.#resizeTimer);
        super.stop(error);
    }
    adoptConnection({ peer }) {
        clearInterval(this.#resizeTimer);
        const sender = peer.getSenders().find(({ track }) => track?.kind === "video");
        if (!sender || this.options.encodings)
            return;
        // An update fails on a connection that has closed, whose replacement gets new encodings anyway.
        this.#resizeTimer = setInterval(() => updateEncodings(sender).catch(() => { }), RESIZE_INTERVAL_MS);
    }
    addTransceivers(peer) {
        const { stream, encodings } = this.options;
        for (const track of stream.getTracks()) {
            const sendEncodings = track.kind === "video" ? (encodings ?? selectEncodings(track)) : [];
            peer.addTransceiver(track, { direction: "sendonly", streams: [stream], sendEncodings });
        }
    }
    async openConnection(signal) {
        return this.establish(await this.negotiate(this.options.standby ? { standby: "true" } : {}), signal);
    }
}
