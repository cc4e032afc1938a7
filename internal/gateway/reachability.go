package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/probe"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

const (
	// probeRoundInterval is how soon a new relay is probed, and how often an unreachable one.
	probeRoundInterval = 500 * time.Millisecond
	// The other relays are probed once per probeSpacing times the member count, which bounds a gateway to 40 relays
	// a second. In a small region, passes then stop naming a dead relay first several seconds before gossip removes it.
	probeSpacing = 25 * time.Millisecond
	// probeTimeout allows for four transmissions.
	probeTimeout = 900 * time.Millisecond
	// A relay that has answered before is logged and reported only after reportDelay, because an overloaded one drops probes.
	reportDelay = 10 * time.Second
)

// addressResult is the last probe of one advertised address.
type addressResult struct {
	address    netip.AddrPort
	err        error
	isIsolated bool
}

// relayResult is the last probe of all addresses of one relay process.
type relayResult struct {
	relay     membership.Member
	probeTime time.Time
	addresses []addressResult
	// outage is shared by the results of one process.
	outage *outage
}

// outage describes the failed probes since the last one that a relay process has passed.
type outage struct {
	// gracePeriod is 0 for a process that has never answered, and else reportDelay.
	gracePeriod time.Duration
	// startTime is zero while the process answers.
	startTime  time.Time
	isReported bool
}

// ReachabilityMonitor finds the relays that do not answer at the addresses that they advertise to clients.
//
// A gateway may have no route to those addresses at all, for example behind a NAT without hairpinning. So a
// relay is unreachable only if it is silent in an address family in which another relay answers.
type ReachabilityMonitor struct {
	// ReportUnreachable, if set before Run, is called after each round that has found persistently unreachable relays.
	ReportUnreachable func([]ids.RelayID)
	// Delay, if set before Run, extends the timeout of a probe and the time between rounds.
	Delay *netdelay.Meter

	getMembers    func() []membership.Member
	identifyRelay func(ctx context.Context, address string) (probe.Answer, error)
	logger        *slog.Logger
	gauge         *prometheus.GaugeVec
	// unreachable is replaced after each round, and read by any goroutine.
	unreachable atomic.Pointer[map[ids.RelayID]bool]
	results     map[ids.RelayID]relayResult
}

// NewReachabilityMonitor returns a monitor for which every relay is reachable until Run finds otherwise.
func NewReachabilityMonitor(
	getMembers func() []membership.Member, registerer prometheus.Registerer, logger *slog.Logger,
) *ReachabilityMonitor {
	m := &ReachabilityMonitor{getMembers: getMembers, identifyRelay: probe.IdentifyRelay, logger: logger}
	m.gauge = promauto.With(registerer).NewGaugeVec(prometheus.GaugeOpts{
		Name: "liverelay_gateway_relay_unreachable", Help: "1 if the relay does not answer at its advertised address.",
	}, []string{"relay"})
	m.unreachable.Store(&map[ids.RelayID]bool{})
	return m
}

// IsUnreachable reports the result of the last round. It also covers a relay that has answered that it is isolated: that
// redirects every client, for seconds before gossip removes it.
func (m *ReachabilityMonitor) IsUnreachable(id ids.RelayID) bool {
	return (*m.unreachable.Load())[id]
}

// Run probes the relays until ctx ends.
func (m *ReachabilityMonitor) Run(ctx context.Context) {
	for {
		results := m.probeRelays(ctx)
		if ctx.Err() != nil {
			return
		}
		m.publishResults(results)
		select {
		case <-ctx.Done():
			return
		case <-time.After(m.Delay.Extend(time.Now(), probeRoundInterval, netdelay.ConnectionRoundTrips)):
		}
	}
}

