// Runs in the player page. It drives the player module and records when frames reach the screen.
(async () => {
  const { Player } = await import("/assets/player.js");
  const { sleep } = await import("/assets/connection.js");

  // Records when each phase of a connection ends.
  window.RTCPeerConnection = class extends RTCPeerConnection {
    phaseTimes = {};

    constructor(configuration) {
      super(configuration);
      const recordPhase = (name, event, isDone) =>
        this.addEventListener(event, () => isDone() && (this.phaseTimes[name] ??= performance.now()));
      recordPhase("sdp", "icegatheringstatechange", () => true);
      recordPhase("ice", "iceconnectionstatechange", () => this.iceConnectionState === "connected");
      recordPhase("dtls", "connectionstatechange", () => this.connectionState === "connected");
    }
  };

  window.probe = {
    sleep,

    createPlayer(options) {
      this.player?.stop();
      const video = Object.assign(document.createElement("video"), { autoplay: true, muted: true });
      document.querySelector("video").replaceWith(video);
      const frameTimes = [];
      const states = [];
      const recordFrame = () => {
        frameTimes.push(performance.now());
        video.requestVideoFrameCallback(recordFrame);
      };
      video.requestVideoFrameCallback(recordFrame);
      const onStateChange = (state, error) => states.push(error ? `${state}: ${error.message}` : state);
      const player = new Player({ gateway: location.origin, video, onStateChange, followsSize: false, ...options });
      Object.assign(this, { video, frameTimes, states, player });
    },

    async waitUntil(isDone, timeoutMs = 30000) {
      for (const deadline = performance.now() + timeoutMs; !isDone(); await sleep(10)) {
        if (performance.now() > deadline) throw new Error(`timeout: ${isDone}; states: ${this.states.join(", ")}`);
      }
    },

    async measureFirstFrame() {
      this.startTime = performance.now();
      this.player.start();
      await this.waitUntil(() => this.frameTimes.length > 0);
      return this.frameTimes[0] - this.startTime;
    },

    // Waits for steady playback. The caller then injects a fault.
    async markFault(needsPreparation) {
      await this.waitUntil(() => this.frameTimes.length > 90 && (this.player.isPrepared || !needsPreparation));
      this.faultIndex = this.frameTimes.length - 1;
      this.faultPeer = this.player.peerConnection;
      this.startTime = performance.now();
    },

    waitForNewSession() {
      return this.waitUntil(() => (this.player.peerConnection ?? this.faultPeer) !== this.faultPeer);
    },

    // Returns how the current session began, and the ends of its phases in milliseconds since the tap or the fault.
    describePhases() {
      const peer = this.player.peerConnection;
      const formatPhase = ([name, time]) => `${name} ${Math.round(time - this.startTime)}`;
      const phases = Object.entries(peer?.phaseTimes ?? {}).map(formatPhase);
      return [peer?.remoteDescription.type === "offer" ? "pass" : "POST", ...phases].join(" ");
    },

    // Returns the longest time without a new frame since markFault, once 60 more frames have played.
    async measureFreeze() {
      const endIndex = this.frameTimes.length + 60;
      await this.waitUntil(() => this.frameTimes.length > endIndex);
      const times = this.frameTimes.slice(this.faultIndex);
      return Math.max(...times.slice(1).map((time, index) => time - times[index]));
    },
  };
})();
