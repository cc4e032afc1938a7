/** Keeps a page's messages visible over its video in full screen. */
/**
 * `overlay` has one child for each message. It becomes a popover, which is above the element in full screen whether or
 * not frames play. An iPhone's full screen shows only captions, so those repeat the messages.
 */
export declare function showMessagesInFullScreen(video: HTMLVideoElement, overlay: HTMLElement): void;
