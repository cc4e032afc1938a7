/** The form, status line and statistics that both pages share. */

import type { Client, ClientOptions, State } from "./client.js";
import { isFinalError } from "./connection.js";
import { FALLBACK_GATEWAYS } from "./fallback-gateways.js";
import { describeError, isShowEnd } from "./messages.js";

export const STATISTICS_INTERVAL_MS = 1000;
const STATE_LABELS: Record<State, string> = { idle: "Ready", connecting: "Connecting", connected: "Connected", recovering: "Reconnecting", stopped: "Stopped" };

export const video = document.querySelector("video")!;

export function readFragment(): URLSearchParams {
  return new URLSearchParams(location.hash.slice(1));
}

export function setText(id: string, text: string): void {
  document.getElementById(id)!.textContent = text;
}

let currentState: State = "idle";
let activity = { label: STATE_LABELS.connected, notice: "" };

/** Sets what the page says while it is connected. */
export function setActivity(label: string, notice: string): void {
  activity = { label, notice };
  if (currentState === "connected") renderState();
}

function renderState(): void {
  const isConnected = currentState === "connected";
  document.body.dataset.state = isConnected && activity.notice ? "waiting" : currentState;
  setText("state", isConnected ? activity.label : STATE_LABELS[currentState]);
  setText("notice", isConnected ? activity.notice : "");
}

function showState(state: State, error?: Error): void {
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
  if (error) console.warn("liverelay:", error.message);
}

/** Runs the page, and returns its form, which the `show` and `token` of `parameters` fill. */
export function runPage(
  parameters: URLSearchParams,
  createClient: (options: ClientOptions, signal: AbortSignal) => Promise<Client<ClientOptions>>,
): HTMLFormElement {
  const form = document.querySelector("form")!;
  const getInput = (name: string) => form.elements.namedItem(name) as HTMLInputElement;
  let client: Client<ClientOptions> | undefined;
  /** Aborting it stops the latest submission's client, even one that is still being created. */
  let submission = new AbortController();

  form.onsubmit = async (event) => {
    event.preventDefault();
    submission.abort();
    submission = new AbortController();
    const { signal } = submission;
    const onStateChange = (state: State, error?: Error) => {
      if (!signal.aborted) showState(state, error);
    };
    showState("connecting");
    setActivity(STATE_LABELS.connected, "");
    const [show, token] = [getInput("show").value.trim(), getInput("token").value.trim()];
    setText("title", show);
    try {
      const gateway = [String(new URL("..", location.href)), ...FALLBACK_GATEWAYS];
      const created = await createClient({ gateway, show, token, onStateChange }, signal);
      if (signal.aborted) return created.stop();
      signal.addEventListener("abort", () => created.stop());
      client = created;
      client.start();
    } catch (error) {
      onStateChange("stopped", error as Error);
    }
  };
  document.getElementById("stop")!.onclick = () => {
    client?.stop();
    submission.abort();
    showState("stopped");
  };
  addEventListener("hashchange", () => location.reload());

  let previousByteCount = 0;
  setInterval(async () => {
    if (!client) return;
    const { width, height, framesPerSecond, byteCount, roundTripTimeMs } = await client.getStatistics();
    const kilobitsPerSecond = (8 * Math.max(0, byteCount - previousByteCount)) / STATISTICS_INTERVAL_MS;
    previousByteCount = byteCount;
    setText("format", width ? `${width}×${height}, ${Math.round(framesPerSecond)} fps` : "–");
    setText("bitrate", width ? `${Math.round(kilobitsPerSecond)} kbit/s` : "–");
    setText("round-trip", width ? `${Math.round(roundTripTimeMs)} ms` : "–");
  }, STATISTICS_INTERVAL_MS);

  for (const name of ["show", "token"]) getInput(name).value = parameters.get(name) ?? "";
  if (!form.checkValidity()) {
    setText("state", "Link incomplete");
    setText("notice", "This link lacks the show or the token. Ask for the full link, or enter both below.");
  }
  return form;
}
