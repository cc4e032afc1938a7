/** Measures the first frame and the stalls, and reports them to the relay for its session records and metrics. */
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
var _PlaybackReporter_instances, _PlaybackReporter_totals, _PlaybackReporter_confirmedTotals, _PlaybackReporter_firstFrameMs, _PlaybackReporter_hasWaitedForHost, _PlaybackReporter_connection, _PlaybackReporter_reportTime, _PlaybackReporter_limitsTime, _PlaybackReporter_firstJoinTime, _PlaybackReporter_ageDeadline, _PlaybackReporter_decodedFrameCount, _PlaybackReporter_sampleTime, _PlaybackReporter_videoPacketCount, _PlaybackReporter_pictureAgeMs, _PlaybackReporter_unattributedMs, _PlaybackReporter_isStalled, _PlaybackReporter_recentGapsMs, _PlaybackReporter_advanceTime, _PlaybackReporter_computeStallThresholdMs, _PlaybackReporter_scheduleReport;
/** Each interval is random in this range, which spreads the reports of a crowd. */
const MIN_REPORT_INTERVAL_MS = 8000;
const MAX_REPORT_INTERVAL_MS = 10000;
/** A later session states the player's age at once, and repeats that quickly before it counts toward the session limit. */
const AGE_RETRY_INTERVAL_MS = 1000;
const AGE_REPORT_TIMEOUT_MS = 5000;
const LIMITS_INTERVAL_MS = 500;
const MAX_AGE_MS = 2 ** 32 - 1;
/** A picture stalls once it has stood for MIN_STALL_MS, and for STALL_FRAME_COUNT of the show's frame intervals. */
const MIN_STALL_MS = 200;
const STALL_FRAME_COUNT = 2;
/** The frame interval is the median of this many gaps between pictures. */
const GAP_COUNT = 15;
/** A longer frame interval is a series of stalls. */
const MAX_FRAME_INTERVAL_MS = 1000;
/** A longer time between samples means that the page was suspended. Timers of a hidden page fire once a second. */
const MIN_SUSPENSION_MS = 3000;
export class PlaybackReporter {
    constructor(getDelayMs) {
        _PlaybackReporter_instances.add(this);
        this.getDelayMs = getDelayMs;
        _PlaybackReporter_totals.set(this, { watch_ms: 0, stall_ms: 0, stall_count: 0 });
        /** The part of the totals that a relay has confirmed. The next connection reports the rest. */
        _PlaybackReporter_confirmedTotals.set(this, { ...__classPrivateFieldGet(this, _PlaybackReporter_totals, "f") });
        /** 0 before the first frame, and once a relay has confirmed it. */
        _PlaybackReporter_firstFrameMs.set(this, 0);
        _PlaybackReporter_hasWaitedForHost.set(this, false);
        _PlaybackReporter_connection.set(this, void 0);
        _PlaybackReporter_reportTime.set(this, Infinity);
        _PlaybackReporter_limitsTime.set(this, 0);
        /** The `Date.now()` of the attempt that gave the first session. That clock also runs while the device sleeps. */
        _PlaybackReporter_firstJoinTime.set(this, 0);
        /** Until this time, the current relay has yet to confirm the player's age. */
        _PlaybackReporter_ageDeadline.set(this, 0);
        _PlaybackReporter_decodedFrameCount.set(this, 0);
        _PlaybackReporter_sampleTime.set(this, 0);
        _PlaybackReporter_videoPacketCount.set(this, 0);
        /** The age of the current picture. Undefined before the first one, and while the host sends no video. */
        _PlaybackReporter_pictureAgeMs.set(this, void 0);
        /** The time without video on a working connection. It counts once video returns, unless the host was the cause. */
        _PlaybackReporter_unattributedMs.set(this, 0);
        _PlaybackReporter_isStalled.set(this, false);
        _PlaybackReporter_recentGapsMs.set(this, []);
    }
    /** The time since the first session began, once that has connected. */
    get ageMs() {
        return __classPrivateFieldGet(this, _PlaybackReporter_connection, "f") && Math.min(Math.max(Date.now() - __classPrivateFieldGet(this, _PlaybackReporter_firstJoinTime, "f"), 0), MAX_AGE_MS);
    }
    recordFirstFrame(elapsedMs) {
        if (!__classPrivateFieldGet(this, _PlaybackReporter_hasWaitedForHost, "f"))
            __classPrivateFieldSet(this, _PlaybackReporter_firstFrameMs, Math.ceil(elapsedMs), "f");
    }
    /** The time to a later first frame would measure the host's lateness, so it is not reported. */
    recordHostAbsence() {
        __classPrivateFieldSet(this, _PlaybackReporter_hasWaitedForHost, true, "f");
    }
    /** Omits the time from the last video packet to the next picture. */
    recordMissingVideo() {
        this.recordHostAbsence();
        __classPrivateFieldSet(this, _PlaybackReporter_pictureAgeMs, undefined, "f");
    }
    recordJoinAttempt() {
        if (!__classPrivateFieldGet(this, _PlaybackReporter_connection, "f"))
            __classPrivateFieldSet(this, _PlaybackReporter_firstJoinTime, Date.now(), "f");
    }
    /** Sends all further reports to the relay of `connection`. */
    attachConnection(connection) {
        const isReconnection = __classPrivateFieldGet(this, _PlaybackReporter_connection, "f") !== undefined;
        if (__classPrivateFieldGet(this, _PlaybackReporter_connection, "f"))
            __classPrivateFieldGet(this, _PlaybackReporter_connection, "f").prepareReport = undefined;
        __classPrivateFieldSet(this, _PlaybackReporter_connection, connection, "f");
        __classPrivateFieldSet(this, _PlaybackReporter_decodedFrameCount, 0, "f");
        __classPrivateFieldGet(this, _PlaybackReporter_instances, "m", _PlaybackReporter_scheduleReport).call(this);
        if (isReconnection) {
            __classPrivateFieldSet(this, _PlaybackReporter_reportTime, performance.now(), "f");
            __classPrivateFieldSet(this, _PlaybackReporter_ageDeadline, __classPrivateFieldGet(this, _PlaybackReporter_reportTime, "f") + AGE_REPORT_TIMEOUT_MS, "f");
        }
        const base = __classPrivateFieldGet(this, _PlaybackReporter_confirmedTotals, "f");
        connection.prepareReport = () => {
            const totals = { ...__classPrivateFieldGet(this, _PlaybackReporter_totals, "f") };
            const report = {
                first_frame_ms: __classPrivateFieldGet(this, _PlaybackReporter_firstFrameMs, "f"),
                watch_ms: Math.round(totals.watch_ms - base.watch_ms),
                stall_ms: Math.round(totals.stall_ms - base.stall_ms),
                stall_count: totals.stall_count - base.stall_count,
                age_ms: isReconnection ? this.ageMs : undefined,
                limits: connection.limits,
                delay_ms: __classPrivateFieldGet(this, _PlaybackReporter_pictureAgeMs, "f") === undefined ? undefined : this.getDelayMs(),
            };
            const confirm = () => {
                if (connection !== __classPrivateFieldGet(this, _PlaybackReporter_connection, "f"))
                    return;
                __classPrivateFieldSet(this, _PlaybackReporter_confirmedTotals, totals, "f");
                if (__classPrivateFieldGet(this, _PlaybackReporter_ageDeadline, "f") > 0) {
                    __classPrivateFieldSet(this, _PlaybackReporter_ageDeadline, 0, "f");
                    __classPrivateFieldGet(this, _PlaybackReporter_instances, "m", _PlaybackReporter_scheduleReport).call(this);
                }
                if (report.first_frame_ms > 0)
                    __classPrivateFieldSet(this, _PlaybackReporter_firstFrameMs, 0, "f");
            };
            return { report, confirm };
        };
    }
    requestReport() {
        __classPrivateFieldSet(this, _PlaybackReporter_reportTime, performance.now(), "f");
    }
    /** Reports a change at once, but at most every LIMITS_INTERVAL_MS while the element is being resized. */
    updateLimits(measureLimits) {
        const now = performance.now();
        if (!__classPrivateFieldGet(this, _PlaybackReporter_connection, "f") || now < __classPrivateFieldGet(this, _PlaybackReporter_limitsTime, "f"))
            return;
        __classPrivateFieldSet(this, _PlaybackReporter_limitsTime, now + LIMITS_INTERVAL_MS, "f");
        const limits = measureLimits();
        if (limits === __classPrivateFieldGet(this, _PlaybackReporter_connection, "f").limits)
            return;
        __classPrivateFieldGet(this, _PlaybackReporter_connection, "f").limits = limits;
        __classPrivateFieldSet(this, _PlaybackReporter_reportTime, now, "f");
    }
    /** Runs after each poll of the connection's statistics, and at the same rate while there is no connection. */
    takeSample(isConnected) {
        var _a, _b, _c;
        var _d, _e;
        const now = performance.now();
        const elapsedMs = now - __classPrivateFieldGet(this, _PlaybackReporter_sampleTime, "f") < MIN_SUSPENSION_MS ? now - __classPrivateFieldGet(this, _PlaybackReporter_sampleTime, "f") : 0;
        const decodedFrameCount = (_d = (_a = __classPrivateFieldGet(this, _PlaybackReporter_connection, "f")) === null || _a === void 0 ? void 0 : _a.decodedFrameCount) !== null && _d !== void 0 ? _d : 0;
        const hasNewPicture = decodedFrameCount > __classPrivateFieldGet(this, _PlaybackReporter_decodedFrameCount, "f");
        __classPrivateFieldSet(this, _PlaybackReporter_sampleTime, now, "f");
        __classPrivateFieldSet(this, _PlaybackReporter_decodedFrameCount, decodedFrameCount, "f");
        const videoPacketCount = (_e = (_b = __classPrivateFieldGet(this, _PlaybackReporter_connection, "f")) === null || _b === void 0 ? void 0 : _b.videoPacketCount) !== null && _e !== void 0 ? _e : 0;
        if (isConnected && !hasNewPicture && videoPacketCount === __classPrivateFieldGet(this, _PlaybackReporter_videoPacketCount, "f")) {
            __classPrivateFieldSet(this, _PlaybackReporter_unattributedMs, __classPrivateFieldGet(this, _PlaybackReporter_unattributedMs, "f") + elapsedMs, "f");
        }
        else {
            __classPrivateFieldGet(this, _PlaybackReporter_instances, "m", _PlaybackReporter_advanceTime).call(this, __classPrivateFieldGet(this, _PlaybackReporter_unattributedMs, "f"), false);
            __classPrivateFieldGet(this, _PlaybackReporter_instances, "m", _PlaybackReporter_advanceTime).call(this, elapsedMs, hasNewPicture);
            __classPrivateFieldSet(this, _PlaybackReporter_unattributedMs, 0, "f");
        }
        __classPrivateFieldSet(this, _PlaybackReporter_videoPacketCount, videoPacketCount, "f");
        if (hasNewPicture) {
            __classPrivateFieldSet(this, _PlaybackReporter_pictureAgeMs, 0, "f");
            __classPrivateFieldSet(this, _PlaybackReporter_isStalled, false, "f");
        }
        if (now < __classPrivateFieldGet(this, _PlaybackReporter_reportTime, "f"))
            return;
        __classPrivateFieldGet(this, _PlaybackReporter_instances, "m", _PlaybackReporter_scheduleReport).call(this);
        void ((_c = __classPrivateFieldGet(this, _PlaybackReporter_connection, "f")) === null || _c === void 0 ? void 0 : _c.sendReport());
    }
}
_PlaybackReporter_totals = new WeakMap(), _PlaybackReporter_confirmedTotals = new WeakMap(), _PlaybackReporter_firstFrameMs = new WeakMap(), _PlaybackReporter_hasWaitedForHost = new WeakMap(), _PlaybackReporter_connection = new WeakMap(), _PlaybackReporter_reportTime = new WeakMap(), _PlaybackReporter_limitsTime = new WeakMap(), _PlaybackReporter_firstJoinTime = new WeakMap(), _PlaybackReporter_ageDeadline = new WeakMap(), _PlaybackReporter_decodedFrameCount = new WeakMap(), _PlaybackReporter_sampleTime = new WeakMap(), _PlaybackReporter_videoPacketCount = new WeakMap(), _PlaybackReporter_pictureAgeMs = new WeakMap(), _PlaybackReporter_unattributedMs = new WeakMap(), _PlaybackReporter_isStalled = new WeakMap(), _PlaybackReporter_recentGapsMs = new WeakMap(), _PlaybackReporter_instances = new WeakSet(), _PlaybackReporter_advanceTime = function _PlaybackReporter_advanceTime(elapsedMs, hasNewPicture) {
    if (__classPrivateFieldGet(this, _PlaybackReporter_pictureAgeMs, "f") === undefined)
        return;
    __classPrivateFieldSet(this, _PlaybackReporter_pictureAgeMs, __classPrivateFieldGet(this, _PlaybackReporter_pictureAgeMs, "f") + elapsedMs, "f");
    __classPrivateFieldGet(this, _PlaybackReporter_totals, "f").watch_ms += elapsedMs;
    if (__classPrivateFieldGet(this, _PlaybackReporter_isStalled, "f")) {
        __classPrivateFieldGet(this, _PlaybackReporter_totals, "f").stall_ms += elapsedMs;
    }
    else if (!hasNewPicture && __classPrivateFieldGet(this, _PlaybackReporter_pictureAgeMs, "f") >= __classPrivateFieldGet(this, _PlaybackReporter_instances, "m", _PlaybackReporter_computeStallThresholdMs).call(this)) {
        __classPrivateFieldSet(this, _PlaybackReporter_isStalled, true, "f");
        __classPrivateFieldGet(this, _PlaybackReporter_totals, "f").stall_count++;
        __classPrivateFieldGet(this, _PlaybackReporter_totals, "f").stall_ms += __classPrivateFieldGet(this, _PlaybackReporter_pictureAgeMs, "f");
    }
    if (hasNewPicture)
        __classPrivateFieldSet(this, _PlaybackReporter_recentGapsMs, [...__classPrivateFieldGet(this, _PlaybackReporter_recentGapsMs, "f"), __classPrivateFieldGet(this, _PlaybackReporter_pictureAgeMs, "f")].slice(-GAP_COUNT), "f");
}, _PlaybackReporter_computeStallThresholdMs = function _PlaybackReporter_computeStallThresholdMs() {
    var _a;
    const gapsMs = [...__classPrivateFieldGet(this, _PlaybackReporter_recentGapsMs, "f")].sort((a, b) => a - b);
    const frameIntervalMs = Math.min((_a = gapsMs[(gapsMs.length - 1) >> 1]) !== null && _a !== void 0 ? _a : 0, MAX_FRAME_INTERVAL_MS);
    return Math.max(MIN_STALL_MS, STALL_FRAME_COUNT * frameIntervalMs);
}, _PlaybackReporter_scheduleReport = function _PlaybackReporter_scheduleReport() {
    const now = performance.now();
    const jitterMs = Math.random() * (MAX_REPORT_INTERVAL_MS - MIN_REPORT_INTERVAL_MS);
    __classPrivateFieldSet(this, _PlaybackReporter_reportTime, now + (now < __classPrivateFieldGet(this, _PlaybackReporter_ageDeadline, "f") ? AGE_RETRY_INTERVAL_MS : MIN_REPORT_INTERVAL_MS + jitterMs), "f");
};
