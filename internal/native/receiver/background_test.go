package receiver

import (
	"reflect"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

func TestBackgroundReceiverReportsTheSamePacketsFromHeaders(t *testing.T) {
	full, background := newTestPeer(Config{}), newTestPeer(Config{})
	// The feedback depends on the buffer level, which must have settled.
	for position := media.Position(60); position < 600; position++ {
		for _, peer := range []*testPeer{full, background} {
			peer.sendFrames(position)
			peer.pollFor(33 * time.Millisecond)
		}
	}
	background.receiver.EnterBackground(background.now)
	background.rendered = nil
	for position := media.Position(600); position < 700; position++ {
		if position%20 == 0 {
			full.sequenceNumber++
			background.sequenceNumber++
		}
		full.sendFrames(position)
		background.sendPackets(chunk.TypeChunk, nil, nil, nil)
		var reports [2]chunk.Feedback
		for index, peer := range []*testPeer{full, background} {
			peer.pollFor(33 * time.Millisecond)
			reports[index], _ = chunk.ParseFeedback(peer.report) // An error leaves SequenceNumber 0.
			reports[index].LastVideo = chunk.FrameID{}
			reports[index].BufferDelay = reports[index].BufferDelay.Round(100 * time.Millisecond) // Only playback drifts.
		}
		if !reflect.DeepEqual(reports[0], reports[1]) || reports[1].SequenceNumber == 0 {
			t.Fatalf("position %d: report = %+v, expected %+v", position, reports[1], reports[0])
		}
	}
	background.checkRendered(t)
	if actual, expected := background.receiver.FrameTime(), full.receiver.FrameTime(); !actual.Equal(expected) {
		t.Errorf("FrameTime = %v, expected %v", actual, expected)
	}
}
