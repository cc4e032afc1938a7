/** Keeps a page's messages visible over its video in full screen. */

/**
 * `overlay` has one child for each message. It becomes a popover, which is above the element in full screen whether or
 * not frames play. An iPhone's full screen shows only captions, so those repeat the messages.
 */
export function showMessagesInFullScreen(video: HTMLVideoElement, overlay: HTMLElement): void {
  const track = video.addTextTrack("captions", "Messages");
  const updateCaption = () => {
    // An iPhone has only the prefixed property and events.
    const isFullScreen = document.fullscreenElement === video || Reflect.get(video, "webkitDisplayingFullscreen");
    const message = Array.from(overlay.children, ({ textContent }) => textContent).filter(Boolean).join("\n");
    // While the element has no frame, Chromium erases a caption only if its track is hidden.
    track.mode = "hidden";
    for (const caption of [...track.cues!]) track.removeCue(caption);
    if (isFullScreen) track.mode = "showing";
    if (!message) return;
    // A caption's text is markup.
    const caption = new VTTCue(0, Number.MAX_SAFE_INTEGER, message.replace(/&/g, "&amp;").replace(/</g, "&lt;"));
    caption.line = 1;
    track.addCue(caption);
  };
  new MutationObserver(updateCaption).observe(overlay, { childList: true, subtree: true });
  for (const name of ["loadeddata", "fullscreenchange", "webkitbeginfullscreen", "webkitendfullscreen"]) {
    video.addEventListener(name, updateCaption);
  }
  if (!("showPopover" in overlay)) return;
  video.addEventListener("fullscreenchange", () => {
    overlay.popover = document.fullscreenElement === video ? "manual" : null;
    if (overlay.popover) overlay.showPopover();
  });
}
