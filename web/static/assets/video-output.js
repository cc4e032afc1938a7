/** Plays a connection's tracks in a video element. */
import { sleep } from "./connection.js";
const TRACK_CHECK_INTERVAL_MS = 250;
/** A show counts as audio-only after this many audio packets, about 1 s, without a video packet. */
const AUDIO_ONLY_PACKET_COUNT = 50;
export async function countMedia(peer) {
    const reports = [...(await peer.getStats()).values()];
    const findReport = (kind) => reports.find((report) => report.type === "inbound-rtp" && report.kind === kind);
    return {
        audioPacketCount: findReport("audio")?.packetsReceived ?? 0,
        videoPacketCount: findReport("video")?.packetsReceived ?? 0,
        decodedFrameCount: findReport("video")?.framesDecoded ?? 0,
    };
}
export class VideoOutput {
    video;
    onPlaybackBlocked;
    #peer;
    constructor(video, onPlaybackBlocked) {
        this.video = video;
        this.onPlaybackBlocked = onPlaybackBlocked;
    }
    /** Replaces the element's source with the tracks of `peer`. */
    attachPeer(peer) {
        this.#peer = peer;
        this.#keepLastFrame();
        const tracks = peer.getReceivers().map((receiver) => receiver.track);
        this.#playTracks(tracks);
        this.#followVideoPresence(peer, tracks).catch(() => { }); // Statistics fail once the connection has closed.
    }
    /** An element plays nothing until its video track has a frame, so a show without video gets no such track. */
    async #followVideoPresence(peer, tracks) {
        let isAudioOnly = false;
        for (;;) {
            await sleep(TRACK_CHECK_INTERVAL_MS);
            const { audioPacketCount, videoPacketCount } = await countMedia(peer);
            if (peer !== this.#peer || peer.signalingState === "closed")
                return;
            if (videoPacketCount > 0)
                break;
            if (!isAudioOnly && audioPacketCount >= AUDIO_ONLY_PACKET_COUNT) {
                isAudioOnly = true;
                this.#playTracks(tracks.filter((track) => track.kind === "audio"));
            }
        }
        if (isAudioOnly)
            this.#playTracks(tracks);
    }
    #playTracks(tracks) {
        this.video.srcObject = new MediaStream(tracks);
        this.video.play().catch((error) => {
            // The other rejections mean that a later source has replaced this one.
            if (error.name === "NotAllowedError")
                this.onPlaybackBlocked?.();
        });
    }
    /** Shows the current frame as the poster until the next source has a frame. */
    #keepLastFrame() {
        const { videoWidth: width, videoHeight: height } = this.video;
        if (width === 0)
            return;
        const canvas = Object.assign(document.createElement("canvas"), { width, height });
        canvas.getContext("2d")?.drawImage(this.video, 0, 0);
        this.video.poster = canvas.toDataURL("image/jpeg");
    }
}
