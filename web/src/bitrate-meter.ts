/** Covers a keyframe interval. */
const WINDOW_MS = 2000;
const FIRST_WINDOW_MS = 300;

export class BitrateMeter {
  #samples: { time: number; byteCount: number }[] = [];
  /** In bits per second. It keeps its value while a new session's count starts from 0. */
  bitrate?: number;

  addSample(time: number, byteCount: number): void {
    if (byteCount === 0 && this.bitrate === undefined) return;
    this.#samples = this.#samples.filter((sample) => time - sample.time <= WINDOW_MS && sample.byteCount <= byteCount);
    this.#samples.push({ time, byteCount });
    const [first] = this.#samples;
    const minWindowMs = this.bitrate === undefined ? FIRST_WINDOW_MS : WINDOW_MS / 2;
    if (time - first.time >= minWindowMs) this.bitrate = (8000 * (byteCount - first.byteCount)) / (time - first.time);
  }
}
