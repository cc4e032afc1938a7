/** The embeddable WHIP publisher. docs/browsers.md describes its use. */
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
var _Publisher_instances, _Publisher_tracks, _Publisher_cues, _Publisher_participants, _Publisher_encoderTimer, _Publisher_renewalTimer, _Publisher_admitted, _Publisher_established, _Publisher_backoff, _Publisher_updateSenders;
import { Client } from "./client.js";
import { callApp } from "./compatibility.js";
import { GuestGroup } from "./guest-group.js";
import { HostConnection } from "./host-connection.js";
import { PublisherCues } from "./publisher-cues.js";
import { selectEncodings, splitEncodings, updateEncoders } from "./renditions.js";
import { ADMISSION_HEADER } from "./signaled-connection.js";
import { SilenceBackoff } from "./silence-backoff.js";
import { SourceTracks, listSenders } from "./source-tracks.js";
export { UnsupportedBrowserError } from "./compatibility.js";
export { StatusError } from "./connection.js";
/** Longer than a viewer's, because a new host session costs every viewer a keyframe. */
const SILENCE_TIMEOUT_MS = 2000;
/** Half of the timeout, which applies once a gateway has answered a probe, is at least this many round trips. */
const SILENCE_ROUND_TRIPS = 3;
const MAX_SILENCE_FACTOR = 8;
/** The start rendition's keyframe interval. The default renditions follow the track's size, which has no event, as often. */
const ENCODER_UPDATE_INTERVAL_MS = 500;
const DEFAULT_KEYFRAME_INTERVAL_MS = 1000;
/** An admission lasts an hour, so many renewals may fail. */
const RENEWAL_INTERVAL_MS = 60000;
export class Publisher extends Client {
    constructor(options) {
        super(options, "whip", SILENCE_TIMEOUT_MS);
        _Publisher_instances.add(this);
        _Publisher_tracks.set(this, void 0);
        _Publisher_cues.set(this, void 0);
        _Publisher_participants.set(this, void 0);
        _Publisher_encoderTimer.set(this, void 0);
        _Publisher_renewalTimer.set(this, void 0);
        /** The latest session that the gateway has admitted. */
        _Publisher_admitted.set(this, void 0);
        /** The latest session that has connected. */
        _Publisher_established.set(this, void 0);
        _Publisher_backoff.set(this, new SilenceBackoff());
        __classPrivateFieldSet(this, _Publisher_tracks, new SourceTracks(options.stream, (kind, state) => callApp(options.onTrackStateChange, kind, state)), "f");
        __classPrivateFieldSet(this, _Publisher_participants, new GuestGroup(this, this.stopSignal, {
            gateway: options.gateway,
            token: options.token,
            followsSize: true,
            onChange: options.onParticipantsChange,
            onVideoMissing: options.onParticipantVideoMissing,
            onPlaybackBlocked: options.onPlaybackBlocked,
        }), "f");
        __classPrivateFieldSet(this, _Publisher_cues, new PublisherCues(this.clock, options.onCue, (guests, parent) => {
            const others = guests.filter(({ show }) => show !== options.show).map((guest) => ({ ...guest, isHost: false }));
            __classPrivateFieldGet(this, _Publisher_participants, "f").setList(parent ? [{ show: parent, isHost: true }, ...others] : others);
        }), "f");
    }
    /** The latest argument of `onParticipantsChange`. */
    get participants() {
        return __classPrivateFieldGet(this, _Publisher_participants, "f").list;
    }
    /** Shows the picture of the participant `show` in `video`, or nowhere. Without an element, only the sound uses the link. */
    setParticipantVideo(show, video) {
        __classPrivateFieldGet(this, _Publisher_participants, "f").setVideo(show, video !== null && video !== void 0 ? video : undefined);
    }
    notifyNetworkChange() {
        super.notifyNetworkChange();
        __classPrivateFieldGet(this, _Publisher_participants, "f").notifyNetworkChange();
    }
    /**
     * Sends `track` instead of the stream's track of the same kind, also after a reconnection, and puts it into the
     * stream. The caller stops the previous track.
     */
    async replaceTrack(track) {
        if (track.readyState !== "live")
            throw new TypeError(`the ${track.kind} track has ended, expected a live one`);
        __classPrivateFieldGet(this, _Publisher_tracks, "f").setTrack(track);
        await __classPrivateFieldGet(this, _Publisher_instances, "m", _Publisher_updateSenders).call(this);
    }
    stop(error) {
        clearInterval(__classPrivateFieldGet(this, _Publisher_encoderTimer, "f"));
        clearInterval(__classPrivateFieldGet(this, _Publisher_renewalTimer, "f"));
        super.stop(error);
    }
    adoptConnection(connection) {
        var _a;
        __classPrivateFieldGet(this, _Publisher_backoff, "f").recordSession(performance.now(), this.connection !== undefined && this.state === "recovering");
        const renewAdmission = async (gateway) => { var _a; return (_a = __classPrivateFieldGet(this, _Publisher_admitted, "f")) === null || _a === void 0 ? void 0 : _a.renewAdmission(this.buildShowUrl(gateway, "whip")); };
        (_a = __classPrivateFieldGet(this, _Publisher_renewalTimer, "f")) !== null && _a !== void 0 ? _a : __classPrivateFieldSet(this, _Publisher_renewalTimer, setInterval(() => this.gateways.send(renewAdmission).catch(() => { }), RENEWAL_INTERVAL_MS), "f");
        void __classPrivateFieldGet(this, _Publisher_cues, "f").pollSession(connection);
        const { encodings, keyframeIntervalMs = DEFAULT_KEYFRAME_INTERVAL_MS } = this.options;
        const updatesPerGop = Math.max(1, Math.round(keyframeIntervalMs / ENCODER_UPDATE_INTERVAL_MS));
        let updateCount = 0;
        const updateEncoder = () => {
            const update = { followsTrackSize: !encodings, startsGop: ++updateCount % updatesPerGop === 0 };
            // An update fails on a connection that has closed, whose replacement gets new encodings anyway.
            updateEncoders(listSenders(connection.peer, "video"), update).catch(() => { });
        };
        clearInterval(__classPrivateFieldGet(this, _Publisher_encoderTimer, "f"));
        __classPrivateFieldSet(this, _Publisher_encoderTimer, setInterval(updateEncoder, ENCODER_UPDATE_INTERVAL_MS), "f");
    }
    getSilenceFactor(connection, silenceMs) {
        const backoff = __classPrivateFieldGet(this, _Publisher_backoff, "f").recordSilence(performance.now(), silenceMs);
        const roundTripFactor = (SILENCE_ROUND_TRIPS * connection.roundTripTimeMs) / (SILENCE_TIMEOUT_MS / 2);
        return Math.min(Math.max(backoff, roundTripFactor), MAX_SILENCE_FACTOR);
    }
    createConnection() {
        return new HostConnection();
    }
    addTransceivers(peer) {
        const { stream, encodings } = this.options;
        const videoTrack = __classPrivateFieldGet(this, _Publisher_tracks, "f").getTrack("video");
        const [firstEncodings, ...laterEncodings] = encodings && videoTrack ? splitEncodings(videoTrack, encodings) : [];
        const addSender = (track, sendEncodings) => __classPrivateFieldGet(this, _Publisher_tracks, "f").recordSender(peer.addTransceiver(track, { direction: "sendonly", streams: [stream], sendEncodings }).sender);
        const audioTrack = __classPrivateFieldGet(this, _Publisher_tracks, "f").getTrack("audio");
        if (audioTrack)
            addSender(audioTrack, []);
        if (!videoTrack)
            return;
        for (const sendEncodings of [firstEncodings !== null && firstEncodings !== void 0 ? firstEncodings : selectEncodings(videoTrack), ...laterEncodings])
            addSender(videoTrack, sendEncodings);
    }
    hasAllTransceivers(peer) {
        return __classPrivateFieldGet(this, _Publisher_tracks, "f").canSend(peer);
    }
    handlePoll() {
        var _a;
        if (this.state === "stopped")
            return;
        __classPrivateFieldGet(this, _Publisher_participants, "f").update();
        const frameCount = this.state === "connected" ? (_a = this.connection) === null || _a === void 0 ? void 0 : _a.sentFrameCount : undefined;
        void __classPrivateFieldGet(this, _Publisher_instances, "m", _Publisher_updateSenders).call(this).then(() => this.state !== "stopped" && __classPrivateFieldGet(this, _Publisher_tracks, "f").updateStates(frameCount));
    }
    async openConnection(signal) {
        var _a, _b;
        const parameters = {};
        if (this.options.standby)
            parameters.standby = "true";
        if ((_a = __classPrivateFieldGet(this, _Publisher_established, "f")) === null || _a === void 0 ? void 0 : _a.reconnectValue)
            parameters.reconnect = __classPrivateFieldGet(this, _Publisher_established, "f").reconnectValue;
        const admission = (_b = __classPrivateFieldGet(this, _Publisher_admitted, "f")) === null || _b === void 0 ? void 0 : _b.admission;
        const admitted = await this.negotiate(parameters, admission ? { [ADMISSION_HEADER]: admission } : {});
        __classPrivateFieldSet(this, _Publisher_admitted, admitted, "f");
        await this.establish(admitted, signal);
        await __classPrivateFieldGet(this, _Publisher_instances, "m", _Publisher_updateSenders).call(this, admitted);
        __classPrivateFieldSet(this, _Publisher_established, admitted, "f");
        return admitted;
    }
}
_Publisher_tracks = new WeakMap(), _Publisher_cues = new WeakMap(), _Publisher_participants = new WeakMap(), _Publisher_encoderTimer = new WeakMap(), _Publisher_renewalTimer = new WeakMap(), _Publisher_admitted = new WeakMap(), _Publisher_established = new WeakMap(), _Publisher_backoff = new WeakMap(), _Publisher_instances = new WeakSet(), _Publisher_updateSenders = 
/** An update fails on a connection that has closed, whose replacement gets the stream's tracks anyway. */
async function _Publisher_updateSenders(connection = this.connection) {
    if (connection)
        await __classPrivateFieldGet(this, _Publisher_tracks, "f").updateSenders(connection.peer).catch(() => { });
};
