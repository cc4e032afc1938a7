import { getElement } from "./dom.js";
import { describeError } from "./messages.js";
import { readFragment, runPage, setActivity, setText, video } from "./page.js";
import { Publisher } from "./publisher.js";
const CAMERA_CONSTRAINTS = { width: 1280, height: 720, frameRate: 30 };
const STORAGE_KEY = "publish-parameters";
let camera;
let publisher;
/** Moves the fragment into this tab's storage: a host who shares the address must not give away the show. */
function takeParameters() {
    if (location.hash)
        sessionStorage.setItem(STORAGE_KEY, String(readFragment()));
    history.replaceState(null, "", location.pathname);
    return new URLSearchParams(sessionStorage.getItem(STORAGE_KEY) ?? "");
}
async function requestCamera() {
    if (!isSecureContext)
        throw new Error("The camera needs a secure page. Open this address with https://.");
    const request = (audio) => navigator.mediaDevices.getUserMedia({ video: CAMERA_CONSTRAINTS, audio });
    const stream = await request(true).catch((error) => {
        if (error.name !== "NotFoundError")
            throw error;
        return request(false);
    });
    const hasMicrophone = stream.getAudioTracks().length > 0;
    setText("devices", hasMicrophone ? "" : "No microphone was found, so viewers hear nothing. Connect one, and reload.");
    for (const track of stream.getTracks())
        track.onended = () => handleLostDevice(stream, track);
    video.srcObject = stream;
    getElement("preview").hidden = true;
    return stream;
}
/** The preview and the show share one stream. */
function openCamera() {
    camera ??= requestCamera().catch((error) => {
        camera = undefined;
        throw error;
    });
    return camera;
}
function closeCamera(stream) {
    for (const track of stream.getTracks())
        track.stop();
    camera = undefined;
    getElement("preview").hidden = false;
}
function handleLostDevice(stream, { kind }) {
    const error = new Error(`The ${kind === "video" ? "camera" : "microphone"} has stopped. Check it, and go live again.`);
    publisher?.stop(error);
    closeCamera(stream);
    setText("error", error.message);
}
function showViewerLink(show, token) {
    const fragment = new URLSearchParams(token ? { show, token } : { show });
    getElement("viewer-link").value = String(new URL(`../player/#${fragment}`, location.href));
    setText("viewer-link-note", token ? "" : "(they also need a viewer token)");
}
const parameters = takeParameters();
runPage(parameters, async (options, signal) => {
    const stream = await openCamera();
    // A later Go live may be waiting for the same stream.
    if (document.body.dataset.state === "stopped")
        closeCamera(stream);
    signal.throwIfAborted();
    showViewerLink(options.show, parameters.get("viewer_token"));
    setActivity("Live", "");
    publisher = new Publisher({
        ...options,
        stream,
        onStateChange(state, error) {
            if (state === "stopped")
                closeCamera(stream);
            options.onStateChange?.(state, error);
        },
    });
    return publisher;
});
getElement("preview").onclick = () => openCamera().then(() => setText("error", ""), (error) => setText("error", describeError(error)));
getElement("viewer-link").onfocus = () => getElement("viewer-link").select();
addEventListener("beforeunload", (event) => {
    if (publisher && publisher.state !== "stopped")
        event.preventDefault();
});
