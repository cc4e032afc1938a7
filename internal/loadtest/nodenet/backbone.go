package nodenet

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/proxy"
)

// Backbone holds the conditions between regions, which count from 1. At first it has no delay or loss.
type Backbone struct {
	// Traffic is that of all paths.
	Traffic proxy.Traffic

	regionCount int

	mutex sync.RWMutex
	paths map[[2]int]proxy.Conditions
	// ingressLimits holds the queue that the media entering a region shares.
	ingressLimits map[int]*link.Bottleneck
}

func newBackbone(regionCount int) *Backbone {
	return &Backbone{
		regionCount: regionCount, paths: map[[2]int]proxy.Conditions{}, ingressLimits: map[int]*link.Bottleneck{},
	}
}

func makeRegionPair(region, otherRegion int) [2]int {
	return [2]int{min(region, otherRegion), max(region, otherRegion)}
}

// Conditions returns the present conditions for traffic from one region to another.
func (b *Backbone) Conditions(fromRegion, toRegion int) proxy.Conditions {
	if fromRegion == toRegion {
		return proxy.Conditions{}
	}
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	conditions := b.paths[makeRegionPair(fromRegion, toRegion)]
	conditions.Blocked = conditions.LossPercent >= 100
	conditions.Bottleneck, conditions.Traffic = b.ingressLimits[toRegion], &b.Traffic
	return conditions
}

// DegradePath adds to the round trip and the loss between two regions. Negative values undo that.
func (b *Backbone) DegradePath(region, otherRegion int, extraRTT time.Duration, lossPercent float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	pair := makeRegionPair(region, otherRegion)
	conditions := b.paths[pair]
	conditions.Delay += extraRTT / 2
	conditions.LossPercent += lossPercent
	b.paths[pair] = conditions
}

// DegradeRegion is DegradePath for all paths of region.
func (b *Backbone) DegradeRegion(region int, extraRTT time.Duration, lossPercent float64) {
	for otherRegion := 1; otherRegion <= b.regionCount; otherRegion++ {
		b.DegradePath(region, otherRegion, extraRTT, lossPercent)
	}
}

// CutPath drops all traffic between two regions until restore is called.
func (b *Backbone) CutPath(region, otherRegion int) (restore func()) {
	b.DegradePath(region, otherRegion, 0, 100)
	return func() { b.DegradePath(region, otherRegion, 0, -100) }
}

// LimitIngress passes all media that enters region through queue, until restore is called or a later limit
// replaces it.
func (b *Backbone) LimitIngress(region int, queue *link.Bottleneck) (restore func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.ingressLimits[region] = queue
	return func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.ingressLimits[region] == queue {
			delete(b.ingressLimits, region)
		}
	}
}

// proxyPeerAddress puts one proxy between each other region and node's RPC address, if node is a peer.
func (n *Network) proxyPeerAddress(node *endpoint) (err error) {
	addresses := map[int]netip.AddrPort{}
	for _, process := range n.cluster.Nodes {
		client, peers := n.endpoints[process], process.Config.Regions[node.region-1].Peers
		if client.IsRemote || client.region == node.region || !slices.Contains(peers, node.Config.RPC.Advertise.String()) {
			continue
		}
		if !addresses[client.region].IsValid() {
			addresses[client.region], err = n.listenTCP(node.Config.RPC.Advertise, func(*rand.Rand) proxy.Conditions {
				return n.Backbone.Conditions(client.region, node.region)
			})
			if err != nil {
				return err
			}
		}
		replaceAddress(peers, node.Config.RPC.Advertise, addresses[client.region])
	}
	return nil
}
