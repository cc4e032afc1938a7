/** The demo video and the process buttons, whose endpoints only `liverelay dev` serves. */
import { createElement, getElement, handleButtons, updateChildren } from "./dom.js";
import { Player } from "./player.js";
import { AdminError, callAdmin } from "./status-api.js";
const REFRESH_INTERVAL_MS = 500;
/** Does nothing on a node's admin listener. `findOrigin` returns the name of a show's origin relay. */
export async function startDevPanel(findOrigin, onError) {
    const fetchCluster = () => callAdmin("dev/cluster");
    const cluster = await fetchCluster().catch((error) => {
        if (!(error instanceof AdminError && error.status === 404))
            throw error;
    });
    if (!cluster)
        return;
    const panel = getElement("dev");
    const parameters = new URLSearchParams(new URL(cluster.player_url).hash.slice(1));
    const show = parameters.get("show");
    const player = new Player({
        gateway: cluster.gateway_url, show, token: parameters.get("token"), video: document.querySelector("video"),
        onStateChange: (state) => (panel.dataset.state = getElement("state").textContent = state),
    });
    const renderProcesses = ({ nodes }) => {
        var _a, _b;
        var _c;
        const answer = (_c = (_b = (_a = player.peerConnection) === null || _a === void 0 ? void 0 : _a.remoteDescription) === null || _b === void 0 ? void 0 : _b.sdp) !== null && _c !== void 0 ? _c : "";
        updateChildren(getElement("processes"), nodes.map(({ name, running, media_port }) => {
            const notes = [name === findOrigin(show) ? "origin" : "", answer.includes(` ${media_port} typ host`) ? "sends this video" : ""];
            return createElement("li", {}, name, createElement("small", { class: running ? "note" : "problem" }, running ? notes.filter(Boolean).join(", ") : "stopped"), createElement("button", { value: `${encodeURIComponent(name)}/${running ? "kill" : "start"}` }, running ? "Kill" : "Restart"));
        }));
    };
    const refreshProcesses = () => fetchCluster().then(renderProcesses, onError);
    handleButtons("processes", (action) => callAdmin(`dev/nodes/${action}`, "POST").then(refreshProcesses, onError));
    setInterval(refreshProcesses, REFRESH_INTERVAL_MS);
    renderProcesses(cluster);
    panel.hidden = false;
    player.start();
}
