package sender

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/shows"
)

func TestBundlesNeedAViewerThatAcceptsThemAndPausesNeedItsBuffer(t *testing.T) {
	const frameCount = 120
	for name, test := range map[string]struct {
		acceptsBundles, expectsBundles bool
		presentationMillis             int
		bufferDelay, expectedPause     time.Duration
	}{
		"an earlier SDK":  {false, false, 0, time.Second, 0},
		"an auction":      {true, false, 400, time.Second, 0},
		"a small buffer":  {true, true, 0, 200 * time.Millisecond, 0},
		"a usual buffer":  {true, true, 0, 700 * time.Millisecond, shortPause},
		"a longer buffer": {true, true, 0, 835 * time.Millisecond, maxPause},
	} {
		stream := newTestStream(1)
		stream.SetSettings(shows.Settings{PresentationDelayMillis: test.presentationMillis})
		continuation := chunk.Continuation{AcceptsBundles: test.acceptsBundles}
		peer := newTestPeer(Config{Stream: stream, RTT: 20 * time.Millisecond, Continuation: continuation.Append(nil)})
		for index := range frameCount {
			stream.Append(newVideoFrame(1 + index))
			peer.pollFor(t, testFrameInterval)
			ages := make([]byte, 2*min(peer.sender.inFlightCount, chunk.MaxReportedAges))
			peer.sendFeedback(chunk.Feedback{
				Bitmap: allReceived, Ages: ages, BufferDelay: test.bufferDelay, ReportTime: uint32(peer.sender.lastTime / chunk.FeedbackTick),
			})
		}
		if state := &peer.sender.bundles; state.nextNumber > 0 != test.expectsBundles || state.pause != test.expectedPause {
			t.Errorf("%s: %d bundles with a pause of %v, expected %+v", name, state.nextNumber, state.pause, test)
		}
	}
}

func TestBundleWithParityFitsOneSend(t *testing.T) {
	continuation := chunk.Continuation{AcceptsBundles: true}
	continuation.Next[media.FirstVideoTrack] = newVideoFrame(2).Position
	peer := newTestPeer(Config{Stream: newTestStream(3), RTT: 120 * time.Millisecond, Continuation: continuation.Append(nil)})
	var sizes []int
	peer.onWrite = func(size int) {
		if size > chunk.PacketOverhead {
			sizes = append(sizes, size)
		}
	}
	peer.pollFor(t, 0)
	if peer.sender.bundles.nextNumber != 1 || peer.sender.statistics.ParityPacketCount == 0 {
		t.Fatalf("%d bundles with %+v, expected 1 with parity", peer.sender.bundles.nextNumber, peer.sender.statistics)
	}
	if slices.IndexFunc(sizes, func(size int) bool { return size < sizes[0] }) != len(sizes)-1 {
		t.Errorf("datagram sizes = %v, expected only the last to be short", sizes)
	}
}
