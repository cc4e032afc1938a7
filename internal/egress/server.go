// Package egress serves recordings, clips, live HLS and thumbnails over HTTP.
//
// Any server answers any request. It reads recordings from the storage, and gets what is live from the show's primary,
// so a region pulls and encodes a show once. See docs/egress.md and journal/egress.md.
package egress

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/egress/aac"
	"github.com/liverelay/liverelay/internal/egress/cache"
	"github.com/liverelay/liverelay/internal/egress/live"
	"github.com/liverelay/liverelay/internal/egress/recording"
	"github.com/liverelay/liverelay/internal/egress/sample"
	"github.com/liverelay/liverelay/internal/egress/thumbnail"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/support/metric"
)

const (
	playlistType = "application/vnd.apple.mpegurl"
	mp4Type      = "video/mp4"

	// writeTimeout lets a viewer at 1 Mbit/s fetch a segment. A clip has its own.
	writeTimeout = time.Minute
)

// Scope is what a request reads.
type Scope uint8

// The scopes.
const (
	ScopeLive Scope = iota
	ScopeRecordings
)

// Options configures a Server.
type Options struct {
	Client  Client
	Catalog *recording.Catalog
	Source  sample.Source
	IsLive  func(show string) bool
	// FindEndTime returns when an operator has last ended show, or zero.
	FindEndTime func(show string) time.Time
	FindLink    func(show string) Link
	// AuthorizeViewer returns an *rpc.Error unless token is a viewer's that is valid now. If it is for another show, that
	// is parent. With ScopeLive, show must then be its guest, and otherwise the caller must check that it was.
	AuthorizeViewer func(token, show string, scope Scope) (parent string, err error)
	// GetSigningKeys returns the keys for the URLs of live segments, which all servers share. The first one signs.
	GetSigningKeys func() [][]byte

	FFmpegPath string
	// ClipDirectory holds the clips that are cached, as files without a name.
	ClipDirectory string
	// MaxLiveShowCount limits the shows that are pulled for HLS, and those for thumbnails.
	MaxLiveShowCount int
	Registerer       prometheus.Registerer
	Logger           *slog.Logger
}

// Server is safe for concurrent use.
type Server struct {
	options    Options
	encoder    *aac.Encoder
	hub        *live.Hub
	thumbnails *thumbnail.Service
	liveCaches
	replaySegments *cache.Cache[string, []byte]
	clips          *cache.Cache[uint64, *clipFile]
	clipSlots      chan struct{}
	logLimit       rate.Sometimes
}

// NewServer returns a server that works until lifetime ends.
func NewServer(lifetime context.Context, options Options) *Server {
	source := func(key string) (*media.Stream, func()) { return options.Source(parseLiveKey(key)) }
	isLive := func(key string) bool { return options.IsLive(parseLiveKey(key)) }
	findEndTime := func(key string) time.Time { return options.FindEndTime(parseLiveKey(key)) }
	s := &Server{
		options: options, encoder: aac.NewEncoder(options.FFmpegPath, runtime.NumCPU()),
		hub: live.NewHub(lifetime, live.Options{
			Source: source, IsLive: isLive, FindEndTime: findEndTime, MaxShowCount: options.MaxLiveShowCount,
		}),
		thumbnails: thumbnail.New(thumbnail.Options{
			Source: source, IsLive: isLive, FFmpegPath: options.FFmpegPath,
			MaxShowCount: options.MaxLiveShowCount, Registerer: options.Registerer,
		}),
		liveCaches: newLiveCaches(), replaySegments: cache.NewForBytes[string](replayCacheSize, time.Minute),
		logLimit: rate.Sometimes{Interval: time.Second}, clips: newClipCache(), clipSlots: make(chan struct{}, max(runtime.NumCPU()/2, 1)),
	}
	context.AfterFunc(lifetime, s.encoder.Close)
	metric.NewFactory(options.Registerer).AddGaugeFunc("liverelay_egress_live_shows", "Shows that this server pulls for live HLS.",
		func() float64 { return float64(s.hub.CountShows()) })
	return s
}

// RegisterHandlers adds the node RPC paths that a Client calls.
func (s *Server) RegisterHandlers(mux *http.ServeMux) {
	handleLiveCall(s, mux, variantsPath, s.listLiveVariants)
	handleLiveCall(s, mux, playlistPath, s.buildLivePlaylist)
	handleLiveCall(s, mux, segmentPath, s.buildLiveSegment)
	handleLiveCall(s, mux, thumbnailPath, s.buildThumbnail)
	handleCall(s, mux, recordingsPath, s.listRecordings)
	handleCall(s, mux, deleteRecordingPath, s.deleteRecording)
}

