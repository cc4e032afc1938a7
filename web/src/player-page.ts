import { CueList } from "./cue-list.js";
import { getElement } from "./dom.js";
import { GuestTiles } from "./guest-tiles.js";
import { showMessagesInFullScreen } from "./message-overlay.js";
import { STATISTICS_INTERVAL_MS, readFragment, runPage, setActivity, setText, video } from "./page.js";
import { Player, type ShowState } from "./player.js";

type Activity = [label: string, notice: string];

const ACTIVITIES: Record<ShowState, Activity> = {
  not_started: ["Not started", "The show has not started. It will play here by itself."],
  live: ["Live", ""],
  host_reconnecting: ["Host is away", "The host is not sending. If they return, the show continues here by itself."],
  // An end by the backend stops the player instead.
  ended: ["Ended", "The host has been away for over a minute. If they return, the show continues here by itself."],
};
/** A viewer who has not seen the show cannot tell its end from that of an earlier show with the same name. */
const NOT_LIVE_ACTIVITY: Activity = ["Not live", "The show is not live now. It will play here by itself if the host starts."];
/** The show's state is unknown, or the host sends only sound. */
const NO_VIDEO_ACTIVITY: Activity = ["No picture", "The host is not sending a picture. It will appear here by itself."];

const soundButton = getElement("sound");
let isPlaybackBlocked = false;
let player: Player | undefined;

function updateSoundButton(): void {
  soundButton.hidden = !isPlaybackBlocked && (video.paused || video.readyState === video.HAVE_NOTHING || !video.muted);
  soundButton.textContent = isPlaybackBlocked ? "Tap to play" : "The sound is off. Tap to turn it on";
}

function onPlaybackBlocked(): void {
  isPlaybackBlocked = true;
  updateSoundButton();
}

soundButton.onclick = () => {
  isPlaybackBlocked = false;
  video.muted = false;
  video.play().catch(onPlaybackBlocked);
};
for (const name of ["playing", "volumechange"]) video.addEventListener(name, updateSoundButton);

showMessagesInFullScreen(video, getElement("messages"));

const form = runPage(readFragment(), async (options) => {
  let hasWaitedForHost = false;
  let hasSeenShow = false;
  let showState: ShowState | undefined;
  let isVideoMissing = false;
  const updateActivity = () => {
    hasWaitedForHost ||= isVideoMissing || (showState ?? "live") !== "live";
    if (isVideoMissing && (showState ?? "live") === "live") setActivity(...NO_VIDEO_ACTIVITY);
    else if (showState) setActivity(...(showState === "ended" && !hasSeenShow ? NOT_LIVE_ACTIVITY : ACTIVITIES[showState]));
  };
  const cues = new CueList(getElement("cues"), getElement("new-cue"));
  const tiles = new GuestTiles(getElement("guests"), (show, element) => player!.setGuestVideo(show, element));
  player = new Player({
    ...options,
    video,
    onPlaybackBlocked,
    onCue: (cue) => cues.addCue(cue),
    onGuestsChange: (guests) => tiles.setGuests(guests),
    onGuestVideoMissing: (show, isMissing) => tiles.setVideoMissing(show, isMissing),
    onCuesUnsupported: () => setText("cue-support", "This browser cannot show the host's offers and messages. Update it, or use another."),
    onStateChange(state, error) {
      options.onStateChange?.(state, error);
      setText("connection", state === "recovering" && !getElement("error").textContent ? "Reconnecting…" : "");
    },
    onShowStateChange(state) {
      showState = state;
      hasSeenShow ||= state === "live" || state === "host_reconnecting";
      updateActivity();
    },
    onVideoMissing(isMissing) {
      isVideoMissing = isMissing;
      updateActivity();
    },
    onFirstFrame(elapsedMs) {
      setText("first-frame", hasWaitedForHost ? "Waited for the host" : `${Math.round(elapsedMs)} ms`);
    },
  });
  return player;
});
setInterval(() => setText("delay", player?.delayMs === undefined ? "–" : `${player.delayMs} ms`), STATISTICS_INTERVAL_MS);
if (form.checkValidity()) form.requestSubmit();
