/**
 * Divides one downlink between a show and its guests: all sound, then the host's picture, then the guests' pictures.
 * Bitrates are in bits per second. journal/browser-guests.md has the measurements.
 */

import type { LinkEstimate } from "./connection.js";
import { findMedian } from "./deadline-controller.js";

/** The rest of the link is for keyframes and repairs. */
const USABLE_SHARE = 0.8;
/** Opus of 32 kbit/s and its packets' overhead. A guest's sound counts as this much even while it does not flow. */
const MIN_SOUND_BITRATE = 70_000;
/** The IP and UDP headers and the SRTP tags of 50 packets a second. */
const SOUND_OVERHEAD_BITRATE = 18_000;
/** A guest's picture needs this much until its relay has stated the lowest rendition, and at least MIN_PICTURE_BITRATE. */
const USUAL_PICTURE_BITRATE = 280_000;
const MIN_PICTURE_BITRATE = 100_000;
/** A picture that flows keeps its turn down to this share of its need. */
const KEEP_SHARE = 0.85;
/** Each change of a limit costs a request, so a smaller one is not made. */
const MIN_CHANGE_SHARE = 0.25;
/** Applies while no relay has measured the link, as when the host sends only sound. */
const DEFAULT_LINK_BITRATE = 2_000_000;
/** Sessions report every 8 to 10 s. */
const ESTIMATE_LIFETIME_MS = 15_000;
/** A session's first frames measure the link only roughly, so the first estimates are requested at these intervals. */
const FIRST_ESTIMATE_INTERVALS_MS = [700, 1500, 3000];
/** A picture with a lower limit starts at least START_INTERVAL_MS after the previous one. */
const MIN_BURST_BITRATE = 1_000_000;
const START_INTERVAL_MS = 700;
/** A queue of this length halves the guests' pictures, at most once per BACKOFF_INTERVAL_MS. */
const MAX_QUEUE_DELAY_MS = 120;
const BACKOFF_INTERVAL_MS = 1500;
/** Their limit doubles after this long without a queue. */
const RECOVERY_INTERVAL_MS = 10_000;

/** Describes one session. */
export interface LinkUsage {
  /** True from the first video packet on, and so before `videoBitrate` is known. */
  hasVideo: boolean;
  audioBitrate?: number;
  videoBitrate?: number;
  linkEstimate?: LinkEstimate;
  queueDelayMs?: number;
}

export interface GuestUsage extends LinkUsage {
  /** False if the app shows no picture of the guest. */
  needsVideo: boolean;
  /** The current limit, where 0 is sound only. */
  maxBitrate: number;
  lowestVideoBitrate?: number;
}

export interface Allocation {
  /** What the host's relay must leave for the guests' sound. */
  reservedBitrate: number;
  /** Each guest's limit, where 0 is sound only. */
  maxBitrates: number[];
  /** True if the relay should be asked for its estimate now. */
  needsEstimate: boolean;
}

const sum = (values: number[]) => values.reduce((total, value) => total + value, 0);
const measureSound = ({ audioBitrate = 0 }: LinkUsage) => Math.max(audioBitrate + SOUND_OVERHEAD_BITRATE, MIN_SOUND_BITRATE);
const ignoreSmallChange = (current: number, next: number) => (Math.abs(next - current) < MIN_CHANGE_SHARE * current ? current : next);

/** Gives a picture to each guest in turn whose need still fits, and divides the rest equally among those. */
function divideBudget(guests: GuestUsage[], budget: number): number[] {
  const needs = guests.map(({ needsVideo, maxBitrate, lowestVideoBitrate = USUAL_PICTURE_BITRATE }) => {
    const need = Math.max(lowestVideoBitrate, MIN_PICTURE_BITRATE);
    if (!needsVideo || (maxBitrate > 0 ? KEEP_SHARE : 1) * need > budget) return 0;
    budget -= need;
    return need;
  });
  const extra = Math.max(budget, 0) / needs.filter(Boolean).length;
  return needs.map((need, index) => {
    if (need === 0) return 0;
    const current = guests[index].maxBitrate;
    return current >= need ? ignoreSmallChange(current, need + extra) : need + extra;
  });
}

