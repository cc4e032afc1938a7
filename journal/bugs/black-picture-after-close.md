# The browser's picture turned black when a relay closed its session

**Found by** a model that tested the browser clients.

**Symptom.** It was black until the next session's first frame, and so for as long as the host was away. Before a show, the black frame counted as the first frame.

**Cause.** Closing an `RTCPeerConnection` ends its tracks, and Chromium then presents a black frame. The poster was saved after that.

**Fix.** Before the connection closes, the element gets a still picture from a canvas as its source. An element without a source would show no captions.

**Cost.** None.

**A drain without media** also took the player through `recovering`, because only RTP packets carry the request to move, and scripts cannot read RTCP.
While the show is not live, the player now takes the close itself as that request, and reports `recovering` only if its first attempt fails.
Sending silent audio was rejected: released players would report the show as live.

**Tests.** `TestPlayerKeepsPictureAndSoundThroughDrains` and `TestPlayerStaysConnectedInADrainWithoutMedia`.
