/** The publisher's default simulcast layers. */
const RIDS = ["q", "h", "f"];
/** Chromium encodes layer i only for a track with this many pixels, and drops the last layers otherwise. */
const MIN_PIXEL_COUNTS = [0, 480 * 270, 960 * 540];
/** A layer of 720p or more gets MAX_BITRATE. Half the width gets 35% of that, and a quarter 12%. */
const FULL_PIXEL_COUNT = 1280 * 720;
const MAX_BITRATE = 2_000_000;
const BITRATE_EXPONENT = 0.75;
/** Returns three encodings. The last active one has the track's size, and each before it half the width. */
export function selectEncodings(track) {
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
/** Applies `selectEncodings` again if the track's size calls for other layers. */
export async function updateEncodings(sender) {
    if (!sender.track)
        return;
    const encodings = selectEncodings(sender.track);
    const parameters = sender.getParameters();
    const isCurrent = parameters.encodings.every(({ active, scaleResolutionDownBy }, index) => active === encodings[index]?.active && scaleResolutionDownBy === encodings[index]?.scaleResolutionDownBy);
    if (isCurrent)
        return;
    parameters.encodings.forEach((encoding, index) => Object.assign(encoding, encodings[index], { rid: encoding.rid }));
    await sender.setParameters(parameters);
}
/** Returns the encodings for one sender, or for two if Chromium would drop the last of `requested`. */
export function splitEncodings(requested) {
    if (requested.length <= RIDS.length)
        return [requested];
    // Without any scale, each encoding has half the width of the next (WebRTC 1.0, addTransceiver).
    const hasScale = requested.some(({ scaleResolutionDownBy }) => scaleResolutionDownBy);
    const encodings = requested.map((encoding, index) => ({
        ...encoding,
        scaleResolutionDownBy: encoding.scaleResolutionDownBy ?? (hasScale ? 1 : 2 ** (requested.length - 1 - index)),
    }));
    // A sender with a single encoding would omit its RID.
    return [encodings.slice(0, 2), encodings.slice(2)];
}
