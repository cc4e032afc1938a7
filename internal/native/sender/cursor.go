package sender

import (
	"time"

	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// selection is a frame to send, with its relation to the frame before it. frame is nil if none is due.
type selection struct {
	frame *media.Frame
	// timestamp is a splice's tag of its predecessor, or a bundle's path status.
	timestamp   uint32
	payloadType uint8
}

// schedule decides which frames a peer gets, and when.
type schedule interface {
	// advanceTime runs before the take methods in each Poll. It returns true if the peer's playback
	// starts over.
	advanceTime(now time.Duration, path *congestion.Estimator, maxBitrate int) (restarted bool)
	// takeVideo is called only when all earlier video has been sent.
	takeVideo(now time.Duration) selection
	// takeAudio also returns heartbeats.
	takeAudio() selection
	// canBundle reports whether the link is fast enough for audio to share the video's packets.
	canBundle() bool
	// peekVideo returns the size of the video frame that follows the latest, and how far it trails the cache, or zeros.
	peekVideo() (size int, backlog time.Duration)
	// isLive reports whether the peer is playing, and all cached frames have been taken.
	isLive() bool
	// takeLiveEdge returns the capture time for a chunk.TypeLiveEdge packet, if one is due.
	takeLiveEdge() (captureTime time.Duration, ok bool)
	// abandonVideo reports whether a newer keyframe replaces frame, which has lost packets, and if so continues from
	// that keyframe. hasTimedOut is true once the time for repairs has passed.
	abandonVideo(frame *media.Frame, hasTimedOut bool) bool
	// confirmVideo reports the peer's newest decodable video frame.
	confirmVideo(id chunk.FrameID)
	// finishPoll runs after the take methods. It returns when a cached frame becomes due, or never.
	finishPoll() time.Duration
}

// cursor is a peer's position in a track.
type cursor struct {
	// next is the position after the last selected frame, or 0 before the first.
	next  media.Position
	track media.Track
	// broken is true if the peer will not get some frame before next.
	broken bool
}

// getNextFrame returns the frame that continues the sequence, or nil.
func (c *cursor) getNextFrame(stream *media.Stream) *media.Frame {
	if c.next == 0 || c.broken {
		return nil
	}
	return stream.GetFrame(c.track, c.next)
}

// getNewKeyframe returns the track's latest keyframe if the cursor has not passed it.
func (c *cursor) getNewKeyframe(stream *media.Stream) *media.Frame {
	if keyframe := stream.GetLatestKeyframe(c.track); keyframe != nil && keyframe.Position >= c.next {
		return keyframe
	}
	return nil
}

// selectFrame moves the cursor past frame.
func (c *cursor) selectFrame(frame *media.Frame) selection {
	result := selection{frame: frame, payloadType: chunk.TypeChunk}
	if c.next == 0 || c.broken {
		result.payloadType = chunk.TypeStartChunk
	} else if frame.Track != c.track || frame.Position != c.next {
		result.payloadType = chunk.TypeSpliceChunk
		result.timestamp = chunk.FrameID{Track: c.track, Position: c.next - 1}.GetTag()
	}
	*c = cursor{track: frame.Track, next: frame.Position + 1}
	return result
}

// abandonFrame implements schedule.abandonVideo.
func (c *cursor) abandonFrame(stream *media.Stream, frame *media.Frame) bool {
	if frame.Track != c.track {
		return true
	}
	keyframe := stream.GetLatestKeyframe(c.track)
	if keyframe != nil && keyframe.Position <= frame.Position {
		return false
	}
	c.broken = c.broken || keyframe == nil || keyframe.Position >= c.next
	return true
}

// findEarliestKeyframe walks back from keyframe, without crossing a gap in the cache or the cursor, and
// returns the earliest keyframe that was captured at or after captureTime.
func (c *cursor) findEarliestKeyframe(stream *media.Stream, keyframe *media.Frame, captureTime time.Duration) *media.Frame {
	for position := keyframe.Position; position > c.next; position-- {
		frame := stream.GetFrame(c.track, position-1)
		if frame == nil || frame.CaptureOffset() < captureTime {
			break
		}
		if frame.Keyframe {
			keyframe = frame
		}
	}
	return keyframe
}
