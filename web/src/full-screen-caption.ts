/** Repeats a page's messages as a caption, which is all that a video in full screen can show. */

/** The caption is the text of the first of `sources` that has any. */
export function showMessagesInFullScreen(video: HTMLVideoElement, sources: HTMLElement[]): void {
  const track = video.addTextTrack("captions", "Messages");
  const updateCaption = () => {
    // An iPhone has only the prefixed property and events.
    const isFullScreen = document.fullscreenElement === video || Reflect.get(video, "webkitDisplayingFullscreen");
    const message = sources.map(({ textContent }) => textContent).find(Boolean);
    // While the element has no frame, Chromium erases a caption only if its track is hidden.
    track.mode = "hidden";
    for (const caption of [...track.cues!]) track.removeCue(caption);
    if (isFullScreen) track.mode = "showing";
    if (!message) return;
    // A caption's text is markup.
    const caption = new VTTCue(0, Number.MAX_SAFE_INTEGER, message.replaceAll("&", "&amp;").replaceAll("<", "&lt;"));
    caption.line = 1;
    track.addCue(caption);
  };
  const observer = new MutationObserver(updateCaption);
  for (const source of sources) observer.observe(source, { childList: true });
  for (const name of ["loadeddata", "fullscreenchange", "webkitbeginfullscreen", "webkitendfullscreen"]) {
    video.addEventListener(name, updateCaption);
  }
}
