// The buyer's page. The slide on screen plays. Its neighbours hold a thumbnail and a pass, which cost no relay anything.

import { Player } from "/liverelay/player.js";
import { callShop, describeLot, findElement, showNotice, signIn, updateButtons, updateTiles, user } from "./common.js";

const feed = findElement("#feed");
const dialog = /** @type {HTMLDialogElement} */ (findElement("dialog"));
const clipVideo = /** @type {HTMLVideoElement} */ (findElement("video", dialog));
/** @type {Slide[]} */
const slides = [];
let isMuted = true;

class Slide {
  stage = /** @type {HTMLElement} */ (findElement("section", document.importNode(/** @type {HTMLTemplateElement} */ (findElement("template")).content, true)));
  video = /** @type {HTMLVideoElement} */ (findElement("video", this.stage));
  bidButton = /** @type {HTMLButtonElement} */ (findElement(".bid", this.stage));
  /** In slides from the one on screen. */
  distance = Infinity;
  /** @type {import("./common.js").Show | undefined} */ show;
  /** From the latest cue, and so in step with the picture, unless the seller is away. @type {import("./common.js").Lot | undefined} */ lot;
  /** The answer to this user's latest bid, which comes before its cue. @type {import("./common.js").Lot | undefined} */ ownBid;
  /** @type {Player | undefined} */ player;

  /** @param {string} id */
  constructor(id) {
    this.id = id;
    this.bidButton.onclick = async () => {
      this.ownBid = await callShop("POST", `shows/${id}/lots/${this.lot?.number}/bids`, { price: this.lot?.min_bid });
      this.renderLot();
    };
    findElement(".sound", this.stage).onclick = () => {
      this.video.muted = isMuted = !isMuted;
      void this.video.play();
    };
    feed.append(this.stage);
  }

  async refresh() {
    const show = /** @type {import("./common.js").Show} */ (await callShop("GET", `shows/${this.id}`));
    this.show = show;
    findElement("h1", this.stage).textContent = `${show.title} · ${show.seller} · ${show.state.replace("host_", "")}`;
    const sales = show.lots.filter(({ state }) => state === "sold").reverse();
    updateButtons(findElement(".clips", this.stage), sales.map(({ number, title }) => [`${number}`, `▶ ${title}`, () => playClip(this.id, number)]));
    this.updatePlayer();
    if (show.state !== "live") this.lot = show.lots.at(-1); // Cues need the seller's frames.
    this.renderLot();
    if (!show.thumbnail || this.player?.state === "connected") return;
    const image = Object.assign(new Image(), { src: show.thumbnail }); // Loading it first avoids a blank slide.
    image.onload = () => (this.stage.style.backgroundImage = `url("${image.src}")`);
  }

  /** A stopped player cannot start again, so a slide that leaves the screen prepares a new one. */
  updatePlayer() {
    if (this.player && (this.distance > 1 || (this.distance === 1 && this.player.state !== "idle"))) {
      this.player.stop();
      this.player = this.lot = undefined;
    }
    if (this.distance > 1 || !this.show || this.show.state === "ended") return;
    if (!this.player) {
      this.player = this.createPlayer(this.show.gateway);
      if (this.distance === 1) this.player.prepare().catch(console.warn); // Without a pass, the start only takes longer.
    }
    if (this.distance === 0) this.player.start();
  }

  /** @param {string} gateway @returns {Player} */
  createPlayer(gateway) {
    return new Player({
      video: this.video, gateway, show: this.id,
      token: () => this.show?.token ?? "", // Each refresh renews it, so neither a swipe nor a recovery waits for the shop.
      onCue: ({ data }) => {
        this.lot = /** @type {import("./common.js").Lot} */ (data);
        this.renderLot();
        if (this.lot.state === "sold" && this.show?.lots[this.lot.number - 1]?.state !== "sold") void this.refresh();
      },
      onGuestsChange: (guests) => updateTiles(this.stage, guests, (show, video) => this.player?.setGuestVideo(show, video)),
      onStateChange: (state, error) => state === "stopped" && error && showNotice("The show has stopped."),
      onPlaybackBlocked: () => showNotice("Tap Sound to play."),
      onCuesUnsupported: () => showNotice("This browser is too old for bidding."),
    });
  }

  renderLot() {
    const { lot, ownBid, bidButton } = this;
    findElement(".lot", this.stage).textContent = describeLot(lot, this.player?.getServerTime());
    bidButton.hidden = lot?.state !== "open";
    bidButton.disabled = !!lot && (lot.bidder_id === user?.id || (ownBid?.number === lot.number && ownBid.price >= lot.min_bid));
    const label = bidButton.disabled ? "You lead" : `Bid $${lot?.min_bid}`;
    if (bidButton.textContent !== label) bidButton.textContent = label;
    this.video.muted = isMuted || dialog.open;
  }
}

/** @param {string} show @param {number} lotNumber */
async function playClip(show, lotNumber) {
  const status = findElement("p", dialog);
  status.textContent = "Preparing the clip…";
  clipVideo.onplaying = () => (status.textContent = "");
  clipVideo.onerror = () => (status.textContent = "The clip is not available. Try again.");
  dialog.showModal();
  try {
    const url = await callShop("GET", `shows/${show}/lots/${lotNumber}/clip`);
    if (dialog.open) clipVideo.src = url;
  } catch (error) {
    status.textContent = /** @type {Error} */ (error).message;
  }
}
findElement("button", dialog).onclick = () => dialog.close();
dialog.onclose = () => (clipVideo.removeAttribute("src"), clipVideo.load());

/** Starts a slide as soon as half of it is visible, while the swipe still runs. */
function followScroll() {
  const currentIndex = Math.round(feed.scrollTop / feed.clientHeight);
  slides.forEach((slide, index) => {
    const previousDistance = slide.distance;
    slide.distance = Math.abs(index - currentIndex);
    if (slide.distance <= 1 && previousDistance > 1) void slide.refresh();
    if (slide.distance !== previousDistance) slide.updatePlayer();
  });
}

/** Appends new shows, so that no slide moves under the user's finger. */
async function refreshFeed() {
  setTimeout(refreshFeed, 3000);
  for (const slide of slides) if (slide.distance <= 1) void slide.refresh();
  for (const id of await callShop("GET", "shows")) if (!slides.some((slide) => slide.id === id)) slides.push(new Slide(id));
  followScroll();
}

await signIn();
feed.hidden = false;
feed.focus();
feed.onscroll = followScroll;
setInterval(() => slides.find(({ distance }) => distance === 0)?.renderLot(), 100);
void refreshFeed();
