/** Repeats a page's messages as a caption, which is all that a video in full screen can show. */
/** The caption is the text of the first of `sources` that has any. */
export declare function showMessagesInFullScreen(video: HTMLVideoElement, sources: HTMLElement[]): void;
