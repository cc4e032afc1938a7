// Runs in the page of BenchmarkBrowserGuests. All clients share the page, and so one clock.
const BIT_COUNT = 14, BEEP_INTERVAL_MS = 700;
const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));
const summarize = (values) => [0.5, 0.95].map((share) => Math.round([...values].sort((a, b) => a - b)[Math.floor(share * values.length)])).join("/");
const createVideo = (width) => document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, style: `width: ${width}px` }));
const getInbound = async (peer, kind) => [...(await peer.getStats()).values()].find((report) => report.type === "inbound-rtp" && report.kind === kind);

// Returns a growing list of the times at which a beep has begun in track.
function recordBeeps(track) {
  const times = [], reader = new MediaStreamTrackProcessor({ track: track.clone(), maxBufferSize: 200 }).readable.getReader();
  (async () => {
    for (let chunk, offsetMs = Infinity; (chunk = (await reader.read()).value); chunk.close()) {
      // A busy page reads chunks late, so the least recent lateness relates their timestamps to its clock.
      offsetMs = Math.min(offsetMs + 0.1, performance.now() - chunk.timestamp / 1000);
      const samples = new Float32Array(chunk.numberOfFrames), now = chunk.timestamp / 1000 + offsetMs;
      chunk.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
      if (samples.some((sample) => sample > 0.2) && now - (times.at(-1) ?? 0) > BEEP_INTERVAL_MS / 2) times.push(now);
    }
  })();
  return times;
}

// Each frame has its time as a barcode.
function createCamera() {
  const context = Object.assign(document.createElement("canvas"), { width: 448, height: 252 }).getContext("2d");
  const sound = new AudioContext(), gain = new GainNode(sound, { gain: 0 }), tone = sound.createOscillator();
  const stream = tone.connect(gain).connect(sound.createMediaStreamDestination()).stream;
  tone.start();
  setInterval(() => gain.gain.setValueAtTime(0.6, sound.currentTime).setValueAtTime(0, sound.currentTime + 0.1), BEEP_INTERVAL_MS);
  setInterval(() => {
    const time = Math.round(performance.now());
    for (let index = 0; index < BIT_COUNT; index++) Object.assign(context, { fillStyle: (time >> index) & 1 ? "#fff" : "#000" }).fillRect(32 * index, 0, 32, 252);
  }, 1000 / 30);
  stream.addTrack(context.canvas.captureStream().getTracks()[0]);
  return { stream, beepTimes: recordBeeps(stream.getAudioTracks()[0]) };
}

// Returns a growing list of display times, and of the barcodes' ages at those times.
function recordFrames(video) {
  const frames = [], context = new OffscreenCanvas(BIT_COUNT * 4, 1).getContext("2d", { willReadFrequently: true });
  video.requestVideoFrameCallback(function handleFrame(_now, { expectedDisplayTime: time }) {
    video.requestVideoFrameCallback(handleFrame);
    context.drawImage(video, 0, 0, BIT_COUNT * 4, 1);
    const { data } = context.getImageData(0, 0, BIT_COUNT * 4, 1);
    let barcode = 0;
    for (let index = 0; index < BIT_COUNT; index++) barcode |= (data[16 * index + 8] >> 7) << index;
    frames.push({ time, delayMs: (Math.round(time) - barcode) & (2 ** BIT_COUNT - 1) });
  });
  return frames;
}

