package node

import (
	"context"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
	"github.com/liverelay/liverelay/internal/support/metric"
	"github.com/liverelay/liverelay/internal/support/processors"
)

const showStateTimeout = time.Second

// startRoutes sets n.routes. It requires n.members.
func (n *node) startRoutes() {
	n.routes = route.NewTable(n.members.GetSelf())
	exchange := route.NewExchange(n.routes, route.Options{
		Members: n.members, RPCClient: n.rpcClient, PeerRegions: n.config.GetPeerRegions(), Logger: n.logger,
	})
	exchange.RegisterHandlers(n.rpcMux)
	n.startLoop(exchange.Run)
	n.addGauge("liverelay_routes", "Routes in this node's table, including the dead ones of the last hour.",
		func() float64 { return float64(n.routes.CountRoutes()) })
	n.addGauge("liverelay_route_links_missing", "Regions, its own included, to which this node lacks a link that it should have.",
		func() float64 { return float64(exchange.CountUnlinkedRegions()) })
	n.addCounter("liverelay_route_sent_bytes_total", "Bytes of routes and origins' heartbeats sent.", exchange.GetSentByteCount)
}

// startCascade returns the running Manager of a member that pulls shows.
func (n *node) startCascade() (*cascade.Manager, error) {
	settings := &n.config.Relay
	manager, err := cascade.NewManager(cascade.Options{
		Members: n.members, Keyring: n.Keyring, Routes: n.routes, Registry: n.registry, LocalAddress: n.config.Node.IP.Addr(),
		PeerRegions: n.config.GetPeerRegions(), RPCClient: n.rpcClient,
		FanOut: settings.FanOut, MaxShowCount: settings.MaxShows, MaxCacheSize: settings.MaxCacheMiB << 20,
		FindEnd: n.findShowEnd, GetRegionTime: n.revocations.RegionTime, Delay: &n.delay, Logger: n.logger,
	})
	if err != nil {
		return nil, err
	}
	n.addCounter("liverelay_upstream_links_opened_total", "Subscriptions sent to parent relays.", manager.GetOpenedLinkCount)
	for distance := range cascade.DistanceCount {
		metric.NewFactory(n.metrics).WithLabel("parent", distance.String()).AddCounterFunc("liverelay_pulled_bytes_total",
			"Bytes of the frames received from parent relays.", func() float64 { return float64(manager.GetPulledByteCount(distance)) })
	}
	n.addGauge("liverelay_cache_bytes", "Memory of the caches of all shows, with all copies of their frames.",
		func() float64 { return float64(manager.GetCacheSize()) })
	processors.HalveHeadroomFor(func() int { return int(manager.GetCacheSize()) })
	n.startLoop(manager.Run)
	n.startTask("links to parents", manager.RunLinks)
	return manager, nil
}

// findShowEnd is an origin.EndLookup.
func (n *node) findShowEnd(show string, issuedAt int64) (succession.End, bool) {
	isEnded := n.revocations.IsShowEnded(show, auth.Identity{IssuedAt: issuedAt})
	end, _ := n.revocations.FindShowEnd(show)
	return end, isEnded
}

func (n *node) listGuests(show string) []shows.Guest {
	routes, _ := origin.ListGuestRoutes(time.Now(), n.routes, n.findShowEnd, show)
	return origin.DescribeGuests(routes)
}

// fetchShowState is for a browser without media. A route shows that a publisher has started, also if no voter knows.
func (n *node) fetchShowState(ctx context.Context, show string) (control.ShowState, error) {
	ctx, cancel := context.WithTimeout(ctx, showStateTimeout)
	defer cancel()
	states, err := n.registry.FetchStates(ctx, []string{show})
	entry := n.routes.Find(show)
	switch {
	case err == nil && (entry.Generation == 0 || states[0] > control.ShowStateNotStarted):
		return states[0], nil
	case entry.Generation == 0:
		return control.ShowStateUnknown, err
	case entry.IsLive(time.Now()):
		return control.ShowStateLive, nil
	default:
		return control.ShowStateHostReconnecting, nil
	}
}
