package sender

import (
	"math"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/transport"
)

// firstChunkWriter keeps the position of each track's first chunk in the latest era.
type firstChunkWriter struct {
	positions [media.TrackCount]media.Position
	index     transport.PacketIndex
}

func (*firstChunkWriter) WriteRTCP([]byte)  {}
func (*firstChunkWriter) GetBudget() int    { return math.MaxInt }
func (*firstChunkWriter) IsValidated() bool { return true }

func (w *firstChunkWriter) WriteRTP(_ transport.RTPHeader, payload []byte) transport.PacketIndex {
	var parsed chunk.Chunk
	_, err := parsed.Parse(payload)
	era, _ := parsed.Position.SplitEra()
	previousEra, previous := w.positions[parsed.Track].SplitEra()
	if err == nil && (previous == 0 || era > previousEra) {
		w.positions[parsed.Track] = parsed.Position
	}
	w.index++
	return w.index
}

func TestViewerAheadOfTheCache(t *testing.T) {
	const cachedCount = 30
	inEra := func(era media.Era, index int) media.Position { return newVideoFrame(index).InEra(era).Position }
	captureTime := func(index int) int64 { return newVideoFrame(index).CaptureTime }
	const earlierTime = -5_000_000
	for name, test := range map[string]struct {
		track            media.Track
		next             media.Position
		captureTime      int64
		expectedPosition media.Position
		maxDelay         time.Duration
	}{
		"this relay is 2 s late":           {1, inEra(0, 90), captureTime(89), inEra(0, 90), 2100 * time.Millisecond},
		"forgotten host":                   {1, inEra(0, 2500), earlierTime, inEra(1, 0), 450 * time.Millisecond},
		"forgotten host in era 1":          {1, inEra(1, 2500), earlierTime, inEra(2, 0), 450 * time.Millisecond},
		"forgotten rendition":              {3, inEra(0, 2500), earlierTime, inEra(1, 0), 450 * time.Millisecond},
		"forgotten host with a fast clock": {1, inEra(0, 600_000), 600_000_000, inEra(1, 120), 3100 * time.Millisecond},
		"forgotten host, cached position":  {1, inEra(0, 20), earlierTime, inEra(1, 0), 0},
		"resume within era 1":              {1, inEra(1, 20), captureTime(19), inEra(1, 20), 0},
	} {
		stream := newTestStream(cachedCount)
		continuation := chunk.Continuation{VideoCaptureTime: test.captureTime}
		continuation.Next[test.track] = test.next
		startTime := time.Unix(1, 0)
		sender := NewSender(startTime, Config{Stream: stream, Continuation: continuation.Append(nil)})
		var writer firstChunkWriter
		for index := 0; time.Duration(index)*testFrameInterval <= test.maxDelay; index++ {
			now := startTime.Add(time.Duration(index) * testFrameInterval)
			sender.Poll(now, &writer)
			feedback := chunk.Feedback{SequenceNumber: uint16(writer.index), Bitmap: allReceived}
			sender.HandleRTCP(now, feedback.Append(nil))
			stream.Append(newVideoFrame(cachedCount + index))
		}
		if position := writer.positions[media.FirstVideoTrack]; position != test.expectedPosition {
			t.Errorf("%s: first position within %v = %#x, expected %#x",
				name, test.maxDelay, position, test.expectedPosition)
		}
	}
}
