/** The publisher's simulcast layers, and their keyframes. */
const RIDS = ["q", "h", "f"];
/** Chromium encodes layer i only for a track with this many pixels, and drops the last layers otherwise. */
const MIN_PIXEL_COUNTS = [0, 480 * 270, 960 * 540];
/** A layer of 720p or more gets MAX_BITRATE. Half the width gets 35% of that, and a quarter 12%. */
const FULL_PIXEL_COUNT = 1280 * 720;
const MAX_BITRATE = 2000000;
const BITRATE_EXPONENT = 0.75;
/** The RID of an inactive encoding that the gateway never sees. A sender with a single encoding would omit its RID. */
export const PADDING_RID = "liverelaypadding";
function countPixels(track) {
    const { width = 0, height = 0 } = track.getSettings();
    return width * height || FULL_PIXEL_COUNT;
}
function countLayers(track) {
    return MIN_PIXEL_COUNTS.filter((minimum) => countPixels(track) >= minimum).length;
}
/** Returns three encodings. The last active one has the track's size, and each before it half the width. */
export function selectEncodings(track) {
    const pixelCount = countPixels(track);
    const layerCount = countLayers(track);
    return RIDS.map((rid, index) => {
        const scaleResolutionDownBy = 2 ** Math.max(0, layerCount - 1 - index);
        const share = Math.min(1, pixelCount / FULL_PIXEL_COUNT) / scaleResolutionDownBy ** 2;
        const maxBitrate = Math.round(MAX_BITRATE * share ** BITRATE_EXPONENT);
        return { rid, active: index < layerCount, scaleResolutionDownBy, maxBitrate };
    });
}
/** Applies `selectEncodings` again if the track's size calls for other layers. */
function followTrackSize(track, current) {
    const encodings = selectEncodings(track);
    const isCurrent = current.every(({ active, scaleResolutionDownBy }, index) => { var _a, _b; return active === ((_a = encodings[index]) === null || _a === void 0 ? void 0 : _a.active) && scaleResolutionDownBy === ((_b = encodings[index]) === null || _b === void 0 ? void 0 : _b.scaleResolutionDownBy); });
    if (!isCurrent)
        current.forEach((encoding, index) => Object.assign(encoding, encodings[index], { rid: encoding.rid }));
}
/**
 * Requests a keyframe of each rendition if `startsGop`, and otherwise of the smallest of several, at which viewers start.
 * A browser without `encodingOptions` sends keyframes only when the origin asks for them.
 */
export async function updateEncoders(senders, { followsTrackSize, startsGop }) {
    var _a;
    const track = (_a = senders[0]) === null || _a === void 0 ? void 0 : _a.track;
    if (!track)
        return;
    const allParameters = senders.map((sender) => sender.getParameters());
    if (followsTrackSize)
        followTrackSize(track, allParameters[0].encodings);
    const [smallest, ...larger] = allParameters
        .flatMap(({ encodings }) => encodings.filter(({ active }) => active))
        .sort((a, b) => { var _a, _b, _c, _d; return ((_a = b.scaleResolutionDownBy) !== null && _a !== void 0 ? _a : 1) - ((_b = a.scaleResolutionDownBy) !== null && _b !== void 0 ? _b : 1) || ((_c = a.maxBitrate) !== null && _c !== void 0 ? _c : 0) - ((_d = b.maxBitrate) !== null && _d !== void 0 ? _d : 0); });
    const needsKeyframe = (encoding) => startsGop || (encoding === smallest && larger.length > 0);
    await Promise.all(allParameters.map((parameters, index) => {
        const encodingOptions = parameters.encodings.map((encoding) => ({ keyFrame: encoding.active && needsKeyframe(encoding) }));
        return senders[index].setParameters(parameters, { encodingOptions });
    }));
}
/** Returns the encodings of each sender, for as few senders of `track` as Chromium needs to encode all of `requested`. */
export function splitEncodings(track, requested) {
    const layerCount = countLayers(track);
    if (requested.length <= layerCount)
        return [requested];
    // Without any scale, each encoding has half the width of the next (WebRTC 1.0, addTransceiver).
    const hasScale = requested.some(({ scaleResolutionDownBy }) => scaleResolutionDownBy);
    const encodings = requested.map((encoding, index) => {
        var _a;
        return ({
            ...encoding,
            rid: encoding.rid || `liverelay${index}`, // Chromium would number each sender's encodings from 0.
            scaleResolutionDownBy: (_a = encoding.scaleResolutionDownBy) !== null && _a !== void 0 ? _a : (hasScale ? 1 : 2 ** (requested.length - 1 - index)),
        });
    });
    const groups = [];
    while (encodings.length > 0)
        groups.push(encodings.splice(0, Math.min(layerCount, 2)));
    return groups.map((group) => (group.length > 1 ? group : [...group, { rid: PADDING_RID, active: false }]));
}
