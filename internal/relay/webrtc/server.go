// Package webrtc serves standard WebRTC to WHEP viewers and WHIP hosts. token_binding.go ties each later request
// for a session to the token that created it (P5).
package webrtc

import (
	"crypto/tls"
	"net/netip"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/support/expiring"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// maxQueuedStepsPerWorker is about admission.MaxJoinQueueDelay of DTLS handshake steps.
const maxQueuedStepsPerWorker = 256

// Options configures a Server.
type Options struct {
	Keyring *auth.Keyring
	// Tokens holds the signing keys whose passes are valid.
	Tokens *auth.TokenVerifier
	// MediaAddresses are the relay's ICE candidates.
	MediaAddresses []netip.AddrPort
	// WorkerCount is the number of goroutines for DTLS handshakes.
	WorkerCount int
}

// Server is what a relay's WHIP and WHEP sessions share. It is safe for concurrent use.
type Server struct {
	options     Options
	group       *shard.Group
	certificate *tls.Certificate
	fingerprint peer.Fingerprint
	pool        *peer.Pool
	routes      routeTable
	hosts       hostCounter
	counters    metric.CounterSet[statistics]

	regionalCertificates signaling.RegionalCertificates
	pendingJoins         pendingJoinCounter
	passResults          map[pass.Result]prometheus.Counter
	// spentKeys holds the joins with a pass that have recently ended.
	spentKeys expiring.Table[bool]

	// closedViewers is indexed by session key.
	closedViewers expiring.Table[closedViewer]
	// creationCount assigns sessions to shards in turn, until they connect.
	creationCount atomic.Uint32
}

// NewServer generates this process's certificate, and returns the Server for the shards of group.
func NewServer(group *shard.Group, options Options) (*Server, error) {
	certificate, err := peer.GenerateCertificate()
	if err != nil {
		return nil, err
	}
	return &Server{
		options:      options,
		group:        group,
		certificate:  certificate,
		fingerprint:  peer.GetFingerprint(certificate),
		pool:         peer.NewPool(options.WorkerCount),
		routes:       routeTable{byKey: map[string]*session{}, byPath: map[udpio.Path]pathRoute{}},
		counters:     metric.NewCounterSet(metric.NewFactory(group.Registerer), counterDefinitions),
		pendingJoins: pendingJoinCounter{countsByPass: map[pendingJoinKey]int{}},
		passResults:  newPassResultCounters(metric.NewFactory(group.Registerer)),
	}, nil
}

// Fingerprint returns the fingerprint of this process's certificate.
func (s *Server) Fingerprint() peer.Fingerprint { return s.fingerprint }

// admitSession runs before any public-key work.
func (s *Server) admitSession(kind shard.Kind, need admission.Need, show string, identity *auth.Identity) control.Status {
	role, isQueueFull := kind.Role(), s.isQueueFull()
	if identity.Link.IsSet() && !identity.Link.IsConversation() { // The rest of the queue is for ordinary joins.
		isQueueFull = 2*s.pool.GetQueueLength() >= maxQueuedStepsPerWorker*s.options.WorkerCount
	}
	return s.group.Admission.Admit(admission.Request{
		Role:        role,
		Need:        need,
		Show:        show,
		Identity:    identity,
		IsQueueFull: isQueueFull && role == admission.RoleViewer, // A join storm must not keep a host out.
	})
}

func (s *Server) isQueueFull() bool {
	return s.pool.GetQueueLength() >= maxQueuedStepsPerWorker*s.options.WorkerCount
}

func toSessionKind(protocol signaling.Protocol) shard.Kind {
	if protocol == signaling.WHIP {
		return shard.KindWHIP
	}
	return shard.KindWHEP
}
