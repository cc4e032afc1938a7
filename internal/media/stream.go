package media

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/shows"
)

// Stream is one relay's cache of a show. Readers take no lock.
type Stream struct {
	tracks     [TrackCount]atomic.Pointer[trackCache]
	generation atomic.Uint64
	settings   atomic.Pointer[shows.Settings]

	keyframeRequests [TrackCount]atomic.Bool

	// mutex serializes writers and guards the fields below.
	mutex       sync.Mutex
	subscribers []*func()
	// minGeneration is one above the latest generation that has ended.
	minGeneration   Generation
	highestPosition Position
}

// NewStream returns an empty cache.
func NewStream() *Stream { return &Stream{} }

// Append adds frame and notifies the subscribers. It returns false, and changes nothing, if the frame
// is from an older or ended generation, is not beyond its track's latest position, or follows a gap without
// being a keyframe. The first frame of a newer generation empties all tracks.
func (s *Stream) Append(frame *Frame) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if frame.Track >= TrackCount || frame.Generation < max(s.GetGeneration(), s.minGeneration) {
		return false
	}
	if frame.Generation > s.GetGeneration() {
		if !frame.Keyframe {
			return false
		}
		s.removeTracks()
		s.generation.Store(uint64(frame.Generation))
	}
	cache := s.tracks[frame.Track].Load()
	if cache == nil {
		if !frame.Keyframe {
			return false
		}
		cache = &trackCache{}
	} else if end := Position(cache.endPosition.Load()); frame.Position < end || frame.Position > end && !frame.Keyframe {
		return false
	}
	cache.appendFrame(frame, s.findRetainedOffset(frame.Track))
	s.highestPosition = max(s.highestPosition, frame.Position)
	if s.tracks[frame.Track].Load() == nil {
		s.tracks[frame.Track].Store(cache)
	}
	for _, notify := range s.subscribers {
		(*notify)()
	}
	return true
}

// findRetainedOffset returns the capture offset from which track has to be cached for the sake of other tracks. A viewer
// who starts at any cached keyframe needs the audio from there on. It requires mutex.
func (s *Stream) findRetainedOffset(track Track) time.Duration {
	retainedOffset := time.Duration(math.MaxInt64)
	for videoTrack := FirstVideoTrack; videoTrack <= LastVideoTrack && track == AudioTrack; videoTrack++ {
		if cache := s.tracks[videoTrack].Load(); cache != nil {
			retainedOffset = min(retainedOffset, cache.oldestOffset)
		}
	}
	return retainedOffset
}

// removeTracks requires mutex.
func (s *Stream) removeTracks() {
	for track := range s.tracks {
		s.tracks[track].Store(nil)
	}
}

// Clear removes all frames. The same generation may continue from its next keyframe.
func (s *Stream) Clear() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeTracks()
}

// EndGeneration removes the frames of generation and all earlier ones, and makes Append refuse them.
func (s *Stream) EndGeneration(generation Generation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.minGeneration = max(s.minGeneration, generation+1)
	if s.GetGeneration() <= generation {
		s.removeTracks()
	}
}

// HighestPosition returns the highest position that was ever appended.
func (s *Stream) HighestPosition() Position {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.highestPosition
}

// ListStartFrames returns what a new viewer needs, track by track: each rendition that has not stopped from its latest
// keyframe, and the audio for those.
func (s *Stream) ListStartFrames() (frames []*Frame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for track := FirstVideoTrack; track <= LastVideoTrack; track++ {
		if keyframe := s.GetLatestKeyframe(track); keyframe != nil && !s.HasRenditionStopped(track) {
			frames = s.getTrack(track).appendFrames(frames, func(cached *frameSummary) bool { return cached.position >= keyframe.Position })
		}
	}
	latestAudio := s.GetLatest(AudioTrack)
	if latestAudio == nil {
		return frames
	}
	startOffset := time.Duration(s.findAudioStartTime(latestAudio)) * time.Microsecond
	return s.getTrack(AudioTrack).appendFrames(frames, func(cached *frameSummary) bool { return cached.captureOffset >= startOffset })
}

// ListFrames returns all cached audio and video frames, track by track.
func (s *Stream) ListFrames() (frames []*Frame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for track := AudioTrack; track <= LastVideoTrack; track++ {
		frames = s.getTrack(track).appendFrames(frames, func(*frameSummary) bool { return true })
	}
	return frames
}

// GetGeneration returns the generation of the cached frames, or 0 before the first frame.
func (s *Stream) GetGeneration() Generation { return Generation(s.generation.Load()) }

// GetSettings returns the show's settings, which can change at any time.
func (s *Stream) GetSettings() shows.Settings {
	if settings := s.settings.Load(); settings != nil {
		return *settings
	}
	return shows.Settings{}
}

// SetSettings replaces the result of GetSettings.
func (s *Stream) SetSettings(settings shows.Settings) { s.settings.Store(&settings) }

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
	return s.getTrack(track).getFrame(position)
}

// GetLatest returns the track's newest frame, or nil.
func (s *Stream) GetLatest(track Track) *Frame { return s.getTrack(track).latest.Load() }

// GetLatestKeyframe returns the track's newest keyframe, or nil if it is not cached. All later frames
// are cached too.
func (s *Stream) GetLatestKeyframe(track Track) *Frame { return s.getTrack(track).keyframe.Load() }

// GetBitrate returns the track's recent mean in bits per second, or 0 while it is unknown.
func (s *Stream) GetBitrate(track Track) int { return int(s.getTrack(track).bitrate.Load()) }

// GetKeyframeInterval returns the time between the track's two latest keyframes, or 0 before the second.
func (s *Stream) GetKeyframeInterval(track Track) time.Duration {
	return time.Duration(s.getTrack(track).keyframeInterval.Load())
}

// WithdrawRendition announces that track is ending, so that its viewers change to another rendition before their
// buffers drain. The track's next keyframe undoes it.
func (s *Stream) WithdrawRendition(track Track) {
	if cache := s.tracks[track].Load(); cache != nil {
		cache.isWithdrawn.Store(true)
	}
}

// IsWithdrawn reports whether WithdrawRendition was called since the track's latest keyframe.
func (s *Stream) IsWithdrawn(track Track) bool { return s.getTrack(track).isWithdrawn.Load() }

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

// HasKeyframeRequest reports whether a request is pending.
func (s *Stream) HasKeyframeRequest(track Track) bool {
	return track.IsVideo() && s.keyframeRequests[track].Load()
}

// TakeKeyframeRequest reports and clears a pending request.
func (s *Stream) TakeKeyframeRequest(track Track) bool {
	return track.IsVideo() && s.keyframeRequests[track].CompareAndSwap(true, false)
}
