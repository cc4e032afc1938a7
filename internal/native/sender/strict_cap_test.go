package sender

import "testing"

func TestStrictCapWithholdsVideoUntilARenditionFits(t *testing.T) {
	peer := newSimulcastPeer(t)
	peer.feedbackBitrate = -1
	peer.playFrames(5)
	if sendCount := peer.playFrames(125); sendCount > 0 {
		t.Fatalf("%d sends of video under a strict cap of 1 bit/s, expected 0", sendCount)
	}
	peer.requireVideo(0, false)
	peer.feedbackBitrate = -2 * peer.sender.config.Stream.GetBitrate(lowTrack)
	if peer.playFrames(20) == 0 { // The next keyframe is 40 frames away.
		t.Fatal("no video follows a higher cap, expected the cached keyframe")
	}
	peer.requireVideo(lowTrack, false)
}
