/** The publisher's simulcast layers, and their keyframes. */
/** The RID of an inactive encoding that the gateway never sees. A sender with a single encoding would omit its RID. */
export declare const PADDING_RID = "liverelaypadding";
/** Returns three encodings. The last active one has the track's size, and each before it half the width. */
export declare function selectEncodings(track: MediaStreamTrack): RTCRtpEncodingParameters[];
/**
 * Requests a keyframe of each rendition if `startsGop`, and otherwise of the smallest of several, at which viewers start.
 * A browser without `encodingOptions` sends keyframes only when the origin asks for them.
 */
export declare function updateEncoders(senders: RTCRtpSender[], { followsTrackSize, startsGop }: {
    followsTrackSize: boolean;
    startsGop: boolean;
}): Promise<void>;
/** Returns the encodings of each sender, for as few senders of `track` as Chromium needs to encode all of `requested`. */
export declare function splitEncodings(track: MediaStreamTrack, requested: RTCRtpEncodingParameters[]): RTCRtpEncodingParameters[][];
