package runner

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/proxy"
	"github.com/liverelay/liverelay/internal/node/config"
)

// startStoreProxies puts a proxy between every node and each replica of its region.
func (e *execution) startStoreProxies() error {
	seeds := e.newRandom(streamProxy, 0)
	for _, client := range e.nodes {
		for index, replica := range e.listNodes(config.RoleStore, client.record.Region) {
			if replica == client {
				continue
			}
			address, err := proxy.ListenTCP(e.ctx, replica.process.Config.Store.Listen.AddrPort, seeds.Uint64(), func(random *rand.Rand) proxy.Conditions {
				return proxy.Conditions{
					Delay:   e.Scenario.Network.StoreRTTMs.DrawMilliseconds(random) / 2,
					Blocked: client.storeBlockCount.Load()+replica.storeBlockCount.Load() > 0,
				}
			})
			if err != nil {
				return err
			}
			client.process.Config.Store.Addresses[index] = address.String()
		}
	}
	return nil
}

// backbone holds the conditions between regions, which count from 1.
type backbone struct {
	mutex sync.RWMutex
	paths map[[2]int]proxy.Conditions
}

func makeRegionPair(region, otherRegion int) [2]int {
	return [2]int{min(region, otherRegion), max(region, otherRegion)}
}

func (b *backbone) getConditions(region, otherRegion int) proxy.Conditions {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	conditions := b.paths[makeRegionPair(region, otherRegion)]
	conditions.Blocked = conditions.LossPercent >= 100
	return conditions
}

// degrade adds to all paths of region. Negative values undo that.
func (b *backbone) degrade(region int, extraRTT time.Duration, lossPercent float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for pair, conditions := range b.paths {
		if pair[0] == region || pair[1] == region {
			b.paths[pair] = proxy.Conditions{Delay: conditions.Delay + extraRTT/2, LossPercent: conditions.LossPercent + lossPercent}
		}
	}
}

// cutPath drops all traffic between two regions until restore is called.
func (b *backbone) cutPath(region, otherRegion int) (restore func()) {
	addLoss := func(lossPercent float64) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		pair := makeRegionPair(region, otherRegion)
		b.paths[pair] = proxy.Conditions{Delay: b.paths[pair].Delay, LossPercent: b.paths[pair].LossPercent + lossPercent}
	}
	addLoss(100)
	return func() { addLoss(-100) }
}

// startBackbone puts a proxy at each relay's backbone address, and between regions' node RPC.
func (e *execution) startBackbone() error {
	regionCount, random, settings := len(e.scale.Relays), e.newRandom(streamBackbone, 0), &e.Scenario.Network
	e.backbone = &backbone{paths: map[[2]int]proxy.Conditions{}}
	for region := 1; region <= regionCount; region++ {
		for otherRegion := 1; otherRegion < region; otherRegion++ {
			e.backbone.paths[makeRegionPair(region, otherRegion)] = proxy.Conditions{
				Delay: settings.BackboneRTTMs.DrawMilliseconds(random) / 2, LossPercent: settings.BackboneLossPct.Draw(random),
			}
		}
	}
	if regionCount == 1 {
		return nil
	}
	peerProxies := map[peerKey]string{}
	for _, n := range e.nodes {
		if err := e.proxyPeers(n, peerProxies, random); err != nil {
			return err
		}
		if err := e.proxyBackboneAddress(n, random); err != nil {
			return err
		}
	}
	return nil
}

// proxyBackboneAddress tells a child's region by its source address, which is 127.0.region.1.
func (e *execution) proxyBackboneAddress(n *node, random *rand.Rand) (err error) {
	if !n.isRelay() {
		return nil
	}
	settings := n.process.Config
	settings.Relay.BackboneAdvertise.AddrPort, err = proxy.ListenUDP(e.ctx, n.relay.Address, random.Uint64(), func(child netip.Addr) proxy.Conditions {
		return e.backbone.getConditions(n.record.Region, int(child.As4()[2]))
	})
	if err != nil {
		return err
	}
	return settings.Node.IP.UnmarshalText(netip.AddrFrom4([4]byte{127, 0, byte(n.record.Region), 1}).AppendTo(nil))
}

// peerKey is the node RPC address of a relay as one other region reaches it.
type peerKey struct {
	clientRegion int
	address      string
}

func (e *execution) proxyPeers(n *node, proxies map[peerKey]string, random *rand.Rand) error {
	for regionIndex, region := range n.process.Config.Regions {
		for index, peer := range region.Peers {
			key := peerKey{n.record.Region, peer}
			if proxies[key] == "" {
				address, err := proxy.ListenTCP(e.ctx, netip.MustParseAddrPort(peer), random.Uint64(), func(*rand.Rand) proxy.Conditions {
					return e.backbone.getConditions(key.clientRegion, regionIndex+1)
				})
				if err != nil {
					return err
				}
				proxies[key] = address.String()
			}
			region.Peers[index] = proxies[key]
		}
	}
	return nil
}
