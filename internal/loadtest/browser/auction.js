// Runs in each page of an auction measurement, as its publisher or as a viewer.
window.auction = {
  // Each element is a frame's barcode, and the Unix time in milliseconds at which the camera delivered it.
  captures: [],

  // The emulated link to the origin starts at originPort.
  async startPublisher(options, width, height, bitCount, originPort) {
    const { Publisher } = await import("/assets/publisher.js");
    const { setRemoteDescription } = RTCPeerConnection.prototype;
    RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
      return setRemoteDescription.call(this, { type, sdp: sdp.replace(/\d+ typ host/g, `${originPort} typ host`) });
    };
    const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width, height } });
    this.publisher = new Publisher({ gateway: location.origin, stream, ...options });
    this.publisher.start();
    const reader = new MediaStreamTrackProcessor({ track: stream.getVideoTracks()[0].clone() }).readable.getReader();
    const rows = new Uint8Array(3 * width);
    (async () => {
      for (;;) {
        const { value: frame } = await reader.read();
        const time = Date.now();
        await frame.copyTo(rows, { rect: { x: 0, y: 0, width, height: 2 } });
        frame.close();
        let barcode = 0;
        for (let index = 0; index < bitCount; index++) barcode |= (rows[Math.floor(((index + 0.5) * width) / bitCount)] >> 7) << index;
        this.captures.push([barcode, time]);
      }
    })();
  },

  // The video fills the viewport. Its bottom eighth has the latest cue's data as a barcode.
  async startViewer(options, bitCount) {
    const { Player } = await import("/assets/player.js");
    const createElement = (tag, style) => {
      const element = document.body.appendChild(document.createElement(tag));
      element.style.cssText = `position: fixed; border-radius: 0; max-height: none; background: #000; ${style}`;
      return element;
    };
    document.body.replaceChildren();
    const video = Object.assign(createElement("video", "inset: 0; height: 100%; object-fit: fill"), { autoplay: true, muted: true });
    const cells = Array.from({ length: bitCount }, (_, index) =>
      createElement("div", `bottom: 0; height: 12.5%; left: ${(100 * index) / bitCount}%; width: ${100 / bitCount}%`));
    const onCue = ({ data }) => cells.forEach((cell, index) => (cell.style.background = (data >> index) & 1 ? "#fff" : "#000"));
    this.player = new Player({ gateway: location.origin, video, onCue, followsSize: false, ...options });
    await this.player.prepare();
    await new Promise((resolve) => {
      video.requestVideoFrameCallback(resolve);
      this.player.start();
    });
  },

  // Returns the player's own view of its session.
  async describePlayback() {
    const reports = [...(await this.player.peerConnection.getStats()).values()].filter(({ type }) => type === "inbound-rtp");
    const [audio, video] = ["audio", "video"].map((kind) => reports.find((report) => report.kind === kind));
    return {
      ...(await this.player.getStatistics()), delayMs: this.player.delayMs, freezeCount: video.freezeCount,
      audioLeadMs: audio.estimatedPlayoutTimestamp - video.estimatedPlayoutTimestamp,
    };
  },
};