export class LinkAllocator {
  #reservedBitrate = 0;
  /** Bounds the guests' pictures since the link had a queue. */
  #limit = Infinity;
  #limitTime = -Infinity;
  #startTime = -Infinity;
  #estimateRequestTime = 0;
  #estimateRequestCount = 0;

  /** Earlier guests rank higher. A publisher has no `host`. */
  allocate(now: number, host: LinkUsage | undefined, guests: GuestUsage[]): Allocation {
    const listEstimates = ({ linkEstimate }: LinkUsage) => (linkEstimate && now - linkEstimate.time < ESTIMATE_LIFETIME_MS ? [linkEstimate.bitrate] : []);
    // A guest's small frames measure the link less well.
    const estimate = (host && listEstimates(host)[0]) ?? (findMedian(guests.flatMap(listEstimates)) as number | undefined);
    const linkBitrate = estimate ?? DEFAULT_LINK_BITRATE;
    const reservedBitrate = (this.#reservedBitrate = ignoreSmallChange(this.#reservedBitrate, sum(guests.map(measureSound))));
    const hostHasVideo = host?.hasVideo && host.videoBitrate !== 0;
    const isMeasuring = hostHasVideo && (host.videoBitrate === undefined || (estimate === undefined && this.#estimateRequestCount < FIRST_ESTIMATE_INTERVALS_MS.length));
    const hostBitrate = host ? measureSound(host) + (host.videoBitrate ?? 0) : 0;
    const budget = isMeasuring ? 0 : USABLE_SHARE * linkBitrate - reservedBitrate - hostBitrate;
    const hasBackedOff = this.#updateLimit(now, host, guests, budget);
    const maxBitrates = this.#staggerStarts(now, guests, divideBudget(guests, Math.min(budget, this.#limit)));
    const lacksPicture = guests.some(({ needsVideo }, index) => needsVideo && maxBitrates[index] === 0);
    return { reservedBitrate, maxBitrates, needsEstimate: hasBackedOff || (lacksPicture && this.#takeEstimateRequest(now)) };
  }

  /** A picture begins with a burst, from a keyframe on. Those with little room to spare start one after the other. */
  #staggerStarts(now: number, guests: GuestUsage[], maxBitrates: number[]): number[] {
    return maxBitrates.map((maxBitrate, index) => {
      if (maxBitrate === 0 || guests[index].maxBitrate > 0 || maxBitrate >= MIN_BURST_BITRATE) return maxBitrate;
      if (now - this.#startTime < START_INTERVAL_MS) return 0;
      this.#startTime = now;
      return maxBitrate;
    });
  }

  #takeEstimateRequest(now: number): boolean {
    if (now < this.#estimateRequestTime) return false;
    this.#estimateRequestTime = now + (FIRST_ESTIMATE_INTERVALS_MS[this.#estimateRequestCount++] ?? Infinity);
    return true;
  }

  /** Returns true if it has lowered the limit. */
  #updateLimit(now: number, host: LinkUsage | undefined, guests: GuestUsage[], budget: number): boolean {
    const pictures = guests.filter(({ maxBitrate }) => maxBitrate > 0);
    // A queue on this link delays all sessions, and one on a publisher's uplink only that publisher's.
    const delaysMs = [host, ...pictures].flatMap((usage) => usage?.queueDelayMs ?? []);
    const hasQueue = pictures.length > 0 && delaysMs.length > 0 && Math.min(...delaysMs) > MAX_QUEUE_DELAY_MS;
    const elapsedMs = now - this.#limitTime;
    if (hasQueue && elapsedMs >= BACKOFF_INTERVAL_MS) {
      this.#limit = Math.max(sum(pictures.map(({ maxBitrate }) => maxBitrate)), MIN_PICTURE_BITRATE) / 2;
      this.#limitTime = now;
      return true;
    }
    if (elapsedMs >= RECOVERY_INTERVAL_MS && this.#limit < Infinity) {
      this.#limit = this.#limit > budget && budget > 0 ? Infinity : 2 * this.#limit;
      this.#limitTime = now;
    }
    return false;
  }
}
