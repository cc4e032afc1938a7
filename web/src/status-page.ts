/** Runs the status page. The URL's fragment may hold the admin token: `#token=TOKEN`. */

import { sleep } from "./connection.js";
import { getElement, handleButtons } from "./dom.js";
import { AdminError, callAdmin, hasToken, storeToken } from "./status-api.js";
import { startDevPanel } from "./status-dev.js";
import { Region } from "./status-region.js";
import { refreshThumbnails } from "./status-thumbnails.js";
import { renderStatus } from "./status-view.js";

const TICK_INTERVAL_MS = 200;
const RETRY_DELAY_MS = 1000;

const form = document.querySelector("form")!;
let regions: Region[] = [];

const isTokenError = (error: unknown) => error instanceof AdminError && error.status === 401;

function showError(error?: Error): void {
  const needsToken = isTokenError(error);
  const context = needsToken ? "" : "No current status, so this page cannot tell whether video plays: ";
  getElement("error").textContent = !error || (needsToken && !hasToken()) ? "" : context + error.message;
  form.hidden = !needsToken;
}

/** Repeats `start` until it succeeds, because the page may load during an outage. A wrong token rejects. */
async function retryStart(start: () => Promise<void>): Promise<void> {
  for (; ; await sleep(RETRY_DELAY_MS)) {
    try {
      return await start();
    } catch (error) {
      if (isTokenError(error)) throw error;
      showError(error as Error);
    }
  }
}

async function startPolling(): Promise<void> {
  regions = (await callAdmin<{ regions: string[] }>("regions")).regions.map((name) => new Region(name));
  let selected = regions[0];
  const renderPage = () => {
    showError(selected.error);
    renderStatus(regions, selected);
  };
  handleButtons("regions", (name) => {
    selected = regions.find((region) => region.name === name)!;
    renderPage();
  });
  handleButtons("shows", (name) => {
    selected.show = name;
    renderPage();
  });
  document.querySelector("main")!.oninput = renderPage;
  refreshThumbnails(() => regions[0].overview, () => selected.overview);
  setInterval(() => {
    if (document.hidden) return;
    for (const region of regions) region.refreshOverview(region === selected).then((hasFetched) => hasFetched && renderPage());
  }, TICK_INTERVAL_MS);
}

form.onsubmit = (event) => {
  event.preventDefault();
  storeToken(getElement<HTMLInputElement>("token").value);
  location.reload();
};
addEventListener("hashchange", () => location.reload());

const token = new URLSearchParams(location.hash.slice(1)).get("token");
if (token) {
  storeToken(token);
  history.replaceState(null, "", location.pathname);
}
const findOrigin = (name: string) => regions[0]?.overview?.shows.find(({ show }) => show === name)?.origin;
retryStart(() => startDevPanel(findOrigin, showError)).then(() => retryStart(startPolling)).catch(showError);
