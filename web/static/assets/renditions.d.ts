/** The publisher's default simulcast layers. */
/** Returns three encodings. The last active one has the track's size, and each before it half the width. */
export declare function selectEncodings(track: MediaStreamTrack): RTCRtpEncodingParameters[];
/** Applies `selectEncodings` again if the size of the sender's track calls for other layers. */
export declare function updateEncodings(sender: RTCRtpSender): Promise<void>;
