/** A viewer's session that starts without an HTTP exchange. */
import { Connection, enableStereo } from "./connection.js";
import { createCredentials, formatCandidates, formatOffer } from "./pass-offer.js";
/** Covers the wait for UDP, and then three round trips of 400 ms over TCP. The POST serves slower links. */
const ICE_TIMEOUT_MS = 1500;
export class PassConnection extends Connection {
    #join;
    constructor(join) {
        super([join.browser.certificate]);
        this.#join = join;
    }
    async connect() {
        const { pass, relay, browser, start, ageMs, endpoint } = this.#join;
        const credentials = await createCredentials(pass, browser, start, ageMs);
        this.resource = { url: new URL(`${endpoint}/${relay.id}-${credentials.sessionKey}`), token: credentials.password };
        const sdp = formatOffer(pass, browser, credentials, relay.addresses);
        await this.peer.setRemoteDescription({ type: "offer", sdp });
        await this.peer.setLocalDescription(enableStereo(await this.peer.createAnswer()));
    }
    /** TCP comes later than UDP, because the session stays on the path of the first check that arrives. */
    async addTcpCandidates() {
        for (const candidate of formatCandidates(this.#join.relay.addresses, "tcp")) {
            await this.peer.addIceCandidate({ candidate, sdpMLineIndex: 0 });
        }
    }
    getIceTimeoutMs() {
        return ICE_TIMEOUT_MS;
    }
    async followNetworkChange() {
        this.isOnPreviousNetwork = true;
    }
}
