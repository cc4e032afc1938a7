package media

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Stream is one relay's cache of a show. Readers take no lock.
type Stream struct {
	tracks     [TrackCount]atomic.Pointer[trackCache]
	generation atomic.Uint64

	keyframeRequests [TrackCount]atomic.Bool

	// mutex serializes writers and guards subscribers.
	mutex       sync.Mutex
	subscribers []*func()
}

// NewStream returns an empty cache.
func NewStream() *Stream { return &Stream{} }

// Append adds frame and notifies the subscribers. It returns false, and changes nothing, if the frame
// is from an older generation, is not beyond its track's latest position, or follows a gap without
// being a keyframe. The first frame of a newer generation empties all tracks.
func (s *Stream) Append(frame *Frame) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if frame.Track >= TrackCount || frame.Generation < s.GetGeneration() {
		return false
	}
	if frame.Generation > s.GetGeneration() {
		if !frame.Keyframe {
			return false
		}
		for track := range s.tracks {
			s.tracks[track].Store(nil)
		}
		s.generation.Store(uint64(frame.Generation))
	}
	cache := s.tracks[frame.Track].Load()
	if cache == nil {
		if !frame.Keyframe {
			return false
		}
		cache = &trackCache{}
	} else if latest := cache.latest.Load(); frame.Position <= latest.Position || frame.Position > latest.Position+1 && !frame.Keyframe {
		return false
	}
	cache.appendFrame(frame)
	s.tracks[frame.Track].Store(cache)
	for _, notify := range s.subscribers {
		(*notify)()
	}
	return true
}

// GetGeneration returns the generation of the cached frames, or 0 before the first frame.
func (s *Stream) GetGeneration() Generation { return Generation(s.generation.Load()) }

// emptyTrack stands in for a track without frames. Nothing writes to it.
var emptyTrack trackCache

func (s *Stream) getTrack(track Track) *trackCache {
	if track < TrackCount {
		if cache := s.tracks[track].Load(); cache != nil {
			return cache
		}
	}
	return &emptyTrack
}

// GetFrame returns the frame at position, or nil if it is not cached.
func (s *Stream) GetFrame(track Track, position Position) *Frame {
	if frame := s.getTrack(track).slots[position%maxCachedFrames].Load(); frame != nil && frame.Position == position {
		return frame
	}
	return nil
}

// GetLatest returns the track's newest frame, or nil.
func (s *Stream) GetLatest(track Track) *Frame { return s.getTrack(track).latest.Load() }

// GetLatestKeyframe returns the track's newest keyframe, or nil if it is not cached. All later frames
// are cached too.
func (s *Stream) GetLatestKeyframe(track Track) *Frame { return s.getTrack(track).keyframe.Load() }

// GetBitrate returns the track's recent mean in bits per second, or 0 while it is unknown.
func (s *Stream) GetBitrate(track Track) int { return int(s.getTrack(track).bitrate.Load()) }

// Subscribe calls notify after each new frame, on the writer's goroutine, until cancel is called.
// notify must not block, or call Append, Subscribe or cancel.
func (s *Stream) Subscribe(notify func()) (cancel func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscribers = append(s.subscribers, &notify)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.subscribers = slices.DeleteFunc(s.subscribers, func(other *func()) bool { return other == &notify })
	}
}

// RequestKeyframe asks the stream's writer for a keyframe. Requests coalesce until they are taken.
func (s *Stream) RequestKeyframe(track Track) {
	if track.IsVideo() {
		s.keyframeRequests[track].Store(true)
	}
}

// TakeKeyframeRequest reports and clears a pending request.
func (s *Stream) TakeKeyframeRequest(track Track) bool {
	return track.IsVideo() && s.keyframeRequests[track].CompareAndSwap(true, false)
}