// Publishers reach their origin through the emulated link at originPort.
window.measureDelays = async (tokens, originPort, deadlineMs) => {
  const [{ Player }, { Publisher }] = await Promise.all([import("/assets/player.js"), import("/assets/publisher.js")]);
  await navigator.mediaDevices.getUserMedia({ audio: true }); // Allows sound without a user gesture.
  document.body.replaceChildren();
  const { setRemoteDescription } = RTCPeerConnection.prototype, sessions = [];
  RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
    return setRemoteDescription.call(this, { type, sdp: sdp.includes("a=recvonly") ? sdp.replace(/\d+ typ host/g, `${originPort} typ host`) : sdp });
  };
  const { GuestViewer } = await import("/assets/guest-viewer.js"), { start } = GuestViewer.prototype;
  GuestViewer.prototype.start = function () {
    sessions.push(this);
    start.call(this);
  };
  const videos = Array.from({ length: 4 }, () => createVideo(160)), frames = videos.map(recordFrames);
  const cameras = { demo: createCamera(), guest: createCamera() }, gateway = location.origin;
  const [host, guest] = ["demo", "guest"].map((show, index) => {
    const onParticipantsChange = ([other]) => other && publisher.setParticipantVideo(other.show, videos[index]);
    const publisher = new Publisher({ gateway, show, token: tokens[show], stream: cameras[show].stream, onParticipantsChange });
    return publisher;
  });
  const player = new Player({ gateway, show: "demo", token: tokens.viewer, video: videos[2], onGuestsChange: () => player.setGuestVideo("guest", videos[3]) });
  host.start();
  player.start();
  await sleep(6000 + 2 * deadlineMs);
  const joinTime = performance.now();
  guest.start();
  await sleep(5000 + deadlineMs);
  const listeners = [...[host, guest].map((owner) => sessions.findLast((session) => session.owner === owner)), player, sessions.findLast(({ owner }) => owner === player)];
  const beeps = listeners.map(({ peerConnection }) => recordBeeps(peerConnection.getReceivers().find(({ track }) => track.kind === "audio").track));
  const startTime = performance.now() + BEEP_INTERVAL_MS;
  await sleep(15_000);
  const pictures = frames.map((list) => list.filter(({ time }) => time > startTime));
  const sounds = ["guest", "demo", "demo", "guest"].map((show, index) => beeps[index].filter((time) => time > startTime).map((time) => {
    const earliestDelayMs = index < 2 ? 0 : Math.max(deadlineMs - BEEP_INTERVAL_MS / 2, 0);
    return { time, delayMs: time - cameras[show].beepTimes.findLast((beepTime) => beepTime < time - earliestDelayMs) };
  }));
  const describe = (lists) => {
    const offsets = lists[3].map(({ time, delayMs }) => Math.abs(delayMs - (lists[2].findLast((other) => other.time <= time) ?? lists[2][0]).delayMs));
    const [toHost, toGuest, viewerHost, viewerGuest] = lists.map((list) => summarize(list.map(({ delayMs }) => delayMs)));
    return `to the host ${toHost}, to the guest ${toGuest}; viewer: host ${viewerHost}, guest ${viewerGuest}, offset ${summarize(offsets)}`;
  };
  const firstPictures = [0, 1, 3].map((index) => Math.round(frames[index][0].time - joinTime));
  return `median/p95 in ms\npicture: ${describe(pictures)}\nsound: ${describe(sounds)}\nfirst picture at the host, the guest and the viewer: ${firstPictures}`;
};

window.measureSharing = async (token, durationMs) => {
  const { Player } = await import("/assets/player.js");
  document.body.replaceChildren();
  // TCP would bypass the shared queue.
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.addIceCandidate = async () => {};
  RTCPeerConnection.prototype.setRemoteDescription = function ({ type, sdp }) {
    return setRemoteDescription.call(this, { type, sdp: sdp.replace(/a=candidate.*tcptype.*\r\n/g, "") });
  };
  const video = createVideo(1280), guestVideos = [], startTime = performance.now(), log = [];
  const onGuestsChange = (guests) => guests.forEach(({ show }, index) => player.setGuestVideo(show, (guestVideos[index] ??= createVideo(320))));
  const onFirstFrame = (elapsedMs) => log.push(`(first frame after ${Math.round(elapsedMs)} ms)`);
  const onStateChange = (state) => state === "recovering" && log.push("(recovers)");
  const player = new Player({ gateway: location.origin, show: "demo", token, video, onGuestsChange, onFirstFrame, onStateChange });
  player.start();
  for (let counts = []; performance.now() - startTime < durationMs; ) {
    await sleep(2000);
    const previous = counts;
    counts = guestVideos.map((element) => element.getVideoPlaybackQuality().totalVideoFrames);
    const pictureCount = counts.filter((count, index) => count > (previous[index] ?? 0)).length;
    log.push(`${video.videoHeight}p+${pictureCount}@${Math.round((player.connection?.linkEstimate?.bitrate ?? 0) / 1000)}`);
  }
  const [sound, picture] = await Promise.all(["audio", "video"].map((kind) => getInbound(player.peerConnection, kind)));
  const concealedPercent = ((100 * sound.concealedSamples) / sound.totalSamplesReceived).toFixed(1);
  return `host: ${picture.freezeCount} freezes of ${picture.totalFreezesDuration} s, ${concealedPercent}% of the sound concealed, delay ${player.delayMs} ms\n` +
    `every 2 s, the host's height + guests' pictures @ estimate in kbit/s: ${log.join(" ")}`;
};
