/** The publisher's default simulcast layers. */
/** Returns three encodings. The last active one has the track's size, and each before it half the width. */
export declare function selectEncodings(track: MediaStreamTrack): RTCRtpEncodingParameters[];
/** Applies `selectEncodings` again if the track's size calls for other layers, or the answer has activated one. */
export declare function updateEncodings(sender: RTCRtpSender): Promise<void>;
/** A browser drops the last of too many `requested` encodings. This keeps the smallest and the largest ones instead. */
export declare function fitEncodings(sender: RTCRtpSender, requested: RTCRtpEncodingParameters[]): Promise<void>;
