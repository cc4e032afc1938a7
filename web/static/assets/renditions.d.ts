/** The publisher's default simulcast layers. */
/** Returns three encodings. The last active one has the track's size, and each before it half the width. */
export declare function selectEncodings(track: MediaStreamTrack): RTCRtpEncodingParameters[];
/** Applies `selectEncodings` again if the track's size calls for other layers. */
export declare function updateEncodings(sender: RTCRtpSender): Promise<void>;
/** Returns the encodings for one sender, or for two if Chromium would drop the last of `requested`. */
export declare function splitEncodings(requested: RTCRtpEncodingParameters[]): RTCRtpEncodingParameters[][];
