package sender

import (
	"bytes"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
)

// A viewer who is ahead of the cache either comes from a relay that had newer frames, or from an earlier host whose
// positions no relay remembers. The first has to wait. The second would wait for minutes, and moves to the next
// media.Era. The timeouts count only the time in which the cache gets frames.
const (
	// contradictionTimeout applies if the cache has later capture times at lower positions, which no single
	// generation has. It covers the arrival of a new host's first frame on this relay.
	contradictionTimeout = 400 * time.Millisecond
	// leadTimeout needs no clock. It exceeds the lag at which a relay changes its parent.
	leadTimeout = 3 * time.Second
	// maxCountedInterval is the most that one new frame counts.
	maxCountedInterval = 200 * time.Millisecond
)

// positionCheck lasts from a viewer's continuation until the cache has reached its positions.
type positionCheck struct {
	encodedContinuation []byte
	// next holds the positions that are still ahead, and otherwise 0.
	next             [media.TrackCount]media.Position
	videoCaptureTime int64

	// latestPositionSum changes with each new frame, which last happened at frameTime.
	latestPositionSum       media.Position
	frameTime, leadDuration time.Duration
}

// adoptEra takes the viewer's era from continuation, and translates continuation to era 0. It drops the positions of
// earlier eras.
func (s *Sender) adoptEra(now time.Duration, continuation *chunk.Continuation, encoded []byte) {
	for _, position := range continuation.Next {
		era, _ := position.SplitEra()
		s.era = max(s.era, era)
	}
	for track, position := range continuation.Next {
		continuation.Next[track] = s.translatePosition(position)
	}
	for index := range continuation.Received {
		continuation.Received[index].Position = s.translatePosition(continuation.Received[index].Position)
	}
	continuation.Received = slices.DeleteFunc(continuation.Received, func(h chunk.ReceivedRange) bool {
		return h.Position == 0
	})
	s.positionCheck = nil
	if continuation.Next != [media.TrackCount]media.Position{} && s.era < media.MaxEra {
		s.positionCheck = &positionCheck{
			encodedContinuation: bytes.Clone(encoded), next: continuation.Next,
			videoCaptureTime: continuation.VideoCaptureTime, frameTime: now,
		}
	}
}

// translatePosition returns the cache's position for one of the viewer, or 0 if that is from another era.
func (s *Sender) translatePosition(position media.Position) media.Position {
	if era, translated := position.SplitEra(); era == s.era {
		return translated
	}
	return 0
}

// checkPositions starts the viewer again in the next era, if the cache will not reach its positions.
func (s *Sender) checkPositions(now time.Duration) {
	check := s.positionCheck
	if check.isFromForgottenHost(now, s.config.Stream) {
		s.era++
		s.startPath(now, check.encodedContinuation, 0)
	} else if check.next == [media.TrackCount]media.Position{} {
		s.positionCheck = nil
	}
}

func (c *positionCheck) isFromForgottenHost(now time.Duration, stream *media.Stream) bool {
	timeout := leadTimeout
	var latestPositionSum media.Position
	for track := media.AudioTrack; track <= media.LastVideoTrack; track++ {
		latest := findComparableFrame(stream, track)
		switch next := c.next[track]; {
		case next == 0:
		case next <= media.Position(stream.GetGeneration()):
			c.next[track] = 0
		case latest == nil:
		case next > latest.Position+1:
			latestPositionSum += latest.Position
			if latest.CaptureTime > c.videoCaptureTime {
				timeout = contradictionTimeout
			}
		case c.hasOtherReference(stream, track):
			return true
		default:
			c.next[track] = 0
		}
	}
	if latestPositionSum == 0 || latestPositionSum == c.latestPositionSum {
		return false
	}
	c.leadDuration += min(now-c.frameTime, maxCountedInterval)
	c.latestPositionSum = latestPositionSum
	c.frameTime = now
	return c.leadDuration >= timeout
}

// findComparableFrame returns the latest frame of track. A new host may lack a rendition, and another stands in.
func findComparableFrame(stream *media.Stream, track media.Track) *media.Frame {
	latest := stream.GetLatest(track)
	for other := media.FirstVideoTrack; other <= media.LastVideoTrack && latest == nil && track.IsVideo(); other++ {
		latest = stream.GetLatest(other)
	}
	return latest
}

// hasOtherReference reports whether the viewer's next frame depends on one that has only the position of its last.
func (c *positionCheck) hasOtherReference(stream *media.Stream, track media.Track) bool {
	previous := stream.GetFrame(track, c.next[track]-1)
	next := stream.GetFrame(track, c.next[track])
	return previous != nil && next != nil && !next.Keyframe &&
		c.videoCaptureTime != 0 && previous.CaptureTime != c.videoCaptureTime
}
