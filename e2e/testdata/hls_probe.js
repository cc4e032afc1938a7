// Plays the flash clip from a URL, and reports what a viewer sees and hears.
globalThis.playURL = async (url, usesHlsJs, seconds) => {
  const video = Object.assign(document.createElement("video"), { crossOrigin: "anonymous" });
  document.body.replaceChildren(video);
  const report = { errors: [], flashTimes: [], beepTimes: [], delays: [], cueIDs: [], frameCount: 0, playedSeconds: 0, duration: 0 };
  video.onerror = () => report.errors.push(video.error.message);

  // A page that captures a device may play sound without a user gesture.
  await navigator.mediaDevices.getUserMedia({ audio: true });
  const sound = new AudioContext();
  const splitter = sound.createChannelSplitter(2);
  const analyser = new AnalyserNode(sound, { fftSize: 256 });
  sound.createMediaElementSource(video).connect(splitter).connect(analyser, 1).connect(sound.destination);

  let hls;
  if (usesHlsJs) {
    hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, error) => (error.fatal || error.type === "networkError") && report.errors.push(error.details));
    hls.loadSource(url);
    hls.attachMedia(video);
  } else {
    video.src = url;
  }

  const canvas = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  let wasWhite = true, firstTime;
  video.requestVideoFrameCallback(function handleFrame(_, frame) {
    canvas.drawImage(video, 0, 0, 1, 1);
    const isWhite = canvas.getImageData(0, 0, 1, 1).data[0] > 128;
    if (isWhite && !wasWhite) report.flashTimes.push(frame.mediaTime);
    wasWhite = isWhite;
    firstTime ??= frame.mediaTime;
    report.playedSeconds = frame.mediaTime - firstTime;
    report.frameCount++;
    if (hls?.playingDate) report.delays.push((Date.now() - hls.playingDate) / 1000);
    video.requestVideoFrameCallback(handleFrame);
  });
  video.play().catch((error) => report.errors.push(error.message));

  const samples = new Float32Array(analyser.fftSize);
  const deadline = Date.now() + 30_000;
  let wasLoud = true;
  while (report.playedSeconds < seconds && !video.ended && report.errors.length === 0 && Date.now() < deadline) {
    await new Promise((resolve) => setTimeout(resolve, 4));
    analyser.getFloatTimeDomainData(samples);
    const isLoud = samples.some((sample) => sample > 0.12);
    if (isLoud && !wasLoud) report.beepTimes.push(video.currentTime);
    wasLoud = isLoud;
  }
  report.cueIDs = Object.keys(hls?.latestLevelDetails?.dateRanges ?? {});
  report.duration = Number.isFinite(video.duration) ? video.duration : 0;
  hls?.destroy();
  await sound.close();
  return report;
};
