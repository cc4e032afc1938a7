/** Derives the limits by which a relay chooses a player's rendition. */

import type { RenditionLimits } from "./connection.js";

/** A smaller change of the element's size is not worth a request. */
const MIN_SIZE_CHANGE = 0.05;
/** The size of an element that has neither a style nor a picture. */
const DEFAULT_ELEMENT_SIZE = [300, 150];
/** A join with a pass has 16 bits for the size, and for the bitrate in kbit/s. */
const MAX_FIELD_VALUE = 0xffff;

/** Takes computed CSS lengths, which are empty for an element outside the document. */
const sumLengths = (...lengths: string[]) => lengths.reduce((sum, length) => sum + (parseFloat(length) || 0), 0);

export class RenditionLimiter {
  #limits: RenditionLimits = { max_bitrate: 0, display_size: 0, video_cutoff: 0, reserved_bitrate: 0 };
  /** The latest size of the element that was not that of its picture. */
  #styledSize = "";
  #hasHadPicture = false;

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly followsSize: boolean,
  ) {}

  setMaxBitrate(bitsPerSecond: number): void {
    if (!(bitsPerSecond >= 0)) throw new RangeError(`maxBitrate is ${bitsPerSecond}, expected at least 0`);
    const kbps = bitsPerSecond === Infinity ? 0 : Math.min(Math.ceil(bitsPerSecond / 1000), MAX_FIELD_VALUE);
    this.#setLimit("max_bitrate", 1000 * kbps);
  }

  /** Like `setMaxBitrate`, but the relay sends no video if no rendition fits. 0 is sound only. */
  setStrictBitrate(bitsPerSecond: number): void {
    this.setMaxBitrate(Math.max(bitsPerSecond, 1));
    this.#setLimit("video_cutoff", this.#limits.max_bitrate);
  }

  setReservedBitrate(bitsPerSecond: number): void {
    this.#setLimit("reserved_bitrate", Math.round(bitsPerSecond));
  }

  /** Returns the same object until a limit changes. */
  measureLimits(): RenditionLimits {
    const size = this.followsSize ? this.#measureDisplaySize() : 0;
    const previousSize = this.#limits.display_size;
    if (Math.abs(size - previousSize) > MIN_SIZE_CHANGE * previousSize) this.#setLimit("display_size", size);
    return this.#limits;
  }

  #setLimit(name: keyof RenditionLimits, value: number): void {
    if (value !== this.#limits[name]) this.#limits = { ...this.#limits, [name]: value };
  }

  /** Returns the picture's longer side in device pixels, or 0 if the element's size says nothing about it. */
  #measureDisplaySize(): number {
    const { video } = this;
    const { videoWidth, videoHeight, clientWidth, clientHeight } = video;
    const isElsewhere = document.pictureInPictureElement === video || (video as { webkitDisplayingFullscreen?: boolean }).webkitDisplayingFullscreen;
    if (isElsewhere) return 0;
    if (videoWidth === 0 && this.#hasHadPicture) return this.#limits.display_size; // The session changes.
    this.#hasHadPicture = videoWidth > 0;
    // An element without a style has the size of its picture, and would keep a small rendition for good.
    const { objectFit, paddingLeft, paddingRight, paddingTop, paddingBottom } = getComputedStyle(video);
    const [pictureWidth, pictureHeight] = videoWidth > 0 ? [videoWidth, videoHeight] : DEFAULT_ELEMENT_SIZE;
    const hasPictureSize = Math.abs(pictureWidth + sumLengths(paddingLeft, paddingRight) - clientWidth) < 1 &&
      Math.abs(pictureHeight + sumLengths(paddingTop, paddingBottom) - clientHeight) < 1;
    const size = String([clientWidth, clientHeight]);
    if (!hasPictureSize) this.#styledSize = size;
    if (size !== this.#styledSize) return 0;
    const { width, height } = video.getBoundingClientRect(); // It includes transforms.
    const pickScale = objectFit === "contain" ? Math.min : Math.max;
    const longerSide = videoWidth > 0 ? pickScale(width / videoWidth, height / videoHeight) * Math.max(videoWidth, videoHeight) : Math.max(width, height);
    return Math.min(Math.round(longerSide * devicePixelRatio), MAX_FIELD_VALUE);
  }
}