func handleCall[Response any](s *Server, mux *http.ServeMux, path string, handle func(context.Context, showRequest) (Response, error)) {
	rpc.Handle(mux, path, func(ctx context.Context, request showRequest) (response Response, err error) {
		if err = request.validate(); err == nil {
			response, err = handle(ctx, request)
		}
		if err != nil {
			return response, s.convertError(request.Show, err)
		}
		return response, nil
	})
}

// handler gets the valid name of the request's show.
type handler func(writer http.ResponseWriter, request *http.Request, show string) error

// NewHTTPServer returns the public server. The caller sets TLSConfig and starts it.
func (s *Server) NewHTTPServer() *http.Server {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]handler{
		"thumbnail.jpg":                         s.requireLiveToken(s.serveThumbnail),
		"hls/index.m3u8":                        s.requireLiveToken(s.serveLiveVariants),
		"hls/{playlist}":                        s.requireLiveToken(s.serveLivePlaylist),
		"hls/init/{format}":                     serveInitialization,
		"hls/segments/{signature}/{segment}":    s.serveLiveSegment,
		"recordings":                            s.requireToken(ScopeRecordings, s.serveRecordings),
		"recordings/{id}":                       s.requireToken(ScopeRecordings, s.serveDescription),
		"recordings/{id}/index.m3u8":            s.requireToken(ScopeRecordings, s.serveReplayVariants),
		"recordings/{id}/clip.mp4":              s.requireToken(ScopeRecordings, s.serveClip),
		"recordings/{id}/{playlist}":            s.requireToken(ScopeRecordings, s.serveReplayPlaylist),
		"recordings/{id}/init/{format}":         s.requireToken(ScopeRecordings, serveInitialization),
		"recordings/{id}/segments/{segmentURI}": s.requireToken(ScopeRecordings, s.serveReplaySegment),
	} {
		mux.HandleFunc("GET /v1/shows/{show}/"+pattern, func(writer http.ResponseWriter, request *http.Request) {
			// A shared cache may keep only what replaces this header.
			writer.Header().Set("Cache-Control", "private, no-store")
			show := request.PathValue("show")
			err := cmp.Or(showRequest{Show: show}.validate(), validateQuery(request))
			if err == nil {
				err = handle(writer, request, show)
			}
			if err != nil {
				writeError(writer, s.convertError(show, err))
			}
		})
	}
	requests := promauto.With(s.options.Registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "liverelay_egress_requests_total", Help: "HTTP requests that the egress server has answered.",
	}, []string{"code"})
	requests.WithLabelValues("503") // An alert needs it from the start.
	return &http.Server{
		Handler:           promhttp.InstrumentHandlerCounter(requests, allowCrossOrigin(mux)),
		ReadHeaderTimeout: 10 * time.Second, WriteTimeout: writeTimeout, IdleTimeout: time.Minute, MaxHeaderBytes: 16 << 10,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
}

// allowCrossOrigin admits every origin, because no cookie authorizes.
func allowCrossOrigin(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", "*")
		header.Set("X-Content-Type-Options", "nosniff")
		if request.Method == http.MethodOptions {
			header.Set("Access-Control-Allow-Headers", "Authorization, Range")
			header.Set("Access-Control-Max-Age", "86400")
			writer.WriteHeader(http.StatusNoContent)
		} else {
			next.ServeHTTP(writer, request)
		}
	}
}

func (s *Server) requireToken(scope Scope, next handler) handler {
	return func(writer http.ResponseWriter, request *http.Request, show string) error {
		token := request.URL.Query().Get("token")
		if scheme, bearer, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
			token = strings.TrimSpace(bearer)
		}
		if token == "" {
			return rpc.NewError(http.StatusUnauthorized, "the request requires a viewer's token, as Authorization: Bearer TOKEN or as ?token=TOKEN")
		}
		parent, err := s.options.AuthorizeViewer(token, show, scope)
		if err != nil {
			return err
		}
		return next(writer, setTokenParent(request, parent), show)
	}
}

func (r showRequest) validate() error {
	if err := ids.ValidateShowName(r.Show); err != nil {
		return rpc.NewError(http.StatusBadRequest, "%v", err)
	}
	if !isValidTrack(int(r.Track)) {
		return rpc.NewError(http.StatusBadRequest, "track %d does not exist", r.Track)
	}
	return nil
}

func writeBody(writer http.ResponseWriter, contentType string, body []byte) {
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
	_, _ = writer.Write(body) // The client has left.
}

// writeLongPlaylist compresses it: each line of a replay repeats the token.
func writeLongPlaylist(writer http.ResponseWriter, request *http.Request, playlist []byte) {
	gzhttp.GzipHandler(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writeBody(writer, playlistType, playlist)
	}))(writer, request)
}
