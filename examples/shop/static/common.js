// What both pages share. Users' text goes only into textContent.

/** @typedef {{number: number, title: string, state: "open" | "sold" | "unsold", price: number, min_bid: number, bidder: string, bidder_id: string, closes_at: number}} Lot */
/** @typedef {{title: string, seller: string, state: string, lots: Lot[], gateway: string, token: string, thumbnail?: string, guests?: Record<string, {name: string, is_on_air: boolean}>}} Show */

/** @type {<Type extends Element = HTMLElement>(selector: string, parent?: ParentNode) => Type} */
export const findElement = (selector, parent = document) => /** @type {any} */ (parent.querySelector(selector));

/** Each page of each tab has its own user. @type {{id: string, session: string} | null} */
export let user = JSON.parse(sessionStorage.getItem(location.pathname) ?? "null");
let noticeTimer = 0;

/** @param {string} text */
export function showNotice(text) {
  findElement("#notice").textContent = text;
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => (findElement("#notice").textContent = ""), 4000);
}
addEventListener("unhandledrejection", ({ reason }) => showNotice(reason.message));

/** @param {string} method @param {string} path @param {object} [body] */
export async function callShop(method, path, body) {
  const response = await fetch(`/api/${path}`, { method, body: JSON.stringify(body), cache: "no-store", headers: { Authorization: `Bearer ${user?.session}` } });
  if (response.status === 401) {
    sessionStorage.removeItem(location.pathname);
    location.reload();
  }
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** @param {string} selector @param {(fields: Record<string, FormDataEntryValue>) => Promise<unknown>} submit */
export function handleForm(selector, submit) {
  const form = /** @type {HTMLFormElement} */ (findElement(selector));
  form.hidden = false;
  form.onsubmit = (event) => {
    event.preventDefault();
    form.inert = true;
    void submit(Object.fromEntries(new FormData(form))).finally(() => (form.inert = false));
  };
}

export async function signIn() {
  user ??= await new Promise((resolve) => handleForm("#sign-in", (fields) => callShop("POST", "sessions", fields).then(resolve)));
  sessionStorage.setItem(location.pathname, JSON.stringify(user));
  findElement("#sign-in").hidden = true;
}

/** `serverTime` is the relays' time, because the device's clock may be wrong. @param {Lot | undefined} lot @param {number | undefined} serverTime */
export function describeLot(lot, serverTime) {
  if (!lot) return "";
  const bidder = lot.bidder_id === user?.id ? "you" : `@\u2068${lot.bidder}\u2069`; // Marks a name such as "you", and isolates right-to-left text.
  if (lot.state !== "open") return `${lot.title}\n${lot.state === "sold" ? `Sold to ${bidder} for $${lot.price}` : "Not sold"}`;
  const seconds = Math.ceil((lot.closes_at - (serverTime ?? NaN)) / 1000);
  return `${lot.title}\n$${lot.price} ${lot.bidder ? `by ${bidder}` : "to start"} · ${seconds > 0 ? `${seconds} s` : "…"}`;
}

/** Replaces the buttons only after a change, which keeps a tap in progress. @param {HTMLElement} parent @param {[string, string, () => unknown][]} buttons Key, label and action. */
export function updateButtons(parent, buttons) {
  if (parent.dataset.content === JSON.stringify(buttons)) return;
  parent.dataset.content = JSON.stringify(buttons);
  parent.replaceChildren(...buttons.map(([, textContent, onclick]) => Object.assign(document.createElement("button"), { textContent, onclick })));
}

/** @param {HTMLElement} stage @param {readonly import("/liverelay/player.js").Guest[]} guests @param {(show: string, video: HTMLVideoElement) => void} setVideo */
export function updateTiles(stage, guests, setVideo) {
  const list = findElement(".tiles", stage);
  for (const tile of [...list.children]) if (!guests.some(({ show }) => show === tile.id)) tile.remove();
  for (const { show, subject } of guests.filter(({ show }) => !list.children.namedItem(show))) {
    const tile = list.appendChild(Object.assign(document.createElement("li"), { id: show, textContent: subject }));
    setVideo(show, tile.appendChild(document.createElement("video")));
  }
}
