// The seller's page. It reads the guests from the shop, and the lot from the cues.

import { Publisher } from "/liverelay/publisher.js";
import { callShop, describeLot, findElement, handleForm, showNotice, signIn, updateButtons, updateTiles } from "./common.js";

/** @param {Record<string, FormDataEntryValue>} fields */
async function goLive(fields) {
  const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 1280, height: 720 } });
  const stopCamera = () => stream.getTracks().forEach((track) => track.stop());
  const { id, gateway, token } = await callShop("POST", "shows", fields).catch((error) => (stopCamera(), Promise.reject(error)));
  const stage = findElement(".stage");
  /** @type {import("./common.js").Lot | undefined} */
  let lot;
  const publisher = new Publisher({
    stream, gateway, show: id, token,
    onCue: ({ data }) => (lot = /** @type {typeof lot} */ (data)),
    onParticipantsChange: (guests) => updateTiles(stage, guests, (show, video) => publisher.setParticipantVideo(show, video)),
    onTrackStateChange: (kind, state) => state === "sending" || showNotice(`Viewers get no ${kind}.`),
    onStateChange: (state, error) => {
      findElement("#start").hidden = state !== "stopped";
      findElement("#studio").hidden = state === "stopped";
      if (state === "recovering") showNotice("Reconnecting…");
      if (state !== "stopped") return;
      showNotice(`You are off air: ${error?.message}`);
      timers.forEach(clearInterval);
      stopCamera();
    },
  });

  async function refreshShow() {
    const show = /** @type {import("./common.js").Show} */ (await callShop("GET", `shows/${id}`));
    findElement("h1").textContent = `${show.title} · ${show.state.replace("host_", "").replace("not_started", "starting")}`;
    updateButtons(findElement("#guests"), Object.entries(show.guests ?? {}).map(([guest, { name, is_on_air }]) => [
      guest, `Remove ${name} (${is_on_air ? "on air" : "invited"})`, () => callShop("DELETE", `shows/${id}/guests/${guest}`).then(refreshShow),
    ]));
  }
  const timers = [setInterval(refreshShow, 1000), setInterval(() => (findElement(".lot").textContent = describeLot(lot, publisher.getServerTime())), 100)];

  const invitation = /** @type {HTMLAnchorElement} */ (findElement("#invitation"));
  invitation.textContent = "";
  handleForm("#invite", async ({ name }) => {
    invitation.href = await callShop("POST", `shows/${id}/guests`, { name });
    invitation.textContent = `Send this link only to ${name}`;
  });
  handleForm("#lot", ({ title, price, seconds }) => callShop("POST", `shows/${id}/lots`, { title, price: Number(price), seconds: Number(seconds) }));
  // The camera stays on until the cluster stops the publisher, because the last cue still needs a frame.
  findElement("#end").onclick = () => callShop("POST", `shows/${id}/end`, {}).then(() => showNotice("Ending the show…"));
  /** @type {HTMLVideoElement} */ (findElement("video", stage)).srcObject = stream;
  publisher.start();
}

await signIn();
handleForm("#start", goLive);
