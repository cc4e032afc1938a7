package audience

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/hedge"
)

const (
	// After passTimeout, a tap goes on without a pass.
	passTimeout = 100 * time.Millisecond
	// backendTimeout is longer, because cancelling a request closes its connection.
	backendTimeout = time.Second
	// backendConnectionCount per gateway lets 5,000 requests a second take 12 ms each.
	backendConnectionCount = 64
)

// mismatchedAddress is only ever named in a token. It is reserved for documentation (RFC 5737).
var mismatchedAddress = netip.MustParseAddr("192.0.2.1")

// fetchPass acts as the app's backend: it exchanges a token with the viewer's address for a pass. If token is
// empty, it signs one.
func (a *Audience) fetchPass(
	region int, show string, address netip.Addr, token string,
) (string, *control.PassDocument, error) {
	type result struct {
		token string
		pass  *control.PassDocument
	}
	fetched, err := hedge.Call(context.Background(), a.orderPassServers(region),
		func(_ context.Context, client *passClient) (fetched result, err error) {
			if client.region != region {
				time.Sleep(a.GetBackboneRTT(region, client.region)) // The backend keeps its connections open.
			}
			// An overloaded backend must not work for taps that have gone on without a pass.
			select {
			case client.slots <- struct{}{}:
				defer func() { <-client.slots }()
			case <-time.After(passTimeout):
				return fetched, context.DeadlineExceeded
			}
			if fetched.token = token; token == "" {
				if fetched.token, err = a.SignAddressedToken(show, address); err != nil {
					return fetched, hedge.MarkFinal(err)
				}
			}
			fetched.pass, err = client.fetchPass(show, fetched.token)
			return fetched, err
		})
	return fetched.token, fetched.pass, err
}

// orderPassServers returns the gateways of region, and then those of the other regions by distance. As behind a load
// balancer, a region's gateway with the fewest open requests is first.
func (a *Audience) orderPassServers(region int) (servers []*hedge.Server[*passClient]) {
	for _, next := range a.SortRegions(region) {
		servers = append(servers, a.passServers[next-1]...)
		slices.SortStableFunc(servers[len(servers)-len(a.passServers[next-1]):], func(x, y *hedge.Server[*passClient]) int {
			return len(x.Target.slots) - len(y.Target.slots)
		})
	}
	return servers
}

// SortRegions returns region, and then the others with gateways by their round trip from it, as an operator lists them.
func (s *Service) SortRegions(region int) []int {
	regions := []int{region}
	for index := range s.GatewayURLs {
		if index+1 != region {
			regions = append(regions, index+1)
		}
	}
	slices.SortStableFunc(regions[1:], func(x, y int) int {
		return cmp.Compare(s.GetBackboneRTT(region, x), s.GetBackboneRTT(region, y))
	})
	return regions
}

// newTapRandom returns a random stream for the viewer's tap with tapNumber, which counts from 1.
func (v *viewer) newTapRandom(stream uint64, tapNumber int) *rand.Rand {
	const tapNumberShift = 32
	return v.newRandom(stream, tapNumber<<tapNumberShift|v.record.ID)
}

// drawPassAddress returns the address that the backend names in the token of a tap.
func (v *viewer) drawPassAddress(tapNumber int, ownAddress netip.Addr) (address netip.Addr, getsPass bool) {
	random := v.newTapRandom(streamPass, tapNumber)
	if random.Float64() < v.Scenario.Audience.NoPassShare {
		return address, false
	}
	if random.Float64() < v.Scenario.Network.AddressMismatchShare {
		return mismatchedAddress, true
	}
	return ownAddress, true
}

// obtainPass sets p.pass unless the tap gets none, and then calls proceed unless the player has stopped.
func (p *sdkPlayer) obtainPass(now time.Time, proceed func(now time.Time)) {
	address, getsPass := p.drawPassAddress(len(p.record.Taps), p.reportedAttachment.Address())
	if getsPass {
		p.meter.hasMatchingPass = address != mismatchedAddress
	}
	if !getsPass || p.pass != nil {
		proceed(now)
		return
	}
	p.awaitsPass = true
	endWait := func(now time.Time) {
		if p.awaitsPass {
			p.awaitsPass = false
			p.ownTap.LacksPass = p.pass == nil
			p.device.RequestPoll()
			proceed(now)
		}
	}
	p.worker.Schedule(now.Add(passTimeout), endWait)
	region, show := p.record.Region, p.ShowNames[p.show-1]
	signedToken := p.firstPassToken
	p.firstPassToken = ""
	go func() {
		token, pass, err := p.fetchPass(region, show, address, signedToken)
		p.worker.Post(func(now time.Time) {
			if err == nil && p.awaitsPass {
				p.token = token
				p.pass = pass
			}
			endWait(now)
		})
	}()
}

// PickGatewayURL returns a random gateway of region, as its name would resolve.
func (s *Service) PickGatewayURL(region int) string {
	urls := s.GatewayURLs[region-1]
	return urls[rand.IntN(len(urls))]
}

func (a *Audience) usesPasses() bool { return a.Client != record.ClientWHEP && len(a.GatewayURLs) > 0 }
