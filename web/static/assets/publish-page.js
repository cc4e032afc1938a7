import { runPage, video } from "./page.js";
import { Publisher } from "./publisher.js";
runPage(async (options) => {
    if (!isSecureContext)
        throw new Error("Camera access requires HTTPS or localhost.");
    const stream = await navigator.mediaDevices.getUserMedia({ video: { width: 1280, height: 720, frameRate: 30 }, audio: true });
    return new Publisher({
        ...options,
        stream,
        onStateChange(state, error) {
            if (state === "connecting" && !error)
                video.srcObject = stream;
            if (state === "stopped")
                for (const track of stream.getTracks())
                    track.stop();
            options.onStateChange?.(state, error);
        },
    });
}, false);
