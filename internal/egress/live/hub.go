package live

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/egress/packager"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
)

const (
	// pollInterval adds at most that much to a segment's delay.
	pollInterval = 50 * time.Millisecond
	// idleTimeout is how long a show is pulled after its last request.
	idleTimeout = 30 * time.Second
	// minSegmentCount is the distance that a player keeps from the playlist's end (RFC 8216, section 6.3.3).
	minSegmentCount = 3
	// startTimeout exceeds the time in which a new channel gets those segments.
	startTimeout = 8 * time.Second
	// maxAbsence is how long the playlists continue without frames. The show has then ended.
	maxAbsence = 60 * time.Second
)

var (
	ErrNotLive = errors.New("the show is not live")
	ErrFull    = errors.New("this server has reached egress.max_live_shows")
	// ErrNoSegment is the error for a segment that has expired or does not exist yet.
	ErrNoSegment = errors.New("the segment is not in the live playlist")
)

// Options configures a Hub.
type Options struct {
	Source sample.Source
	IsLive func(show string) bool
	// FindEndTime returns when an operator has last ended show, or zero.
	FindEndTime  func(show string) time.Time
	MaxShowCount int
}

// Hub pulls each show while it gets requests. It is safe for concurrent use.
type Hub struct {
	lifetime context.Context
	options  Options

	mutex    sync.Mutex
	sessions map[string]*Session
}

// Session is one show's channel.
type Session struct {
	// started is closed once the channel has minSegmentCount segments.
	started         chan struct{}
	previousEndTime time.Time
	// Hub.mutex guards requestTime.
	requestTime time.Time

	mutex   sync.Mutex
	channel channel
	// hasEnded is true after maxAbsence. The channel no longer changes.
	hasEnded bool
}

// NewHub returns a hub that works until lifetime ends.
func NewHub(lifetime context.Context, options Options) *Hub {
	return &Hub{lifetime: lifetime, options: options, sessions: map[string]*Session{}}
}

// CountShows returns the number of shows that the hub pulls.
func (h *Hub) CountShows() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.sessions)
}

// OpenSession starts pulling show if necessary, and waits until a player can start.
func (h *Hub) OpenSession(ctx context.Context, show string) (*Session, error) {
	session, err := h.findOrStartSession(show)
	if err != nil {
		return nil, err
	}
	select {
	case <-session.started:
		return session, nil
	case <-time.After(startTimeout):
		return nil, ErrNotLive
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (h *Hub) findOrStartSession(show string) (*Session, error) {
	isLive, endTime := h.options.IsLive(show), h.options.FindEndTime(show)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if session := h.sessions[show]; session != nil && endTime.After(session.previousEndTime) {
		delete(h.sessions, show) // Later tokens must not see what the operator has ended.
	}
	session := h.sessions[show]
	switch {
	case session != nil:
	case !isLive:
		return nil, ErrNotLive
	case len(h.sessions) >= h.options.MaxShowCount:
		return nil, ErrFull
	default:
		session = &Session{started: make(chan struct{}), previousEndTime: endTime}
		h.sessions[show] = session
		go h.runSession(show, session)
	}
	session.requestTime = time.Now()
	return session, nil
}

func (h *Hub) runSession(show string, session *Session) {
	tap := sample.OpenTap(h.options.Source, show)
	defer tap.Close()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	markStarted := sync.OnceFunc(func() { close(session.started) })
	for now := time.Now(); h.lifetime.Err() == nil; now = <-ticker.C {
		segmentCount, isObsolete := session.addFrames(now, tap.TakeFrames())
		if segmentCount >= minSegmentCount {
			markStarted()
		}
		h.mutex.Lock()
		if h.sessions[show] == session && (isObsolete || now.Sub(session.requestTime) > idleTimeout) {
			delete(h.sessions, show)
		}
		isRemoved := h.sessions[show] != session
		h.mutex.Unlock()
		if isRemoved {
			return
		}
	}
}

// addFrames reports a session as obsolete when its show returns after the end, or its players have had time to end.
func (s *Session) addFrames(now time.Time, frames []*media.Frame) (segmentCount int, isObsolete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEnded {
		return len(s.channel.seconds), len(frames) > 0 || now.Sub(s.channel.latestArrivalTime) > maxAbsence+idleTimeout
	}
	for _, frame := range frames {
		s.channel.addFrame(now, frame)
	}
	s.channel.completeSegments(now)
	s.hasEnded = len(s.channel.seconds) > 0 && now.Sub(s.channel.latestArrivalTime) > maxAbsence
	return len(s.channel.seconds), false
}

// ListVariants returns the show's variants, sorted.
func (s *Session) ListVariants() []packager.Variant {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.channel.listVariants()
}

// FindJoinNumber returns the last segment at which a player may start that fetches its first playlist within
// SegmentDuration. That playlist has at most one more segment.
func (s *Session) FindJoinNumber() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.channel.findNextNumber() + 1 - minSegmentCount
}

// BuildPlaylist returns the playlist of a variant, without URIs. track is at most media.LastVideoTrack.
func (s *Session) BuildPlaylist(track media.Track) packager.MediaPlaylist {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := s.channel.buildPlaylist(track)
	result.HasEnded = s.hasEnded
	return result
}

// FindSegment returns the segment of a variant that starts at number*SegmentDuration. It keeps no show pulled,
// because a segment's request has no token.
func (h *Hub) FindSegment(show string, track media.Track, number int64) (packager.Segment, packager.Reader, error) {
	h.mutex.Lock()
	s := h.sessions[show]
	h.mutex.Unlock()
	if s == nil {
		return packager.Segment{}, nil, ErrNoSegment
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	segment, read, isFound := s.channel.findSegment(track, number)
	if !isFound {
		return segment, nil, ErrNoSegment
	}
	return segment, read, nil
}
