// A stock WHEP viewer and WHIP host for the media tests. It uses none of liverelay's player code.
globalThis.mediaProbe = (() => {
  const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));
  let connection, video;

  async function createOffer() {
    await connection.setLocalDescription();
    return connection.localDescription.sdp;
  }

  return {
    createViewerOffer() {
      connection?.close();
      connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
      video = Object.assign(document.createElement("video"), { autoplay: true });
      document.body.replaceChildren(video);
      connection.addTransceiver("audio", { direction: "recvonly" });
      connection.addTransceiver("video", { direction: "recvonly" });
      connection.ontrack = (event) => (video.srcObject = event.streams[0]);
      // A page that captures a device may play sound without a user gesture.
      return navigator.mediaDevices.getUserMedia({ audio: { echoCancellation: false } }).then(createOffer);
    },

    async createHostOffer(layerCount) {
      connection = new RTCPeerConnection({ bundlePolicy: "max-bundle" });
      const stream = await navigator.mediaDevices.getUserMedia({ audio: true, video: { width: 1280, height: 720 } });
      const sendEncodings = Array.from({ length: layerCount }, (_, index) => ({
        rid: `r${index}`,
        scaleResolutionDownBy: 2 ** (layerCount - 1 - index),
      }));
      connection.addTransceiver(stream.getAudioTracks()[0], { direction: "sendonly", streams: [stream] });
      connection.addTransceiver(stream.getVideoTracks()[0], { direction: "sendonly", streams: [stream], sendEncodings });
      return createOffer();
    },

    async applyAnswer(sdp) {
      await connection.setRemoteDescription({ type: "answer", sdp });
      return true;
    },

    // getStatistics returns the RTCStats objects by "type", "type kind" or "type kind rid".
    async getStatistics() {
      const reports = [...(await connection.getStats()).values()].filter((report) => report.nominated !== false);
      return Object.fromEntries(reports.map((report) => [[report.type, report.kind, report.rid].filter(Boolean).join(" "), report]));
    },

    // measureSync returns, for each white flash, its delay in milliseconds after the nearest beep.
    async measureSync(duration, maxDelay = 500) {
      const audioContext = new AudioContext();
      const analyser = new AnalyserNode(audioContext, { fftSize: 256 });
      audioContext.createMediaStreamSource(video.srcObject).connect(analyser);
      const samples = new Float32Array(analyser.fftSize);
      const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
      const flashTimes = [], beepTimes = [];
      let wasWhite = true, wasLoud = true;
      for (const endTime = performance.now() + duration; performance.now() < endTime; await sleep(4)) {
        analyser.getFloatTimeDomainData(samples);
        canvas.drawImage(video, 0, 0, 1, 1);
        const isLoud = Math.max(...samples) > 0.05, isWhite = canvas.getImageData(0, 0, 1, 1).data[0] > 128;
        if (isLoud && !wasLoud) beepTimes.push(performance.now());
        if (isWhite && !wasWhite) flashTimes.push(performance.now());
        [wasLoud, wasWhite] = [isLoud, isWhite];
      }
      return flashTimes.flatMap((flashTime) => beepTimes.map((beepTime) => flashTime - beepTime).filter((delay) => Math.abs(delay) < maxDelay));
    },
  };
})();
