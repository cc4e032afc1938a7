// Package bridge implements `liverelay ingest`. It accepts RTMP, RTMPS, SRT and WHIP, transcodes each show with
// ffmpeg, and publishes it over WHIP. It holds no keys: the gateway verifies each host's token.
package bridge

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/liverelay/liverelay/internal/ingest"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// hostTimeout bounds a host's handshake, and the silence of an SRT connection, which has keepalives.
	hostTimeout = 10 * time.Second
	// overloadDuration is how long the server refuses new shows after one has lacked CPU.
	overloadDuration  = time.Minute
	drainPollInterval = 100 * time.Millisecond
	warningInterval   = time.Minute
	// minSilentDuration is the time without a frame after which a connection may be half-open.
	minSilentDuration = 3 * time.Second
)

var (
	errOverloaded  = errors.New("this ingest server lacks the CPU for its shows; try again or use another")
	errDraining    = errors.New("this ingest server is stopping; try again or use another")
	errFull        = errors.New("this ingest server has no capacity for another show; try again or use another")
	errUnavailable = errors.New("the gateway has not accepted the show in time; try again")
	errReplaced    = errors.New("a later connection publishes this show")
)

// Options configures a Server. Every field but Renditions and Registerer is required.
type Options struct {
	// GatewayURLs are in order of preference.
	GatewayURLs  []string
	FFmpegPath   string
	MaxShowCount int
	Renditions   Renditions
	Registerer   prometheus.Registerer
	Logger       *slog.Logger
}

// Server publishes the hosts of any number of listeners.
type Server struct {
	options             Options
	refusals            *prometheus.CounterVec
	failures, overloads prometheus.Counter

	mutex sync.Mutex
	// shows holds each feed's connections, oldest first. The origin decides which of them plays.
	shows            map[feedID][]*feedConnection
	lastOverloadTime time.Time
	isDraining       bool
}

// feedConnection is an accepted connection of an encoder.
type feedConnection struct {
	stop           context.CancelCauseFunc
	measureSilence func() time.Duration
}

// hostConnection is a host that has sent its stream key and awaits the answer.
type hostConnection interface {
	// refuse reports reason to the host, as far as its protocol can.
	refuse(reason error)
	// readMedia accepts the host, and passes on its media until the host leaves, ctx ends or onPacket fails.
	readMedia(ctx context.Context, onPacket func(packet) error, onWarning func(error)) error
}

// NewServer returns a Server without listeners.
func NewServer(options Options) *Server {
	if options.Renditions == nil {
		options.Renditions = defaultRenditions
	}
	s := &Server{options: options, shows: map[feedID][]*feedConnection{}}
	metrics := promauto.With(options.Registerer)
	s.refusals = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "liverelay_ingest_refusals_total", Help: "Hosts that were refused.",
	}, []string{"reason"})
	for kind := range srtRejections {
		s.refusals.WithLabelValues(string(kind)) // An alert on the increase needs the initial zero.
	}
	s.overloads = metrics.NewCounter(prometheus.CounterOpts{
		Name: "liverelay_ingest_overloads_total", Help: "Times that a show's video was skipped for lack of CPU.",
	})
	s.failures = metrics.NewCounter(prometheus.CounterOpts{
		Name: "liverelay_ingest_failures_total", Help: "Shows that ended with an error.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "liverelay_ingest_shows", Help: "Shows being transcoded."},
		func() float64 { return float64(s.countShows()) })
	return s
}

func (s *Server) countShows() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.countConnections()
}

// countConnections requires the mutex.
func (s *Server) countConnections() (count int) {
	for _, connections := range s.shows {
		count += len(connections)
	}
	return count
}

// CheckReadiness returns an error while the server would refuse a new show.
func (s *Server) CheckReadiness() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkCapacity()
}

// checkCapacity requires the mutex.
func (s *Server) checkCapacity() error {
	switch {
	case s.isDraining:
		return errDraining
	case s.countConnections() >= s.options.MaxShowCount:
		return errFull
	case len(s.shows) > 0 && time.Since(s.lastOverloadTime) < overloadDuration:
		return errOverloaded
	default:
		return nil
	}
}

// Drain refuses new shows from now on, and returns when the last show or ctx has ended.
func (s *Server) Drain(ctx context.Context) {
	s.mutex.Lock()
	s.isDraining = true
	s.mutex.Unlock()
	s.options.Logger.Info("ingest drains", "shows", s.countShows())
	for s.countShows() > 0 && ctx.Err() == nil {
		time.Sleep(drainPollInterval)
	}
}

func (s *Server) recordOverload(logger *slog.Logger, effortIndex int) {
	s.mutex.Lock()
	s.lastOverloadTime = time.Now()
	s.mutex.Unlock()
	s.overloads.Inc()
	effort := effortLevels[effortIndex]
	logger.Warn("transcoding is slower than real time, so video is skipped and its quality lowered: "+
		"add CPU, or lower --max-shows or --renditions",
		"preset", effort.preset, "max_fps", effort.maxFrameRate, "size_divisor", effort.sizeDivisor)
}

