/** The publisher's default simulcast layers. */
/** The RID of an inactive encoding that the gateway never sees. A sender with a single encoding would omit its RID. */
export declare const PADDING_RID = "liverelaypadding";
/** Returns three encodings. The last active one has the track's size, and each before it half the width. */
export declare function selectEncodings(track: MediaStreamTrack): RTCRtpEncodingParameters[];
/** Applies `selectEncodings` again if the track's size calls for other layers. */
export declare function updateEncodings(sender: RTCRtpSender): Promise<void>;
/** Returns the encodings of each sender, for as few senders of `track` as Chromium needs to encode all of `requested`. */
export declare function splitEncodings(track: MediaStreamTrack, requested: RTCRtpEncodingParameters[]): RTCRtpEncodingParameters[][];