// probeRelays returns a result for each relay that has started, and reuses those that are still valid.
func (m *ReachabilityMonitor) probeRelays(ctx context.Context) map[ids.RelayID]relayResult {
	ctx, cancel := m.Delay.WithTimeout(ctx, probeTimeout, netdelay.DatagramRoundTrips)
	defer cancel()
	var probes sync.WaitGroup
	results := map[ids.RelayID]relayResult{}
	members := m.getMembers()
	resultLifetime := time.Duration(len(members)) * probeSpacing
	for _, relay := range members {
		if relay.Role != membership.RoleRelay || relay.Fingerprint == "" || relay.Draining {
			continue
		}
		last := m.results[relay.ID]
		isSameProcess := last.relay.Fingerprint == relay.Fingerprint
		if isSameProcess && time.Since(last.probeTime) < resultLifetime && !m.IsUnreachable(relay.ID) {
			results[relay.ID] = last
			continue
		}
		addresses := make([]addressResult, len(relay.MediaAddresses))
		result := relayResult{relay: relay, probeTime: time.Now(), addresses: addresses, outage: &outage{}}
		if isSameProcess {
			result.outage = last.outage
		}
		results[relay.ID] = result
		for index, address := range relay.MediaAddresses {
			probes.Go(func() {
				answer, err := m.identifyRelay(ctx, address.String())
				if err == nil && answer.Relay != relay.ID {
					err = errors.New("answered by another relay")
				}
				addresses[index] = addressResult{address, err, answer.IsIsolated}
			})
		}
	}
	probes.Wait()
	return results
}

func (m *ReachabilityMonitor) publishResults(results map[ids.RelayID]relayResult) {
	routableFamilies := addressFamilies{}
	for _, result := range results {
		routableFamilies.addAnswered(result)
	}
	unreachable := map[ids.RelayID]bool{}
	var reported []ids.RelayID
	for id, result := range results {
		err := result.findFailure(routableFamilies)
		unreachable[id] = err != nil || slices.ContainsFunc(result.addresses, func(a addressResult) bool { return a.isIsolated })
		if m.updateOutage(result, err); result.outage.isReported {
			reported = append(reported, id)
		}
	}
	m.unreachable.Store(&unreachable)
	if len(reported) > 0 && m.ReportUnreachable != nil {
		m.ReportUnreachable(reported)
	}
	for id, result := range m.results {
		if _, isMember := results[id]; !isMember {
			m.gauge.DeleteLabelValues(result.relay.Name)
		}
	}
	for _, result := range results {
		value := 0.0
		if !result.outage.startTime.IsZero() {
			value = 1
		}
		m.gauge.WithLabelValues(result.relay.Name).Set(value)
	}
	m.results = results
}

// updateOutage takes the failure of result, or nil. It logs each outage once.
func (m *ReachabilityMonitor) updateOutage(result relayResult, err error) {
	o := result.outage
	if err == nil {
		if o.isReported {
			m.logger.Info("relay is no longer tried last", "relay", result.relay.Name)
		}
		*o = outage{gracePeriod: reportDelay}
		return
	}
	if o.startTime.IsZero() {
		o.startTime = result.probeTime
	}
	if !o.isReported && result.probeTime.Sub(o.startTime) >= o.gracePeriod {
		o.isReported = true
		m.logger.Warn("relay does not answer at its relay.advertise address, and is tried last",
			"relay", result.relay.Name, "error", err)
	}
}

// addressFamilies is a set of address lengths in bits.
type addressFamilies map[int]bool

func (r addressResult) family() int { return r.address.Addr().Unmap().BitLen() }

func (f addressFamilies) addAnswered(result relayResult) {
	for _, address := range result.addresses {
		if address.err == nil {
			f[address.family()] = true
		}
	}
}

// findFailure returns the error of an address in a routable family in which the relay has not answered.
func (r relayResult) findFailure(routableFamilies addressFamilies) error {
	answeredFamilies := addressFamilies{}
	answeredFamilies.addAnswered(r)
	for _, result := range r.addresses {
		if routableFamilies[result.family()] && !answeredFamilies[result.family()] {
			return fmt.Errorf("%s: %w", result.address, result.err)
		}
	}
	return nil
}
