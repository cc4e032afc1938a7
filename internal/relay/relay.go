// Package relay hosts a node's media sessions: SDK viewers, child relays, WHEP viewers and WHIP hosts.
//
// A shard is one goroutine that owns a socket, a timer wheel and its sessions. Other goroutines reach a
// session only by posting a task to its shard.
package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// maxShardCount keeps the one-byte shard selector evenly spread.
	maxShardCount = 64
	// viewersPerShard use a fifth of a core at 2 Mbit/s, which leaves room for keyframes and joins. Further
	// shards cost CPU time. See journal/forwarding.md.
	viewersPerShard = 250
	// socketBatchSize is the most messages in one recvmmsg or sendmmsg.
	socketBatchSize = 64
)

// Membership is a *membership.List, or a simulation's replacement.
type Membership interface {
	cascade.Membership
	UpdateSelf(update func(*membership.Member))
}

// Options configures a Relay. Every field is required unless its comment gives a default.
type Options struct {
	// ListenAddress serves UDP and ICE-TCP.
	ListenAddress netip.AddrPort
	// ShardCount defaults to one for each viewersPerShard of the capacity, and at most GOMAXPROCS.
	ShardCount int
	DisableGSO bool
	// MaxHostCount limits the WHIP sessions.
	MaxHostCount int

	SessionLifetime, TicketLifetime time.Duration

	Keyring *auth.Keyring
	Tokens  *auth.TokenVerifier
	Store   store.TicketStore
	// Members describes this relay too: its name, capacity and whether it is only an origin.
	Members Membership
	Cascade *cascade.Manager
	// GetAccessStatus returns StatusOK, or why identity may no longer use show. It must not block.
	GetAccessStatus func(identity auth.Identity, show string) control.Status
	// CanCheckAccess is false until GetAccessStatus is reliable. Meanwhile viewers and hosts get a retry-after.
	CanCheckAccess func() bool

	// GetWallTime is the clock for tokens, tickets and session lifetimes. Timers do not use it.
	GetWallTime func() time.Time
	Registerer  prometheus.Registerer
	Logger      *slog.Logger
}

// Relay is safe for concurrent use.
type Relay struct {
	options         Options
	self            membership.Member
	challengeSecret [32]byte
	conns           []*udpio.Conn
	shards          []*shard
	metrics         *metrics
	epochs          epochRegistry
	webrtc          *webrtcState
	usedNodeProofs  expiringTable[bool] // By transaction ID.

	// viewerCount is the number of viewer slots in use.
	viewerCount atomic.Int64
	// sessionCounts counts the open sessions of each kind.
	sessionCounts [sessionKindCount]atomic.Int64
	isDraining    atomic.Bool
}

// New opens the relay's sockets. Run serves them and closes them.
func New(options Options) (*Relay, error) {
	neededShardCount := max((options.Members.GetSelf().Capacity+viewersPerShard-1)/viewersPerShard, 1)
	if options.Members.GetSelf().OriginOnly {
		neededShardCount = maxShardCount
	}
	shardCount := min(cmp.Or(options.ShardCount, min(neededShardCount, runtime.GOMAXPROCS(0))), maxShardCount)
	relay := &Relay{options: options, self: options.Members.GetSelf()}
	if err := relay.initializeWebRTC(shardCount); err != nil {
		return nil, err
	}
	socketOptions := udpio.Options{Address: options.ListenAddress, BatchSize: socketBatchSize, DisableGSO: options.DisableGSO, WakeInterval: shortWakeInterval}
	conns, err := udpio.ListenGroup(socketOptions, shardCount, buildSteeringProgram(shardCount))
	if err != nil {
		return nil, fmt.Errorf("listen on media address %s: %w", options.ListenAddress, err)
	}
	relay.conns = conns
	for _, conn := range conns {
		relay.shards = append(relay.shards, newShard(time.Now(), relay, conn))
	}
	relay.initializeState()
	return relay, nil
}

func (r *Relay) initializeState() {
	_, _ = rand.Read(r.challengeSecret[:])
	r.metrics = newMetrics(r)
	r.options.Members.HandleMessages(membership.KindEpochStarted, r.epochs.handleEpochStarted)
}

// GetAdmissionCounts returns how many viewers have joined and resumed since the start.
func (r *Relay) GetAdmissionCounts() (joinCount, resumeCount uint64) {
	return readCounter(r.metrics.joins[kindSDK]) + readCounter(r.metrics.joins[kindWHEP]), readCounter(r.metrics.resumes)
}

// Run serves until ctx ends or a socket fails, and then closes all sessions.
func (r *Relay) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, shard := range r.shards {
		group.Go(func() error { return shard.run(ctx, r.conns[index]) })
	}
	group.Go(func() error {
		r.publishLoad(ctx)
		return nil
	})
	err := group.Wait()
	for _, conn := range r.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

func (r *Relay) publishLoad(ctx context.Context) {
	ticker := time.NewTicker(membership.LoadGossipInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			r.options.Members.UpdateSelf(func(self *membership.Member) { self.ViewerCount = int(r.viewerCount.Load()) })
		}
	}
}
