import { UnsupportedBrowserError, throwIfAborted } from "./compatibility.js";
import { isFinalError, sendRequest } from "./connection.js";
import { CueList } from "./cue-list.js";
import { getElement } from "./dom.js";
import { GuestTiles } from "./guest-tiles.js";
import { describeError } from "./messages.js";
import { readFragment, runPage, setActivity, setText, video } from "./page.js";
import { Publisher, type TrackKind } from "./publisher.js";

const CAMERA_CONSTRAINTS = { width: 1280, height: 720, frameRate: 30 };
const DEAD_TRACK_NOTICES: Record<TrackKind, string> = {
  video: "The camera sends no picture, so viewers see a still image. Keep this page in front, and close other apps that use the camera.",
  audio: "The microphone sends no sound. Check that the system has not muted it.",
};
const STORAGE_KEY = "publish-parameters";

const previewButton = getElement<HTMLButtonElement>("preview");
const viewerLink = getElement<HTMLInputElement>("viewer-link");
const viewerTokenInput = getElement<HTMLInputElement>("viewer-token");
let camera: Promise<MediaStream> | undefined;
let publisher: Publisher | undefined;

/** Moves the fragment into this tab's storage: a host who shares the address must not give away the show. */
function takeParameters(): URLSearchParams {
  if (location.hash) sessionStorage.setItem(STORAGE_KEY, String(readFragment()));
  history.replaceState(null, "", location.pathname);
  return new URLSearchParams(sessionStorage.getItem(STORAGE_KEY) ?? "");
}

async function requestCamera(): Promise<MediaStream> {
  if (!isSecureContext) throw new Error("The camera needs a secure page. Open this address with https://.");
  if (!navigator.mediaDevices) throw new UnsupportedBrowserError("cameras");
  const request = (audio: boolean) => navigator.mediaDevices.getUserMedia({ video: CAMERA_CONSTRAINTS, audio });
  const stream = await request(true).catch((error: Error) => {
    if (error.name !== "NotFoundError") throw error;
    return request(false);
  });
  const hasMicrophone = stream.getAudioTracks().length > 0;
  setText("devices", hasMicrophone ? "" : "No microphone was found, so viewers hear nothing. Connect one, and reload.");
  for (const track of stream.getTracks()) track.onended = () => handleLostDevice(stream, track);
  video.srcObject = stream;
  previewButton.disabled = true;
  return stream;
}

/** The preview and the show share one stream. */
function openCamera(): Promise<MediaStream> {
  camera ??= requestCamera().catch((error: Error) => {
    camera = undefined;
    throw error;
  });
  return camera;
}

function closeCamera(stream: MediaStream): void {
  for (const track of stream.getTracks()) track.stop();
  camera = undefined;
  previewButton.disabled = false;
}

function handleLostDevice(stream: MediaStream, { kind }: MediaStreamTrack): void {
  const error = new Error(`The ${kind === "video" ? "camera" : "microphone"} has stopped. Check it, and go live again.`);
  publisher?.stop(error);
  closeCamera(stream);
  setText("error", error.message);
}

/** Offers no link that the gateway refuses: the token may be for another show, or may have expired. */
async function showViewerLink(show: string, token: string, signal: AbortSignal): Promise<void> {
  const renderLink = (link: string, note: string) => {
    viewerLink.value = link;
    viewerLink.parentElement!.hidden = !link;
    setText("viewer-link-note", note);
  };
  renderLink("", "");
  const url = new URL(`../v1/shows/${encodeURIComponent(show)}/state`, location.href);
  const isRefused = !token || (await sendRequest("GET", { url, token }).then(() => false, isFinalError));
  if (signal.aborted) return;
  if (isRefused) renderLink("", "A link for viewers needs a valid viewer token for this show. Stop to enter one.");
  else renderLink(String(new URL(`../player/#${new URLSearchParams({ show, token })}`, location.href)), "");
}

const parameters = takeParameters();
viewerTokenInput.value = parameters.get("viewer_token") ?? "";
runPage(parameters, async (options, signal) => {
  const stream = await openCamera();
  // A later Go live may be waiting for the same stream.
  if (document.body.dataset.state === "stopped") closeCamera(stream);
  throwIfAborted(signal);
  void showViewerLink(options.show, viewerTokenInput.value.trim(), signal);
  setActivity("Live", "");
  const deadKinds = new Set<TrackKind>();
  const cues = new CueList(getElement("cues"), getElement("new-cue"));
  const tiles = new GuestTiles(getElement("guests"), (show, element) => publisher!.setParticipantVideo(show, element));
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
      if (state === "sending") deadKinds.delete(kind);
      else deadKinds.add(kind);
      const notice = Array.from(deadKinds, (deadKind) => DEAD_TRACK_NOTICES[deadKind]).join(" ");
      setActivity(deadKinds.has("video") ? "No picture" : deadKinds.has("audio") ? "No sound" : "Live", notice);
    },
    onStateChange(state, error) {
      if (state === "stopped") closeCamera(stream);
      options.onStateChange?.(state, error);
    },
  });
  return publisher;
});
previewButton.onclick = () =>
  openCamera().then(() => setText("error", ""), (error: Error) => setText("error", describeError(error)));
// The first click of a double click may have hit another button, which this one has then replaced.
getElement("start").onclick = (event) => {
  if (event.detail > 1) event.preventDefault();
};
viewerLink.onfocus = () => viewerLink.select();
addEventListener("beforeunload", (event) => {
  if (publisher && publisher.state !== "stopped") event.preventDefault();
});
