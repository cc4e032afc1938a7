package sender

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

const lowTrack = media.FirstVideoTrack + 1

// simulcastPeer plays a show with a second rendition of a tenth of the bitrate.
type simulcastPeer struct {
	*testPeer
	t          *testing.T
	frameCount int
	// feedbackBitrate is the MaxBitrate of each feedback.
	feedbackBitrate int
}

func newSimulcastPeer(t *testing.T) *simulcastPeer {
	config := Config{Stream: media.NewStream(), RTT: 20 * time.Millisecond}
	peer := &simulcastPeer{testPeer: newTestPeer(config), t: t}
	peer.playFrames(370) // Beyond maxFillDuration, and 10 frames after a keyframe.
	return peer
}

// playFrames returns how many of the frame intervals had video.
func (p *simulcastPeer) playFrames(count int) (sendCount int) {
	for range count {
		low := newVideoFrame(p.frameCount)
		low.Track, low.Data = lowTrack, low.Data[:len(low.Data)/10]
		p.sender.config.Stream.Append(newVideoFrame(p.frameCount))
		p.sender.config.Stream.Append(low)
		p.frameCount++
		previousTime := p.sender.videoTime
		if p.pollFor(p.t, testFrameInterval); p.sender.videoTime != previousTime {
			sendCount++
		}
		p.sendFeedback(chunk.Feedback{Bitmap: allReceived, MaxBitrate: p.feedbackBitrate})
	}
	return sendCount
}

func (p *simulcastPeer) requireVideo(expectedTrack media.Track, expectsSuspension bool) {
	p.t.Helper()
	if load, _ := p.sender.MeasureLoad(p.now); load.Track != expectedTrack || load.IsSuspended != expectsSuspension {
		p.t.Fatalf("frame %d: load = %+v, expected track %d and suspension %v",
			p.frameCount, load, expectedTrack, expectsSuspension)
	}
}

func TestSuspensionBridgesTheTimeToALowerRendition(t *testing.T) {
	peer := newSimulcastPeer(t)
	peer.sender.SetServiceLimits(congestion.ServiceLimits{MaxBitrate: 1, SuspensionBitrate: 500_000})
	if sendCount := peer.playFrames(50); sendCount > 0 {
		t.Fatalf("%d sends of suspended video, expected 0", sendCount)
	}
	peer.requireVideo(media.FirstVideoTrack, true)
	peer.playFrames(2)
	peer.requireVideo(lowTrack, false)
	peer.sender.SetServiceLimits(congestion.ServiceLimits{})
	peer.playFrames(62)
	peer.requireVideo(media.FirstVideoTrack, false)
}

func TestLargeBatchesFollowAHint(t *testing.T) {
	peer := newSimulcastPeer(t)
	peer.sender.SetServiceLimits(congestion.ServiceLimits{UsesLargeBatches: true})
	unhintedCount := peer.playFrames(16)
	hint := chunk.OverloadHint{SilenceTimeout: 350 * time.Millisecond, Lifetime: 3 * time.Second}
	if peer.sender.AnnounceOverload(peer.now, peer, hint); peer.lastHeader.PayloadType != chunk.TypeOverloadHint {
		t.Fatalf("the hint has type %d, expected %d", peer.lastHeader.PayloadType, chunk.TypeOverloadHint)
	}
	if hintedCount := peer.playFrames(16); unhintedCount < 8 || hintedCount > 5 {
		t.Errorf("16 frames took %d sends before the hint and %d after, expected at least 8 and at most 5",
			unhintedCount, hintedCount)
	}
}

func TestLowRenditionGetsExtendedBatchesAndALongerTimeout(t *testing.T) {
	peer := newSimulcastPeer(t)
	peer.sender.SetServiceLimits(congestion.ServiceLimits{UsesLargeBatches: true, MaxBitrate: 1})
	peer.playFrames(60)
	hint := chunk.OverloadHint{SilenceTimeout: 350 * time.Millisecond, Lifetime: 3 * time.Second}
	peer.sender.AnnounceOverload(peer.now, peer, hint)
	timeout := chunk.DecodeOverloadHint(peer.lastHeader.Timestamp).SilenceTimeout
	if sendCount := peer.playFrames(28); sendCount > 5 || timeout != hint.SilenceTimeout+batchExtension {
		t.Errorf("28 frames took %d sends with a timeout of %v, expected at most 5 and 450ms", sendCount, timeout)
	}
}

func TestBacklogOfAFeedIsLateOnlyFromItsArrival(t *testing.T) {
	peer := newSimulcastPeer(t)
	for index := range 30 {
		frame := newVideoFrame(peer.frameCount + index)
		frame.ArrivalTime = peer.now
		peer.sender.config.Stream.Append(frame)
	}
	const expected = 100 * time.Millisecond
	if load, _ := peer.sender.MeasureLoad(peer.now.Add(expected)); load.Lateness != expected {
		t.Errorf("Lateness = %v, expected %v", load.Lateness, expected)
	}
}
