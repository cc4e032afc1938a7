var _a;
import { UnsupportedBrowserError, throwIfAborted } from "./compatibility.js";
import { isFinalError, sendRequest } from "./connection.js";
import { CueList } from "./cue-list.js";
import { getElement } from "./dom.js";
import { GuestTiles } from "./guest-tiles.js";
import { describeError } from "./messages.js";
import { readFragment, runPage, setActivity, setText, video } from "./page.js";
import { Publisher } from "./publisher.js";
const CAMERA_CONSTRAINTS = { width: 1280, height: 720, frameRate: 30 };
const DEAD_TRACK_NOTICES = {
    video: "The camera sends no picture, so viewers see a still image. Keep this page in front, and close other apps that use the camera.",
    audio: "The microphone sends no sound. Check that the system has not muted it.",
};
const STORAGE_KEY = "publish-parameters";
const previewButton = getElement("preview");
const viewerLink = getElement("viewer-link");
const viewerTokenInput = getElement("viewer-token");
let camera;
let publisher;
/** Moves the fragment into this tab's storage: a host who shares the address must not give away the show. */
function takeParameters() {
    var _a;
    if (location.hash)
        sessionStorage.setItem(STORAGE_KEY, String(readFragment()));
    history.replaceState(null, "", location.pathname);
    return new URLSearchParams((_a = sessionStorage.getItem(STORAGE_KEY)) !== null && _a !== void 0 ? _a : "");
}
async function requestCamera() {
    if (!isSecureContext)
        throw new Error("The camera needs a secure page. Open this address with https://.");
    if (!navigator.mediaDevices)
        throw new UnsupportedBrowserError("cameras");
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
    previewButton.disabled = true;
    return stream;
}
/** The preview and the show share one stream. */
function openCamera() {
    camera !== null && camera !== void 0 ? camera : (camera = requestCamera().catch((error) => {
        camera = undefined;
        throw error;
    }));
    return camera;
}
function closeCamera(stream) {
    for (const track of stream.getTracks())
        track.stop();
    camera = undefined;
    previewButton.disabled = false;
}
function handleLostDevice(stream, { kind }) {
    const error = new Error(`The ${kind === "video" ? "camera" : "microphone"} has stopped. Check it, and go live again.`);
    publisher === null || publisher === void 0 ? void 0 : publisher.stop(error);
    closeCamera(stream);
    setText("error", error.message);
}
/** Offers no link that the gateway refuses: the token may be for another show, or may have expired. */
async function showViewerLink(show, token, signal) {
    const renderLink = (link, note) => {
        viewerLink.value = link;
        viewerLink.parentElement.hidden = !link;
        setText("viewer-link-note", note);
    };
    renderLink("", "");
    const url = new URL(`../v1/shows/${encodeURIComponent(show)}/state`, location.href);
    const isRefused = !token || (await sendRequest("GET", { url, token }).then(() => false, isFinalError));
    if (signal.aborted)
        return;
    if (isRefused)
        renderLink("", "A link for viewers needs a valid viewer token for this show. Stop to enter one.");
    else
        renderLink(String(new URL(`../player/#${new URLSearchParams({ show, token })}`, location.href)), "");
}
const parameters = takeParameters();
viewerTokenInput.value = (_a = parameters.get("viewer_token")) !== null && _a !== void 0 ? _a : "";
runPage(parameters, async (options, signal) => {
    const stream = await openCamera();
    // A later Go live may be waiting for the same stream.
    if (document.body.dataset.state === "stopped")
        closeCamera(stream);
    throwIfAborted(signal);
    void showViewerLink(options.show, viewerTokenInput.value.trim(), signal);
    setActivity("Live", "");
    const deadKinds = new Set();
    const cues = new CueList(getElement("cues"), getElement("new-cue"));
    const tiles = new GuestTiles(getElement("guests"), (show, element) => publisher.setParticipantVideo(show, element));
    publisher = new Publisher({
        ...options,
        stream,
        onCue: (cue) => cues.addCue(cue),
        onParticipantsChange(participants) {
            tiles.setGuests(participants);
            getElement("share").hidden = participants.some(({ isHost }) => isHost); // Viewers open the host's show.
        },
        onParticipantVideoMissing: (show, isMissing) => tiles.setVideoMissing(show, isMissing),
        onTrackStateChange(kind, state) {
            if (state === "sending")
                deadKinds.delete(kind);
            else
                deadKinds.add(kind);
            const notice = Array.from(deadKinds, (deadKind) => DEAD_TRACK_NOTICES[deadKind]).join(" ");
            setActivity(deadKinds.has("video") ? "No picture" : deadKinds.has("audio") ? "No sound" : "Live", notice);
        },
        onStateChange(state, error) {
            var _a;
            if (state === "stopped")
                closeCamera(stream);
            (_a = options.onStateChange) === null || _a === void 0 ? void 0 : _a.call(options, state, error);
        },
    });
    return publisher;
});
previewButton.onclick = () => openCamera().then(() => setText("error", ""), (error) => setText("error", describeError(error)));
// The first click of a double click may have hit another button, which this one has then replaced.
getElement("start").onclick = (event) => {
    if (event.detail > 1)
        event.preventDefault();
};
viewerLink.onfocus = () => viewerLink.select();
addEventListener("beforeunload", (event) => {
    if (publisher && publisher.state !== "stopped")
        event.preventDefault();
});
