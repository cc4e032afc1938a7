/** Estimates the relays' clock, because the device's own may be wrong. */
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
var _RelayClock_instances, _RelayClock_readings, _RelayClock_latestRelayTime, _RelayClock_skewMs, _RelayClock_offsetMs, _RelayClock_requestTime, _RelayClock_checkSkew;
import { fetchWithTimeout } from "./compatibility.js";
/** Long enough for some samples to have met no queue. */
const SAMPLE_LIFETIME_MS = 15000;
const MAX_SKEW_CHANGE_MS = 1000;
/** A device's clock drifts by a few milliseconds in this time. */
const MAX_READING_AGE_MS = 60000;
const REQUEST_TIMEOUT_MS = 5000;
/** Changes when the device's clock steps, and when `performance.now()` stands still in a suspension. */
const measureSkew = () => Date.now() - performance.now();
export class RelayClock {
    constructor() {
        _RelayClock_instances.add(this);
        _RelayClock_readings.set(this, []);
        _RelayClock_latestRelayTime.set(this, 0);
        _RelayClock_skewMs.set(this, measureSkew());
        _RelayClock_offsetMs.set(this, void 0);
        _RelayClock_requestTime.set(this, -Infinity);
    }
    /** Returns the relay's Unix time in milliseconds at `localTime`, if that is known. */
    getTime(localTime = performance.now()) {
        __classPrivateFieldGet(this, _RelayClock_instances, "m", _RelayClock_checkSkew).call(this);
        return __classPrivateFieldGet(this, _RelayClock_offsetMs, "f") === undefined ? undefined : localTime + __classPrivateFieldGet(this, _RelayClock_offsetMs, "f");
    }
    addReading(reading) {
        var _a;
        __classPrivateFieldGet(this, _RelayClock_instances, "m", _RelayClock_checkSkew).call(this);
        const isRepeated = reading.relayTime === __classPrivateFieldGet(this, _RelayClock_latestRelayTime, "f");
        if (isRepeated && __classPrivateFieldGet(this, _RelayClock_readings, "f").length === 0)
            return; // It precedes a suspension.
        __classPrivateFieldSet(this, _RelayClock_latestRelayTime, reading.relayTime, "f");
        const isRecent = ({ arrivalTime }) => reading.arrivalTime - arrivalTime < SAMPLE_LIFETIME_MS;
        const previous = isRepeated ? __classPrivateFieldGet(this, _RelayClock_readings, "f").pop() : undefined;
        // Statistics reach a busy page late, which makes the same report seem to have arrived later.
        const arrivalTime = Math.min(reading.arrivalTime, (_a = previous === null || previous === void 0 ? void 0 : previous.arrivalTime) !== null && _a !== void 0 ? _a : Infinity);
        __classPrivateFieldSet(this, _RelayClock_readings, [...__classPrivateFieldGet(this, _RelayClock_readings, "f").filter(isRecent), { ...reading, arrivalTime }], "f");
        const roundTripTimeMs = Math.min(...__classPrivateFieldGet(this, _RelayClock_readings, "f").map((sample) => sample.roundTripTimeMs));
        __classPrivateFieldSet(this, _RelayClock_offsetMs, Math.max(...__classPrivateFieldGet(this, _RelayClock_readings, "f").map((sample) => sample.relayTime - sample.arrivalTime)) + roundTripTimeMs / 2, "f");
    }
    /** Asks the gateway at `url` unless there is a recent reading. Safari reveals no sender report, and a publisher gets none. */
    async refresh(url) {
        var _a;
        var _b;
        __classPrivateFieldGet(this, _RelayClock_instances, "m", _RelayClock_checkSkew).call(this);
        const readingTime = (_b = (_a = __classPrivateFieldGet(this, _RelayClock_readings, "f")[__classPrivateFieldGet(this, _RelayClock_readings, "f").length - 1]) === null || _a === void 0 ? void 0 : _a.arrivalTime) !== null && _b !== void 0 ? _b : -Infinity;
        const retryDelayMs = __classPrivateFieldGet(this, _RelayClock_readings, "f").length > 0 ? MAX_READING_AGE_MS : REQUEST_TIMEOUT_MS;
        if (performance.now() - readingTime < MAX_READING_AGE_MS || performance.now() - __classPrivateFieldGet(this, _RelayClock_requestTime, "f") < retryDelayMs)
            return;
        __classPrivateFieldSet(this, _RelayClock_requestTime, performance.now(), "f");
        // The first request may include a handshake.
        for (let count = 0; count < 2; count++) {
            const startTime = performance.now();
            const response = await fetchWithTimeout(url, {}, REQUEST_TIMEOUT_MS);
            const arrivalTime = performance.now();
            const { time_ms: relayTime } = await response.json();
            if (relayTime)
                this.addReading({ relayTime, arrivalTime, roundTripTimeMs: arrivalTime - startTime });
        }
    }
}
_RelayClock_readings = new WeakMap(), _RelayClock_latestRelayTime = new WeakMap(), _RelayClock_skewMs = new WeakMap(), _RelayClock_offsetMs = new WeakMap(), _RelayClock_requestTime = new WeakMap(), _RelayClock_instances = new WeakSet(), _RelayClock_checkSkew = function _RelayClock_checkSkew() {
    if (Math.abs(measureSkew() - __classPrivateFieldGet(this, _RelayClock_skewMs, "f")) < MAX_SKEW_CHANGE_MS)
        return;
    __classPrivateFieldSet(this, _RelayClock_skewMs, measureSkew(), "f");
    __classPrivateFieldSet(this, _RelayClock_readings, [], "f");
    __classPrivateFieldSet(this, _RelayClock_offsetMs, undefined, "f");
};
