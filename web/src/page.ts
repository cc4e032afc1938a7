/** The form, status line and statistics that both pages share. */

import type { Client, ClientOptions, State } from "./client.js";

const STATISTICS_INTERVAL_MS = 1000;
const STATE_LABELS: Record<State, string> = { idle: "Ready", connecting: "Connecting", connected: "Connected", recovering: "Reconnecting", stopped: "Stopped" };

export const video = document.querySelector("video")!;

export function setText(id: string, text: string): void {
  document.getElementById(id)!.textContent = text;
}

function showState(state: State, error?: Error): void {
  document.body.dataset.state = state;
  setText("state", STATE_LABELS[state]);
  setText("error", error?.message ?? "");
}

/** Runs the page. The URL's fragment may fill the form: `#show=NAME&token=JWT`. */
export function runPage(createClient: (options: ClientOptions) => Promise<Client<ClientOptions>>, startsAtOnce: boolean): void {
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
    const [show, token] = [getInput("show").value.trim(), getInput("token").value.trim()];
    setText("title", show);
    try {
      const created = await createClient({ gateway: location.origin, show, token, onStateChange });
      if (signal.aborted) return created.stop();
      signal.addEventListener("abort", () => created.stop());
      client = created;
      client.start();
    } catch (error) {
      onStateChange("stopped", error as Error);
    }
  };
  document.getElementById("stop")!.onclick = () => {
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
    if (client.state === "connected") setText("state", framesPerSecond > 0 || kilobitsPerSecond > 0 ? "Live" : "Waiting for video");
    setText("format", width ? `${width}×${height}, ${Math.round(framesPerSecond)} fps` : "–");
    setText("bitrate", width ? `${Math.round(kilobitsPerSecond)} kbit/s` : "–");
    setText("round-trip", width ? `${Math.round(roundTripTimeMs)} ms` : "–");
  }, STATISTICS_INTERVAL_MS);

  const parameters = new URLSearchParams(location.hash.slice(1));
  for (const name of ["show", "token"]) getInput(name).value = parameters.get(name) ?? "";
  if (startsAtOnce && form.checkValidity()) form.requestSubmit();
}
