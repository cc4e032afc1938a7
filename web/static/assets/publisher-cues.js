/** Gets a show's cues and participants for its publisher, whose session carries no media to it, by long polling. */
var __classPrivateFieldSet = (this && this.__classPrivateFieldSet) || function (receiver, state, value, kind, f) {
    if (kind === "m") throw new TypeError("Private method is not writable");
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a setter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot write private member to an object whose class did not declare it");
    return (kind === "a" ? f.call(receiver, value) : f ? f.value = value : state.set(receiver, value)), value;
};
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var _PublisherCues_filter;
import { callApp } from "./compatibility.js";
import { StatusError, sendRequest, sleep } from "./connection.js";
import { CueFilter } from "./cues.js";
/** A relay answers within 10 s. */
const POLL_TIMEOUT_MS = 15000;
const RETRY_DELAY_MS = 1000;
export class PublisherCues {
    constructor(clock, onCue, onGuests) {
        this.clock = clock;
        this.onCue = onCue;
        this.onGuests = onGuests;
        _PublisherCues_filter.set(this, void 0);
        __classPrivateFieldSet(this, _PublisherCues_filter, new CueFilter(clock), "f");
    }
    /** Polls the session of `connection` until that closes. */
    async pollSession(connection) {
        var _a;
        var _b;
        const isOpen = () => connection.peer.signalingState !== "closed";
        for (let nextIndex = 0; isOpen();) {
            try {
                const { url, token } = connection.resource;
                const resource = { url: new URL(`${url}/cues?after=${nextIndex}`), token };
                const list = await (await sendRequest("GET", resource, {}, undefined, POLL_TIMEOUT_MS)).json();
                const arrivalTime = performance.now();
                nextIndex = list.next;
                this.clock.addReading({ relayTime: list.time_ms, arrivalTime, roundTripTimeMs: connection.roundTripTimeMs });
                if (isOpen())
                    this.onGuests((_b = list.guests) !== null && _b !== void 0 ? _b : [], list.parent);
                for (const message of isOpen() ? list.cues : []) {
                    // The list is in order, and may start after a cue that a message names.
                    const buildCue = __classPrivateFieldGet(this, _PublisherCues_filter, "f").admitMessage({ ...message, after: undefined }, message.time_ms, arrivalTime);
                    if (buildCue)
                        callApp(this.onCue, buildCue());
                }
            }
            catch (error) {
                if (!(error instanceof StatusError))
                    (_a = connection.onGatewayFailure) === null || _a === void 0 ? void 0 : _a.call(connection);
                await sleep(RETRY_DELAY_MS * (0.5 + Math.random())); // The publisher reports a lasting failure as that of its session.
            }
        }
    }
}
_PublisherCues_filter = new WeakMap();
