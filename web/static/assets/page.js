/** The form, status line and statistics that both pages share. */
import { isFinalError } from "./connection.js";
import { FALLBACK_GATEWAYS } from "./fallback-gateways.js";
import { describeError, isShowEnd } from "./messages.js";
export const STATISTICS_INTERVAL_MS = 1000;
const STATE_LABELS = { idle: "Ready", connecting: "Connecting", connected: "Connected", recovering: "Reconnecting", stopped: "Stopped" };
export const video = document.querySelector("video");
export function readFragment() {
    return new URLSearchParams(location.hash.slice(1));
}
export function setText(id, text) {
    document.getElementById(id).textContent = text;
}
let currentState = "idle";
let activity = { label: STATE_LABELS.connected, notice: "" };
/** Sets what the page says while it is connected. */
export function setActivity(label, notice) {
    activity = { label, notice };
    if (currentState === "connected")
        renderState();
}
function renderState() {
    const isConnected = currentState === "connected";
    document.body.dataset.state = isConnected && activity.notice ? "waiting" : currentState;
    setText("state", isConnected ? activity.label : STATE_LABELS[currentState]);
    setText("notice", isConnected ? activity.notice : "");
}
function showState(state, error) {
    currentState = state;
    renderState();
    if (error && isShowEnd(error)) {
        setText("state", "Ended");
        setText("notice", describeError(error));
        setText("error", "");
        return;
    }
    // Until the client stops, a refusal of a new session is not final: the previous session may still recover.
    setText("error", error && (state === "stopped" || !isFinalError(error)) ? describeError(error) : "");
    if (error)
        console.warn("liverelay:", error.message);
}
/** Runs the page, and returns its form, which the `show` and `token` of `parameters` fill. */
export function runPage(parameters, createClient) {
    var _a;
    const form = document.querySelector("form");
    const getInput = (name) => form.elements.namedItem(name);
    let client;
    /** Aborting it stops the latest submission's client, even one that is still being created. */
    let submission = new AbortController();
    form.onsubmit = async (event) => {
        event.preventDefault();
        submission.abort();
        submission = new AbortController();
        const { signal } = submission;
        const onStateChange = (state, error) => {
            if (!signal.aborted)
                showState(state, error);
        };
        showState("connecting");
        setActivity(STATE_LABELS.connected, "");
        const [show, token] = [getInput("show").value.trim(), getInput("token").value.trim()];
        setText("title", show);
        try {
            const gateway = [String(new URL("..", location.href)), ...FALLBACK_GATEWAYS];
            const created = await createClient({ gateway, show, token, onStateChange }, signal);
            if (signal.aborted)
                return created.stop();
            signal.addEventListener("abort", () => created.stop());
            client = created;
            client.start();
        }
        catch (error) {
            onStateChange("stopped", error);
        }
    };
    document.getElementById("stop").onclick = () => {
        client === null || client === void 0 ? void 0 : client.stop();
        submission.abort();
        showState("stopped");
    };
    addEventListener("hashchange", () => location.reload());
    let previousByteCount = 0;
    setInterval(async () => {
        if (!client)
            return;
        const { width, height, framesPerSecond, byteCount, roundTripTimeMs } = await client.getStatistics();
        const kilobitsPerSecond = (8 * Math.max(0, byteCount - previousByteCount)) / STATISTICS_INTERVAL_MS;
        previousByteCount = byteCount;
        setText("format", width ? `${width}×${height}, ${Math.round(framesPerSecond)} fps` : "–");
        setText("bitrate", width ? `${Math.round(kilobitsPerSecond)} kbit/s` : "–");
        setText("round-trip", width ? `${Math.round(roundTripTimeMs)} ms` : "–");
    }, STATISTICS_INTERVAL_MS);
    for (const name of ["show", "token"])
        getInput(name).value = (_a = parameters.get(name)) !== null && _a !== void 0 ? _a : "";
    if (!form.checkValidity()) {
        setText("state", "Link incomplete");
        setText("notice", "This link lacks the show or the token. Ask for the full link, or enter both below.");
    }
    return form;
}
