package webhook

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

// probeInterval and probeTimeout find an isolation before the records of other regions expire.
const (
	probeInterval = 5 * time.Second
	probeTimeout  = 3 * time.Second
)

// RegionProbe tells the failure of another region from the isolation of this one, which must not end the shows of
// all others. That takes three regions: with two, IsIsolated stays false.
type RegionProbe struct {
	// PeerRegions maps each other region to the node RPC addresses of a few members.
	PeerRegions map[string][]string
	ProbePeer   func(ctx context.Context, address string) error
	isIsolated  atomic.Bool
}

// IsIsolated reports whether no other region has answered the latest probe.
func (p *RegionProbe) IsIsolated() bool { return p.isIsolated.Load() }

// Run probes until ctx ends.
func (p *RegionProbe) Run(ctx context.Context) {
	if len(p.PeerRegions) > 1 {
		periodic.Run(ctx, probeInterval, func() { p.isIsolated.Store(!p.canReachPeer(ctx)) })
	}
}

func (p *RegionProbe) canReachPeer(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var hasAnswer atomic.Bool
	var probes sync.WaitGroup
	for _, addresses := range p.PeerRegions {
		for _, address := range addresses {
			probes.Go(func() {
				if p.ProbePeer(ctx, address) == nil {
					hasAnswer.Store(true)
				}
			})
		}
	}
	probes.Wait()
	return hasAnswer.Load()
}
