/** The publisher's default simulcast layers. */

const RIDS = ["q", "h", "f"];
/** Chromium encodes layer i only for a track with this many pixels, and drops the last layers otherwise. */
const MIN_PIXEL_COUNTS = [0, 480 * 270, 960 * 540];
/** A layer of 720p or more gets MAX_BITRATE. Half the width gets 35% of that, and a quarter 12%. */
const FULL_PIXEL_COUNT = 1280 * 720;
const MAX_BITRATE = 2_000_000;
const BITRATE_EXPONENT = 0.75;

/** Returns three encodings. The last active one has the track's size, and each before it half the width. */
export function selectEncodings(track: MediaStreamTrack): RTCRtpEncodingParameters[] {
  const { width = 0, height = 0 } = track.getSettings();
  const pixelCount = width * height || FULL_PIXEL_COUNT;
  const layerCount = MIN_PIXEL_COUNTS.filter((minimum) => pixelCount >= minimum).length;
  return RIDS.map((rid, index) => {
    const scaleResolutionDownBy = 2 ** Math.max(0, layerCount - 1 - index);
    const share = Math.min(1, pixelCount / FULL_PIXEL_COUNT) / scaleResolutionDownBy ** 2;
    const maxBitrate = Math.round(MAX_BITRATE * share ** BITRATE_EXPONENT);
    return { rid, active: index < layerCount, scaleResolutionDownBy, maxBitrate };
  });
}

/** Applies `selectEncodings` again if the size of the sender's track calls for other layers. */
export async function updateEncodings(sender: RTCRtpSender): Promise<void> {
  if (!sender.track) return;
  const parameters = sender.getParameters();
  const encodings = selectEncodings(sender.track);
  if (parameters.encodings[0]?.scaleResolutionDownBy === encodings[0]?.scaleResolutionDownBy) return;
  parameters.encodings.forEach((encoding, index) => Object.assign(encoding, encodings[index]));
  await sender.setParameters(parameters);
}
