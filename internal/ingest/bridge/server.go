// Package bridge implements `liverelay ingest`. It accepts RTMP, RTMPS and SRT, transcodes each show with ffmpeg,
// and publishes it over WHIP. It holds no keys: the gateway verifies each host's token.
package bridge

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/url"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/webrtc/publisher"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	// hostTimeout bounds a host's handshake, and its silence afterwards.
	hostTimeout = 10 * time.Second
	// maxHandshakeCount is how many connections a listener keeps beyond MaxShowCount.
	maxHandshakeCount = 256
)

var (
	errBadStreamKey = errors.New("the stream key must be SHOW?token=JWT")
	errFull         = errors.New("this ingest server has no room for another show; try again or use another")
	errUnavailable  = errors.New("the gateway has not accepted the show in time; try again")
	errReplaced     = errors.New("a later connection publishes this show")
)

// Options configures a Server. Every field but Registerer is required.
type Options struct {
	GatewayURL   string
	FFmpegPath   string
	MaxShowCount int
	Registerer   prometheus.Registerer
	Logger       *slog.Logger
}

// Server publishes the hosts of any number of listeners.
type Server struct {
	options  Options
	refusals *prometheus.CounterVec
	failures prometheus.Counter

	mutex sync.Mutex
	// shows holds the function that stops each show's connection.
	shows map[string]*context.CancelCauseFunc
}

// hostConnection is a host that has sent its stream key and awaits the answer.
type hostConnection interface {
	// refuse reports reason to the host, as far as its protocol can.
	refuse(reason error)
	// copyMedia accepts the host, and writes its media as MPEG-TS until the host leaves or ctx ends.
	copyMedia(ctx context.Context, destination io.Writer) error
}

// NewServer returns a Server without listeners.
func NewServer(options Options) *Server {
	s := &Server{options: options, shows: map[string]*context.CancelCauseFunc{}}
	metrics := promauto.With(options.Registerer)
	s.refusals = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "liverelay_ingest_refusals_total", Help: "Hosts that were refused.",
	}, []string{"reason"})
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
	return len(s.shows)
}

// CheckReadiness returns an error while the server would refuse a new show.
func (s *Server) CheckReadiness() error {
	if s.countShows() >= s.options.MaxShowCount {
		return errFull
	}
	return nil
}

// parseStreamKey accepts any path before the show. Its errors never quote the key, which may be a bare token.
func parseStreamKey(streamKey string) (show, token string, err error) {
	showPath, query, _ := strings.Cut(streamKey, "?")
	values, _ := url.ParseQuery(query) // Only the token has to parse.
	show = strings.TrimSpace(path.Base(showPath))
	token = strings.TrimSpace(values.Get("token"))
	if token == "" || ids.ValidateShowName(show) != nil {
		return "", "", errBadStreamKey
	}
	return show, token, nil
}

// serveHost publishes one connection's show until either side ends it. ffmpeg starts only after the gateway has
// accepted the token.
func (s *Server) serveHost(ctx context.Context, streamKey string, host hostConnection) {
	show, token, err := parseStreamKey(streamKey)
	logger := s.options.Logger.With("show", show)
	if err != nil {
		s.refuseHost(host, logger, err)
		return
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)

	queues := &renditionQueues{}
	accepted := make(chan struct{})
	tasks.Go(func() {
		stop(publisher.Publish(ctx, publisher.Options{
			URL:        signaling.BuildEndpointURL(s.options.GatewayURL, show, signaling.WHIP),
			Token:      token,
			Sources:    queues.listSources(),
			OnAccepted: sync.OnceFunc(func() { close(accepted) }),
			Logger:     logger,
		}))
	})
	select {
	case <-accepted:
		err = s.addShow(show, &stop)
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-time.After(hostTimeout):
		err = errUnavailable
	}
	if err != nil {
		s.refuseHost(host, logger, err)
		return
	}
	defer s.removeShow(show, &stop)

	logger.Info("host connected")
	stop(transcode(ctx, s.options.FFmpegPath, host, queues))
	err = context.Cause(ctx)
	if errors.Is(err, context.Canceled) || errors.Is(err, errReplaced) {
		logger.Info("host disconnected")
		return
	}
	s.failures.Inc()
	logger.Warn("host disconnected", "error", err)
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
	case errors.Is(reason, errFull):
		return refusalFull, reason.Error()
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

// addShow lets a host that reconnects take the slot of its half-open connection.
func (s *Server) addShow(show string, stop *context.CancelCauseFunc) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stopPrevious := s.shows[show]; stopPrevious != nil {
		(*stopPrevious)(errReplaced)
	} else if len(s.shows) >= s.options.MaxShowCount {
		return errFull
	}
	s.shows[show] = stop
	return nil
}

func (s *Server) removeShow(show string, stop *context.CancelCauseFunc) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.shows[show] == stop {
		delete(s.shows, show)
	}
}
