package webhook

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/support/periodic"
)

// probeInterval and probeTimeout find an isolation before the records of other regions expire. Two probes find a
// partition before another region reports an absence.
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
	// isSilent maps each region to whether it has not answered the latest probe.
	isSilent sync.Map
	// lossTime is the result of GetLossTime, or nil.
	lossTime atomic.Pointer[time.Time]
}

// IsIsolated reports whether no other region has answered the latest probe.
func (p *RegionProbe) IsIsolated() bool { return p.isIsolated.Load() }

// IsSilent reports whether region is another one, and has not answered the latest probe.
func (p *RegionProbe) IsSilent(region string) bool {
	isSilent, _ := p.isSilent.Load(region)
	return isSilent == true
}

// GetLossTime returns since when other regions may take this one for dead, or zero unless two probes have shown that.
// One silent region among several does not count: it is dead or isolated, or hears of this one from a third.
func (p *RegionProbe) GetLossTime() time.Time {
	if lossTime := p.lossTime.Load(); lossTime != nil {
		return *lossTime
	}
	return time.Time{}
}

// Run probes until ctx ends.
func (p *RegionProbe) Run(ctx context.Context) {
	regionCount := len(p.PeerRegions)
	if regionCount == 0 {
		return
	}
	var firstLossTime *time.Time
	periodic.Run(ctx, probeInterval, func() {
		silentCount := p.probeRegions(ctx)
		p.isIsolated.Store(regionCount > 1 && silentCount == regionCount)
		if silentCount < min(2, regionCount) {
			firstLossTime = nil
			p.lossTime.Store(nil)
			return
		}
		p.lossTime.Store(firstLossTime)
		firstLossTime = cmp.Or(firstLossTime, new(time.Now()))
	})
}

func (p *RegionProbe) probeRegions(ctx context.Context) (silentCount int) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var answers sync.Map
	var probes sync.WaitGroup
	for region, addresses := range p.PeerRegions {
		for _, address := range addresses {
			probes.Go(func() {
				if p.ProbePeer(ctx, address) == nil {
					answers.Store(region, true)
				}
			})
		}
	}
	probes.Wait()
	for region := range p.PeerRegions {
		_, hasAnswered := answers.Load(region)
		p.isSilent.Store(region, !hasAnswered)
		if !hasAnswered {
			silentCount++
		}
	}
	return silentCount
}
