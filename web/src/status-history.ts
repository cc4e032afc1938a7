/** First-frame, stall and delay figures between two overviews, and their charts. */

import { createElement, getElement, updateChildren } from "./dom.js";
import type { Playback } from "./status-api.js";

export const HISTORY_MS = 10 * 60_000;
/** A viewer reports every 10 s, so each point covers that long. */
const WINDOW_MS = 10_000;
const MIN_SPAN_MS = 60_000;

/** What a region's viewers reported between two overviews. */
export interface Sample extends Playback {
  time: number;
}

/** Returns the sum of each `playback` times its `sign`. */
export function sumPlayback(terms: [playback: Playback, sign: number][]): Playback {
  const sum = (read: (playback: Playback) => number) =>
    terms.reduce((total, [playback, sign]) => total + sign * read(playback), 0);
  return {
    watch_seconds: sum((playback) => playback.watch_seconds),
    freeze_seconds: sum((playback) => playback.freeze_seconds),
    delay_seconds: sum((playback) => playback.delay_seconds),
    delay_count: sum((playback) => playback.delay_count),
    first_frame_count: sum((playback) => playback.first_frame_count),
    first_frame_buckets: (terms[0]?.[0].first_frame_buckets ?? []).map(({ max_seconds }, index) =>
      ({ max_seconds, count: sum((playback) => playback.first_frame_buckets[index].count) })),
  };
}

/** Returns the upper bound of the p99's bucket, or the last bound if the p99 is beyond it. */
function findFirstFrameP99Ms({ first_frame_count: total, first_frame_buckets: buckets }: Playback): number {
  if (total === 0) return NaN;
  return 1000 * (buckets.find(({ count }) => count >= 0.99 * total) ?? buckets[buckets.length - 1]).max_seconds;
}

export function renderHistory(samples: Sample[]): void {
  const windows = samples.map(({ time }): Sample => {
    const recent = samples.filter((sample) => sample.time <= time && sample.time > time - WINDOW_MS);
    return { time, ...sumPlayback(recent.map((sample) => [sample, 1])) };
  });
  updateChildren(getElement("history"), [
    createChart("First frame, p99", " ms", windows, findFirstFrameP99Ms),
    createChart("Stalled watch time", "%", windows, (sum) => (100 * sum.freeze_seconds) / sum.watch_seconds),
    createChart("Delay from capture, mean", " ms", windows, (sum) => Math.round((1000 * sum.delay_seconds) / sum.delay_count)),
  ]);
}

function createChart(title: string, unit: string, windows: Sample[], measure: (sum: Playback) => number): HTMLElement {
  const points = windows.map((sum) => ({ time: sum.time, value: measure(sum) })).filter(({ value }) => isFinite(value));
  const endTime = windows[windows.length - 1]?.time ?? 0;
  const spanMs = Math.max(endTime - (windows[0]?.time ?? 0), MIN_SPAN_MS);
  const maxValue = Math.max(1, ...points.map(({ value }) => value));
  const formatValue = (value: number) => `${Number(value.toFixed(2))}${unit}`;

  const svg = document.createElementNS("http://www.w3.org/2000/svg", "svg");
  for (const { time, value } of points) {
    const dot = svg.appendChild(document.createElementNS(svg.namespaceURI, "circle"));
    dot.setAttribute("cx", `${100 - (100 * (endTime - time)) / spanMs}%`);
    dot.setAttribute("cy", `${100 - (100 * value) / maxValue}%`);
    dot.setAttribute("r", "2");
  }
  const latest = points[points.length - 1];
  const summary = latest?.time === endTime ? formatValue(latest.value) : "no viewer has reported in 10 s";
  const scale = `0 to ${formatValue(maxValue)}, last ${Math.round(spanMs / 60_000)} min`;
  return createElement("figure", { class: "panel" },
    createElement("h2", {}, `${title} `, createElement("small", {}, summary)), svg, createElement("small", {}, scale));
}
