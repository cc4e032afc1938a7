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
/** Applies `selectEncodings` again if the track's size calls for other layers, or the answer has activated one. */
export async function updateEncodings(sender) {
    if (sender.track)
        await applyEncodings(sender, selectEncodings(sender.track));
}
/** A browser drops the last of too many `requested` encodings. This keeps the smallest and the largest ones instead. */
export async function fitEncodings(sender, requested) {
    const excessCount = requested.length - sender.getParameters().encodings.length;
    if (excessCount <= 0)
        return;
    // Without any scale, each encoding has half the width of the next (WebRTC 1.0, addTransceiver).
    const hasScale = requested.some(({ scaleResolutionDownBy }) => scaleResolutionDownBy);
    const encodings = requested.map((encoding, index) => ({
        active: true,
        maxBitrate: undefined,
        ...encoding,
        scaleResolutionDownBy: encoding.scaleResolutionDownBy ?? (hasScale ? 1 : 2 ** (requested.length - 1 - index)),
    }));
    encodings.sort((a, b) => b.scaleResolutionDownBy - a.scaleResolutionDownBy);
    encodings.splice(Math.min(1, encodings.length - excessCount - 1), excessCount);
    await applyEncodings(sender, encodings);
}
async function applyEncodings(sender, encodings) {
    const parameters = sender.getParameters();
    const isCurrent = parameters.encodings.every(({ active, scaleResolutionDownBy }, index) => active === encodings[index]?.active && scaleResolutionDownBy === encodings[index]?.scaleResolutionDownBy);
    if (isCurrent)
        return;
    parameters.encodings.forEach((encoding, index) => Object.assign(encoding, encodings[index], { rid: encoding.rid }));
    await sender.setParameters(parameters);
}
