// Package gateway serves WHIP, WHEP, passes, the bootstrap document and the browser pages. It keeps no
// session state: a session's URL names its relay, so any gateway of the region can serve it.
package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/revocation"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/support/expiring"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
	"github.com/liverelay/liverelay/web"
)

// Placer orders the relays to try for a new session. *placement.Placer implements it.
type Placer interface {
	PickViewerRelays(show string, seed uint64, previous ids.RelayID) []membership.Member
	PickOrigins(show string) []membership.Member
}

// Options configures a gateway. Every field but FallbackURLs is required.
type Options struct {
	Keyring *auth.Keyring
	Tokens  *auth.TokenVerifier
	// Regions are the configured regions of the bootstrap document.
	Regions []control.Region
	// FallbackURLs are the gateways that the pages use when this one's region fails, in order of preference.
	FallbackURLs []string
	GetMembers   func() []membership.Member
	Placer       Placer
	Routes       *route.Table
	// ListGuests returns the guests that players should play.
	ListGuests func(show string) []shows.Guest
	// IsUnreachable is the method of a ReachabilityMonitor.
	IsUnreachable func(ids.RelayID) bool
	RPCClient     *rpc.Client
	// MaxConnectionCount limits the open HTTP connections.
	MaxConnectionCount int
	// GetAccessStatus returns StatusOK unless the identity is revoked, or the show has been ended.
	GetAccessStatus func(identity auth.Identity, show string) control.Status
	// HasRevocations reports whether the revocations from before the start have been copied. Nil stands for true.
	HasRevocations func() bool
	// CreateCheckpoint and FindRevocationSince are the methods of a revocation.List.
	CreateCheckpoint    func(show string, identity auth.Identity) revocation.Checkpoint
	FindRevocationSince func(checkpoint revocation.Checkpoint, show string, identity auth.Identity) (revocation.Kind, bool)
	// FindShowEnd is that of revocation.List. It may be nil.
	FindShowEnd func(show string) (succession.End, bool)
	// FetchShowState asks the registry, and has its own timeout.
	FetchShowState func(ctx context.Context, show string) (control.ShowState, error)
	// GetRegionTime is the clock of capture times and cues.
	GetRegionTime func() time.Time
	// PassLifetime is the greatest lifetime of a pass.
	PassLifetime time.Duration
	// GetWallTime is the clock for token expiry.
	GetWallTime func() time.Time
	Registerer  prometheus.Registerer
	Logger      *slog.Logger
}

type gateway struct {
	Options
	// offerSlots has one item for each offer in progress.
	offerSlots chan struct{}
	failures   failureTable
	backlogs   backlogTable
	failovers  prometheus.Counter
	refusals   prometheus.Counter
	// previousRelays is only a hint: any gateway can serve any offer.
	previousRelays previousRelayCache
	certificates   signaling.RegionalCertificates
	playback       PlaybackVerifier
	stateLookups   expiring.Table[stateLookup]
}

// NewServer returns the gateway's HTTP server. The caller sets TLSConfig and starts it.
func NewServer(options Options) *http.Server {
	factory := promauto.With(options.Registerer)
	g := &gateway{Options: options, offerSlots: make(chan struct{}, maxPendingOffers)}
	g.playback.Tokens, g.playback.Routes = options.Tokens, options.Routes
	g.backlogs.counts = map[ids.RelayID]int{}
	g.failovers = factory.NewCounter(prometheus.CounterOpts{
		Name: "liverelay_gateway_failovers_total", Help: "Offers sent to another relay after a refusal, a failure or a delay.",
	})
	g.refusals = factory.NewCounter(prometheus.CounterOpts{
		Name: "liverelay_gateway_refused_joins_total", Help: "WHEP offers that got 503 because no relay admitted them.",
	})
	requests := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "liverelay_gateway_requests_total", Help: "HTTP requests that the gateway has answered.",
	}, []string{"method", "code"})

	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/bootstrap", g.serveBootstrap)
	mux.HandleFunc("GET /v1/time", g.serveTime)
	mux.Handle("POST /v1/shows/{show}/passes", ShowHandler(g.handlePassRequest))
	mux.Handle("POST /v1/shows/{show}/stream-keys", ShowHandler(g.handleStreamKeyRequest))
	mux.Handle("GET /v1/shows/{show}/state", ShowHandler(g.handleStateRequest))
	for _, protocol := range []signaling.Protocol{signaling.WHIP, signaling.WHEP} {
		(&endpoint{g, protocol}).registerHandlers(mux)
	}
	web.RegisterHandlers(mux, options.FallbackURLs)
	return &http.Server{
		Handler:           promhttp.InstrumentHandlerCounter(requests, AddCommonHeaders(mux, options.Keyring.GetRegion())),
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 15 * time.Second, WriteTimeout: 30 * time.Second,
		// A player that recovers on an open connection saves two round trips.
		IdleTimeout:    5 * time.Minute,
		ConnState:      LimitConnections(options.MaxConnectionCount),
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	}
}

// AddCommonHeaders names the region, unless that is empty, and admits every origin. That is safe because only bearer
// tokens, never cookies, authorize.
func AddCommonHeaders(next http.Handler, region string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		if region != "" {
			header.Set(signaling.RegionHeader, region)
		}
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers",
			"Location, ETag, Link, Accept-Patch, Accept-Post, Retry-After, "+signaling.AdmissionHeader+", "+
				signaling.ReconnectHeader+", "+signaling.RegionHeader+", "+bitratesHeader)
		if request.Method != http.MethodOptions {
			next.ServeHTTP(writer, request)
			return
		}
		header.Set("Access-Control-Allow-Methods", "GET, HEAD, POST, PATCH, DELETE, OPTIONS")
		header.Set("Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match, "+signaling.AdmissionHeader)
		header.Set("Access-Control-Max-Age", "86400")
		header.Set("Accept-Post", signaling.SDPMediaType)
		writer.WriteHeader(http.StatusNoContent)
	})
}

// BuildPlayerURL returns the player page for a show. The token is in the fragment, which browsers
// do not send to servers.
func BuildPlayerURL(gatewayURL, show, token string) string {
	return buildPageURL(gatewayURL+"/player/", show, token)
}

// BuildPublishURL returns the page that publishes a browser's camera.
func BuildPublishURL(gatewayURL, show, token string) string {
	return buildPageURL(gatewayURL+"/publish/", show, token)
}

func buildPageURL(page, show, token string) string {
	return page + "#" + url.Values{"show": {show}, "token": {token}}.Encode()
}
