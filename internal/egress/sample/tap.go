package sample

import (
	"sync"

	"github.com/liverelay/liverelay/internal/media"
)

// maxPendingSize bounds the memory of a Tap whose reader is blocked. It holds 2 minutes at 2 Mbit/s.
const maxPendingSize = 32 << 20

// Source returns the cache of a show, which is fed until release is called.
type Source func(show string) (stream *media.Stream, release func())

// Tap collects each audio and video frame as it enters a stream, so that a slow reader misses none when the cache
// evicts it or a new generation empties the cache.
type Tap struct {
	stream             *media.Stream
	unsubscribe, close func()

	mutex         sync.Mutex
	nextPositions [media.LastVideoTrack + 1]media.Position
	pending       []*media.Frame
	pendingSize   int
}

// OpenTap starts at the cached keyframes of show.
func OpenTap(source Source, show string) *Tap {
	t := &Tap{}
	t.stream, t.close = source(show)
	t.unsubscribe = t.stream.Subscribe(t.collectFrames)
	t.collectFrames()
	return t
}

func (t *Tap) collectFrames() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for track := range t.nextPositions {
		for t.pendingSize < maxPendingSize {
			frame := t.stream.FindFrameForRelay(media.Track(track), t.nextPositions[track])
			if frame == nil {
				break
			}
			t.nextPositions[track] = frame.Position + 1
			t.pending = append(t.pending, frame)
			t.pendingSize += len(frame.Data) + media.FrameOverhead
		}
	}
}

// TakeFrames returns the frames since the previous call. Each track is in order, and continues at a keyframe after a gap.
func (t *Tap) TakeFrames() []*media.Frame {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	frames := t.pending
	t.pending, t.pendingSize = nil, 0
	return frames
}

// Close releases the stream. TakeFrames then returns the remaining frames.
func (t *Tap) Close() {
	t.unsubscribe()
	t.close()
}
