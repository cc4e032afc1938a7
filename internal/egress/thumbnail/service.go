// Package thumbnail makes JPEG pictures of live shows. All requests for a rendition share one decode.
package thumbnail

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/egress/cache"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/metric"
)

const (
	// refreshInterval leaves 0.5 s of the promised 2 s for the path from the publisher.
	refreshInterval = 1500 * time.Millisecond
	// idleTimeout is how long a show is pulled after its last request. A feed that polls each 10 s keeps it.
	idleTimeout = 15 * time.Second
	// startTimeout is how long a request waits for a keyframe, and queueTimeout how long for a core.
	startTimeout = 3 * time.Second
	queueTimeout = time.Second
	// A cache is current once it has had no burst of frames for burstInterval, or after maxBurstDuration.
	burstInterval    = 25 * time.Millisecond
	maxBurstDuration = 500 * time.Millisecond

	// videoTimeout is the time without a frame after which a show has no video, as for the webhook show.video_stopped.
	videoTimeout = 5 * time.Second

	cacheSize = 128 << 20
)

var (
	ErrNoVideo = errors.New("the show is not live, or has no video")
	ErrBusy    = errors.New("this server has no capacity for further thumbnails")
)

// Options configures a Service.
type Options struct {
	Source       sample.Source
	IsLive       func(show string) bool
	FFmpegPath   string
	MaxShowCount int
	Registerer   prometheus.Registerer
}

// Service is safe for concurrent use.
type Service struct {
	options  Options
	slots    chan struct{}
	pictures *cache.Cache[pictureKey, *picture]
	images   *cache.Cache[imageKey, []byte]
	decodes  prometheus.Counter

	mutex sync.Mutex
	feeds map[string]*feed
}

// feed is a show that is pulled for its thumbnails.
type feed struct {
	stream *media.Stream
	// waitUntilCurrent returns the time by which the history of a new feed has arrived.
	waitUntilCurrent func() time.Time
	// Service.mutex guards the fields below.
	requestTime time.Time
	selections  [media.LastVideoTrack + 1]selection
}

// selection is the frame that a rendition's thumbnails show, with those on which it depends.
type selection struct {
	frames []*media.Frame
	time   time.Time
}

type pictureKey struct {
	show     string
	track    media.Track
	position media.Position
}

type imageKey struct {
	pictureKey
	width int
}

// New returns a service with one decode at a time for each core.
func New(options Options) *Service {
	s := &Service{
		options: options, slots: make(chan struct{}, runtime.NumCPU()), feeds: map[string]*feed{},
		pictures: cache.New[pictureKey](cacheSize, 2*refreshInterval, (*picture).measureSize),
		images:   cache.NewForBytes[imageKey](cacheSize, idleTimeout),
	}
	factory := metric.NewFactory(options.Registerer)
	s.decodes = factory.NewCounter("liverelay_egress_thumbnail_decodes_total", "Runs of ffmpeg for thumbnails.")
	factory.AddGaugeFunc("liverelay_egress_thumbnail_shows", "Shows that this server pulls for thumbnails.", func() float64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return float64(len(s.feeds))
	})
	return s
}

// GetJPEG returns a recent picture of show, and its capture time. It has width pixels, or the show's largest width if
// that is less or width is 0.
func (s *Service) GetJPEG(ctx context.Context, show string, width int) (data []byte, captureTime int64, _ error) {
	source, err := s.openFeed(show)
	if err != nil {
		return nil, 0, err
	}
	if historyTime := source.waitUntilCurrent(); !hasVideo(source.stream, historyTime) {
		return nil, 0, ErrNoVideo
	}
	for requestTime := time.Now(); ; {
		selected, fullWidth := s.selectFrames(source, width)
		if selected.frames == nil {
			return nil, 0, ErrNoVideo
		}
		data, err = s.encodeFrame(ctx, show, selected.frames, min(cmp.Or(width, fullWidth), fullWidth))
		// An earlier request's frame can expire while it is being scaled.
		if err != nil || time.Since(selected.time) < refreshInterval || !selected.time.Before(requestTime) {
			return data, selected.frames[len(selected.frames)-1].CaptureTime, err
		}
	}
}

