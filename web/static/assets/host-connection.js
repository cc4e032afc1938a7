/**
 * A host's session. Chromium encodes one to three renditions for a sender, and WHIP allows one video section. So the
 * gateway sees all senders of one track as one section, and the relay identifies renditions by their RIDs alone.
 */
var __classPrivateFieldGet = (this && this.__classPrivateFieldGet) || function (receiver, state, kind, f) {
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a getter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot read private member from an object whose class did not declare it");
    return kind === "m" ? f : kind === "a" ? f.call(receiver) : f ? f.value : state.get(receiver);
};
var __classPrivateFieldSet = (this && this.__classPrivateFieldSet) || function (receiver, state, value, kind, f) {
    if (kind === "m") throw new TypeError("Private method is not writable");
    if (kind === "a" && !f) throw new TypeError("Private accessor was defined without a setter");
    if (typeof state === "function" ? receiver !== state || !f : !state.has(receiver)) throw new TypeError("Cannot write private member to an object whose class did not declare it");
    return (kind === "a" ? f.call(receiver, value) : f ? f.value = value : state.set(receiver, value)), value;
};
var _HostConnection_instances, _HostConnection_counts, _HostConnection_unansweredCount, _HostConnection_feedbackDueTime, _HostConnection_countFurtherVideoSenders;
import { PADDING_RID } from "./renditions.js";
import { SignaledConnection } from "./signaled-connection.js";
import { listSenders } from "./source-tracks.js";
const SIMULCAST_LINES = /^a=(rid|simulcast):.*\r\n/gm;
const BUNDLE_LINE = /^a=group:BUNDLE .*/m;
const MID_LINE = /^a=mid:.*/m;
/** A relay's keepalive is an empty receiver report of 8 bytes, with at most 20 of SRTCP. All feedback is larger. */
const MAX_KEEPALIVE_BYTES = 28;
/** Feedback is missing once packets were sent at this many polls, so a host of 1 frame a second survives lost packets. */
const MIN_UNANSWERED_COUNT = 5;
/** On TCP, a lost segment blocks all later media until its retransmission. */
const TCP_REPAIR_TIME_MS = 3000;
const splitSections = (sdp) => sdp.split(/^(?=m=)/m);
const isVideoSection = (section) => section.startsWith("m=video");
const listRids = (sdp) => Array.from(sdp.matchAll(/^a=rid:(\S+)/gm), (match) => match[1]);
function replaceRids(section, rids, direction) {
    const lines = [...rids.map((rid) => `a=rid:${rid} ${direction}`), `a=simulcast:${direction} ${rids.join(";")}`, ""];
    return section.replace(SIMULCAST_LINES, "") + lines.join("\r\n");
}
export class HostConnection extends SignaledConnection {
    constructor() {
        super(...arguments);
        _HostConnection_instances.add(this);
        _HostConnection_counts.set(this, { sentPacketCount: 0, receivedPacketCount: 0, receivedByteCount: 0 });
        _HostConnection_unansweredCount.set(this, 0);
        _HostConnection_feedbackDueTime.set(this, Infinity);
    }
    /** Keepalives show only that the path from the origin works. A browser that counts no packets takes them for feedback. */
    measureMissingFeedback(reports) {
        var _a;
        var _b, _c, _d;
        const sum = (type, field) => reports.reduce((total, report) => total + ((report.type === type && report[field]) || 0), 0);
        const previous = __classPrivateFieldGet(this, _HostConnection_counts, "f");
        const counts = (__classPrivateFieldSet(this, _HostConnection_counts, {
            sentPacketCount: sum("outbound-rtp", "packetsSent"),
            receivedPacketCount: sum("candidate-pair", "packetsReceived"),
            receivedByteCount: sum("candidate-pair", "bytesReceived"),
        }, "f"));
        const packetCount = counts.receivedPacketCount - previous.receivedPacketCount;
        if (counts.receivedByteCount - previous.receivedByteCount > packetCount * MAX_KEEPALIVE_BYTES) {
            _b = this, _c = this, [({ set value(_a) { __classPrivateFieldSet(_b, _HostConnection_unansweredCount, _a, "f"); } }).value, ({ set value(_a) { __classPrivateFieldSet(_c, _HostConnection_feedbackDueTime, _a, "f"); } }).value] = [0, Infinity];
        }
        else if (counts.sentPacketCount > previous.sentPacketCount && __classPrivateFieldSet(this, _HostConnection_unansweredCount, (_d = __classPrivateFieldGet(this, _HostConnection_unansweredCount, "f"), ++_d), "f") === MIN_UNANSWERED_COUNT) {
            const pair = reports.find(({ type, nominated }) => type === "candidate-pair" && nominated);
            const isTcp = ((_a = reports.find(({ id }) => id === (pair === null || pair === void 0 ? void 0 : pair.remoteCandidateId))) === null || _a === void 0 ? void 0 : _a.protocol) === "tcp";
            __classPrivateFieldSet(this, _HostConnection_feedbackDueTime, performance.now() + this.roundTripTimeMs + (isTcp ? TCP_REPAIR_TIME_MS : 0), "f");
        }
        return Math.max(0, performance.now() - __classPrivateFieldGet(this, _HostConnection_feedbackDueTime, "f"));
    }
    /** An answer activates every encoding, so this deactivates those that were inactive before it. */
    async connect() {
        const senders = this.peer.getSenders();
        const inactiveRids = senders.map((sender) => sender.getParameters().encodings.filter(({ active }) => !active).map(({ rid }) => rid));
        await super.connect();
        for (const [index, sender] of senders.entries()) {
            if (inactiveRids[index].length === 0)
                continue;
            const parameters = sender.getParameters();
            for (const encoding of parameters.encodings)
                encoding.active && (encoding.active = !inactiveRids[index].includes(encoding.rid));
            // Chromium would scale a sender's only active encoding down to the size of another rendition.
            if (inactiveRids[index].includes(PADDING_RID))
                parameters.degradationPreference = "maintain-resolution";
            await sender.setParameters(parameters);
        }
    }
    /** Moves the RIDs of the further video sections, which are the last sections, to the first. */
    convertOffer(offer) {
        const count = __classPrivateFieldGet(this, _HostConnection_instances, "m", _HostConnection_countFurtherVideoSenders).call(this);
        if (count === 0)
            return offer;
        const rids = listRids(offer).filter((rid) => rid !== PADDING_RID);
        return splitSections(offer)
            .slice(0, -count)
            .map((section) => (isVideoSection(section) ? replaceRids(section, rids, "send") : section))
            .join("")
            .replace(BUNDLE_LINE, (line) => line.split(" ").slice(0, -count).join(" "));
    }
    /** Answers each video section of `offer` with that of `answer`. */
    convertAnswer(answer, offer) {
        var _a;
        var _b;
        if (__classPrivateFieldGet(this, _HostConnection_instances, "m", _HostConnection_countFurtherVideoSenders).call(this) === 0)
            return answer;
        const sections = splitSections(answer.replace(BUNDLE_LINE, (_b = (_a = offer.match(BUNDLE_LINE)) === null || _a === void 0 ? void 0 : _a[0]) !== null && _b !== void 0 ? _b : ""));
        const index = sections.findIndex(isVideoSection);
        const answerSection = (offered) => { var _a; var _b; return replaceRids(sections[index].replace(MID_LINE, (_b = (_a = offered.match(MID_LINE)) === null || _a === void 0 ? void 0 : _a[0]) !== null && _b !== void 0 ? _b : ""), listRids(offered), "recv"); };
        const [first, ...further] = splitSections(offer).filter(isVideoSection).map(answerSection);
        sections[index] = first;
        return [...sections, ...further].join("");
    }
}
_HostConnection_counts = new WeakMap(), _HostConnection_unansweredCount = new WeakMap(), _HostConnection_feedbackDueTime = new WeakMap(), _HostConnection_instances = new WeakSet(), _HostConnection_countFurtherVideoSenders = function _HostConnection_countFurtherVideoSenders() {
    return Math.max(0, listSenders(this.peer, "video").length - 1);
};
