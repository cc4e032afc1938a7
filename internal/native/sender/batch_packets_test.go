package sender

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

var testHint = chunk.OverloadHint{SilenceTimeout: chunk.MinHintedSilenceTimeout, Lifetime: 3 * time.Second}

// newBatchedPeer returns a peer who gets large batches of the low rendition.
func newBatchedPeer(t *testing.T) *simulcastPeer {
	peer := newSimulcastPeer(t)
	peer.sender.SetServiceLimits(congestion.ServiceLimits{UsesLargeBatches: true, MaxBitrate: 1})
	peer.playFrames(60)
	peer.sender.AnnounceOverload(peer.now, peer, testHint)
	return peer
}

// playBatches plays frameCount frames with audio, and returns the datagram sizes of each frame interval that has any.
func (p *simulcastPeer) playBatches(frameCount int) (batches [][]int) {
	for range frameCount {
		var sizes []int
		p.onWrite = func(size int) { sizes = append(sizes, size) }
		audio := newVideoFrame(p.frameCount)
		audio.Track, audio.Keyframe, audio.Data = media.AudioTrack, true, frameData[:260]
		p.sender.config.Stream.Append(audio)
		p.sender.AnnounceOverload(p.now, p, testHint)
		if p.playFrames(1); sizes != nil {
			batches = append(batches, sizes)
		}
	}
	return batches
}

func TestLargeBatchAndItsHintFitOneSend(t *testing.T) {
	batches := newBatchedPeer(t).playBatches(140)
	if len(batches) != 20 {
		t.Errorf("140 frames took %d batches, expected 20", len(batches))
	}
	for _, sizes := range batches {
		if last := len(sizes) - 1; sizes[last] != chunk.PacketOverhead || slices.Min(sizes[:last]) != slices.Max(sizes) {
			t.Fatalf("sizes = %v, expected equal ones and then a hint", sizes)
		}
	}
}

func TestLargeBatchFitsThroughABlackHole(t *testing.T) {
	peer := newBatchedPeer(t)
	peer.playBatches(14)
	peer.sender.mtu = mtuDetector{lostCount: blackHoleLossCount}
	if batches := peer.playBatches(7); len(batches) != 1 || slices.Max(batches[0]) > udpio.SafeDatagramSize {
		t.Errorf("batches = %v, expected one without a size over %d", batches, udpio.SafeDatagramSize)
	}
}

func TestLongerTimeoutCostsOneSendAndOnlyIfTheBatchIsLate(t *testing.T) {
	peer := newBatchedPeer(t)
	peer.playBatches(1)
	hint, firstIndex := testHint, peer.index
	for _, expectedCount := range []int{0, 0, hintCopyCount, hintCopyCount, hintCopyCount} {
		peer.now = peer.now.Add(100 * time.Millisecond)
		hint.SilenceTimeout += 50 * time.Millisecond
		if peer.sender.AnnounceOverload(peer.now, peer, hint); int(peer.index-firstIndex) != expectedCount {
			t.Fatalf("hint = %+v: %d packets so far, expected %d", hint, peer.index-firstIndex, expectedCount)
		}
	}
}

func TestSuspensionDiscardsQueuedVideo(t *testing.T) {
	peer := newSimulcastPeer(t)
	peer.playFrames(50)
	peer.sender.config.Stream.Append(newVideoFrame(peer.frameCount))
	peer.now = peer.now.Add(2 * testFrameInterval)
	peer.pollFor(t, 0)
	if due, _ := peer.sender.queues[kindVideo].findDue(); due == nil {
		t.Fatal("the pacer did not hold a part of the keyframe")
	}
	peer.sender.SetServiceLimits(congestion.ServiceLimits{SuspensionBitrate: 1})
	if sendCount := peer.playFrames(5); sendCount > 0 {
		t.Errorf("%d sends of suspended video, expected 0", sendCount)
	}
}

func TestHintsPreventTheLongestTimeoutWithoutAPoll(t *testing.T) {
	peer := newBatchedPeer(t)
	peer.playBatches(7)
	hint := chunk.OverloadHint{SilenceTimeout: chunk.MaxHintedSilenceTimeout, Lifetime: 3 * time.Second}
	packetTime := peer.now
	peer.onWrite = func(int) { packetTime = peer.now }
	for range 30 {
		peer.now = peer.now.Add(100 * time.Millisecond)
		peer.sender.feedbackTime = peer.sender.getOffset(peer.now)
		if silence := peer.now.Sub(packetTime); silence > hint.SilenceTimeout-hintMargin {
			t.Fatalf("silence = %v, expected hintMargin less than %v", silence, hint.SilenceTimeout)
		}
		peer.sender.AnnounceOverload(peer.now, peer, hint)
	}
}