func (s *Service) encodeFrame(ctx context.Context, show string, frames []*media.Frame, width int) ([]byte, error) {
	last := frames[len(frames)-1]
	key := pictureKey{show, last.Track, last.Position}
	return s.images.Get(ctx, imageKey{key, width}, func(ctx context.Context) ([]byte, error) {
		decoded, err := s.pictures.Get(ctx, key, func(ctx context.Context) (*picture, error) {
			return runInSlot(s.slots, func() (*picture, error) {
				s.decodes.Inc()
				return decodeLastFrame(ctx, s.options.FFmpegPath, frames)
			})
		})
		if err != nil {
			return nil, err
		}
		return runInSlot(s.slots, func() ([]byte, error) { return decoded.encodeJPEG(width) })
	})
}

func runInSlot[Result any](slots chan struct{}, work func() (Result, error)) (result Result, _ error) {
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
		return work()
	case <-time.After(queueTimeout):
		return result, ErrBusy
	}
}

func (s *Service) openFeed(show string) (*feed, error) {
	if !s.options.IsLive(show) {
		return nil, ErrNoVideo
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source := s.feeds[show]
	if source == nil {
		if len(s.feeds) >= s.options.MaxShowCount {
			return nil, ErrBusy
		}
		stream, release := s.options.Source(show)
		source = &feed{stream: stream, waitUntilCurrent: sync.OnceValue(func() time.Time {
			waitUntilCurrent(stream)
			return time.Now()
		})}
		s.feeds[show] = source
		s.scheduleRelease(show, release)
	}
	source.requestTime = time.Now()
	return source, nil
}

func (s *Service) scheduleRelease(show string, release func()) {
	time.AfterFunc(idleTimeout/3, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if time.Since(s.feeds[show].requestTime) < idleTimeout {
			s.scheduleRelease(show, release)
			return
		}
		delete(s.feeds, show)
		release()
	})
}

// waitUntilCurrent waits for the first keyframe, and then while capture times advance much faster than the clock.
func waitUntilCurrent(stream *media.Stream) {
	var previous time.Duration
	for deadline, hasKeyframe := time.Now().Add(startTimeout), false; time.Now().Before(deadline); time.Sleep(burstInterval) {
		newest, isFound := stream.NewestCaptureOffset(media.FirstVideoTrack, media.LastVideoTrack)
		if hasKeyframe && newest-previous < 3*burstInterval {
			return
		}
		if isFound && !hasKeyframe {
			hasKeyframe, deadline = true, time.Now().Add(maxBurstDuration)
		}
		previous = newest
	}
}

// hasVideo trusts a recent arrival after the history, because a publisher's capture times can trail the clock.
func hasVideo(stream *media.Stream, historyTime time.Time) bool {
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		latest := stream.GetLatest(track)
		if latest != nil && (time.Since(time.UnixMicro(latest.CaptureTime)) < videoTimeout ||
			latest.ArrivalTime.After(historyTime) && time.Since(latest.ArrivalTime) < videoTimeout) {
			return true
		}
	}
	return false
}

// selectFrames uses the smallest rendition that has width pixels, or else the largest.
func (s *Service) selectFrames(source *feed, width int) (_ selection, fullWidth int) {
	var keyframe *media.Frame
	for track := media.FirstVideoTrack; track <= media.LastVideoTrack; track++ {
		candidate := source.stream.GetLatestKeyframe(track)
		if candidate == nil || source.stream.HasRenditionStopped(track) {
			continue
		}
		video, err := sample.ReadFormat(candidate).Parse()
		isEnough := width > 0 && fullWidth >= width
		if err == nil && (!isEnough && video.Width > fullWidth || isEnough && video.Width >= width && video.Width < fullWidth) {
			keyframe, fullWidth = candidate, video.Width
		}
	}
	if keyframe == nil {
		return selection{}, 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected := &source.selections[keyframe.Track]
	if now := time.Now(); now.Sub(selected.time) >= refreshInterval || selected.frames[0].Generation != keyframe.Generation {
		*selected = selectFrame(now, source.stream, keyframe)
	}
	return *selected, fullWidth
}

// selectFrame takes the newest frame. A keyframe alone would be as old as a GOP.
func selectFrame(now time.Time, stream *media.Stream, keyframe *media.Frame) selection {
	result := selection{time: now}
	for frame := keyframe; frame != nil && (frame == keyframe || !frame.Keyframe); frame = stream.GetFrame(frame.Track, frame.Position+1) {
		result.frames = append(result.frames, frame)
	}
	return result
}