// serveHost is publishFeed for a protocol that has a stream key.
func (s *Server) serveHost(ctx context.Context, streamKey string, host hostConnection, endHandshake func()) {
	feed, token, err := parseStreamKey(streamKey)
	if err != nil {
		s.refuseHost(host, s.options.Logger, err)
		return
	}
	_ = s.publishFeed(ctx, feed, publisher.Options{Token: token}, host, func(*signaling.Session) { endHandshake() }) // It has logged the error.
}

// publishFeed publishes one connection's show until either side ends it, and returns the cause. upstream has the host's
// credentials. ffmpeg starts only after the gateway has accepted them, and onAccepted has got that session.
func (s *Server) publishFeed(
	ctx context.Context, feed feedID, upstream publisher.Options, host hostConnection, onAccepted func(*signaling.Session),
) (err error) {
	logger := s.options.Logger.With("show", feed.show, "standby", feed.isStandby)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)

	endpointURLs := signaling.BuildPublisherURLs(s.options.GatewayURLs, feed.show, feed.isStandby)
	queues := make(renditionQueues, len(s.options.Renditions))
	startTime := time.Now()
	connection := &feedConnection{stop, func() time.Duration { return queues.measureSilence(startTime) }}
	accepted := make(chan signaling.Session, 1)
	var acceptance sync.Once
	upstream.URL, upstream.FallbackURLs, upstream.Sources, upstream.Logger = endpointURLs[0], endpointURLs[1:], queues.listSources(), logger
	upstream.OnAccepted = func(session *signaling.Session) { acceptance.Do(func() { accepted <- *session }) }
	tasks.Go(func() { stop(publisher.Publish(ctx, upstream)) })
	select {
	case session := <-accepted:
		onAccepted(&session)
		err = s.addShow(feed, connection)
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-time.After(hostTimeout):
		err = errUnavailable
	}
	if err != nil {
		s.refuseHost(host, logger, err)
		return err
	}
	defer s.removeShow(feed, connection)

	logger.Info("host connected")
	warnings := rate.Sometimes{Interval: warningInterval}
	stop(transcode(ctx, transcodeOptions{
		ffmpegPath: s.options.FFmpegPath,
		renditions: s.options.Renditions,
		onOverload: func(effortIndex int) { s.recordOverload(logger, effortIndex) },
		onWarning:  func(err error) { warnings.Do(func() { logger.Warn("the show has no sound", "error", err) }) },

		staleSilence: minSilentDuration,
	}, host, queues))
	err = context.Cause(ctx)
	if errors.Is(err, context.Canceled) || errors.Is(err, errReplaced) || isReplacedAtOrigin(err) {
		logger.Info("host disconnected")
		return err
	}
	s.failures.Inc()
	logger.Warn("host disconnected", "error", err)
	return err
}

func isReplacedAtOrigin(err error) bool {
	status, hasStatus := errors.AsType[*signaling.StatusError](err)
	return hasStatus && strings.HasSuffix(status.Message, ingest.ErrReplaced.Error())
}

// refusalKind is a metric's label.
type refusalKind string

const (
	refusalBadKey      refusalKind = "bad_key"
	refusalForbidden   refusalKind = "forbidden"
	refusalFull        refusalKind = "full"
	refusalUnavailable refusalKind = "unavailable"
)

// classifyRefusal returns a message for the host, which does not reveal the gateway's address.
func classifyRefusal(reason error) (kind refusalKind, message string) {
	status, hasStatus := errors.AsType[*signaling.StatusError](reason)
	switch {
	case hasStatus:
		return refusalForbidden, status.Message
	case errors.Is(reason, errBadStreamKey):
		return refusalBadKey, reason.Error()
	case errors.Is(reason, errFull), errors.Is(reason, errOverloaded):
		return refusalFull, reason.Error()
	case errors.Is(reason, errDraining):
		return refusalUnavailable, reason.Error()
	default:
		return refusalUnavailable, errUnavailable.Error()
	}
}

func (s *Server) refuseHost(host hostConnection, logger *slog.Logger, reason error) {
	kind, _ := classifyRefusal(reason)
	s.refusals.WithLabelValues(string(kind)).Inc()
	logger.Warn("refused a host", "error", reason)
	host.refuse(reason)
}

// addShow admits a second connection of a feed even without capacity, because the first may be half-open or about to be
// replaced. A further one gets only the slot of a silent connection: any of those that send may be the source.
func (s *Server) addShow(feed feedID, added *feedConnection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connections := s.shows[feed]
	switch err := s.checkCapacity(); {
	case err == nil || len(connections) == 1:
	default:
		index := slices.IndexFunc(connections, func(c *feedConnection) bool { return c.measureSilence() >= minSilentDuration })
		if index < 0 {
			return err
		}
		connections[index].stop(errReplaced)
		connections = slices.Delete(connections, index, index+1)
	}
	s.shows[feed] = append(connections, added)
	return nil
}

func (s *Server) removeShow(feed feedID, removed *feedConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shows[feed] = slices.DeleteFunc(s.shows[feed], func(c *feedConnection) bool { return c == removed })
	if len(s.shows[feed]) == 0 {
		delete(s.shows, feed)
	}
}
