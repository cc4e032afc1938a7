// Package isolation decides whether a relay is cut off from its region, so that its clients should use another.
//
// Gossip needs 5 to 10 s to remove a member, and then cannot say on which side the fault lies. So a relay is
// connected while most of the region's relays answer its pings. It pings a random sample of them, which grows until it
// is conclusive, so no relay gets more pings than another. Without a majority it sends indirect probes through stores,
// gateways and relays of other regions. It is isolated if none of those answers, or if one reaches a connected relay
// that it cannot reach itself. In every other case no relay is known to be better, and it keeps serving.
package isolation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	// surveyInterval plus the duration of a failed survey is the longest detection time, unless the network is late: 1.7 s.
	surveyInterval = 500 * time.Millisecond
	// lateFailureCount surveys in a row must fail in a late network, because the measured delay lags behind a growing one.
	lateFailureCount = 3
	// registrantCount is how many relays register at the stores: those with the lowest IDs.
	registrantCount = 5
	// sampledProberCount is how many gateways, and how many relays of other regions, a survey calls.
	sampledProberCount = 3
	// partitionHoldTime is how long only a majority ends a proven partition. It exceeds the time in which the relays of
	// the other side regain their majority after one of them has failed.
	partitionHoldTime = 12 * time.Second
	// peerRetention is how long after an isolation, unless a majority answers, the lost members may prove to be alive.
	peerRetention = 10 * time.Minute
)

// Membership is the part of *membership.List that a Detector uses.
type Membership interface {
	GetSelf() membership.Member
	GetSnapshot() *membership.Snapshot
	Ping(peer *membership.Member) bool
	HasInputBacklog() bool
}

// Options configures a Detector. Every field but Registry and Delay is required.
type Options struct {
	Members Membership
	// StoreAddresses and RemoteAddresses are node RPC addresses: of the region's stores, and in other regions.
	StoreAddresses, RemoteAddresses []string
	Caller                          Caller
	Registry                        RegistryClient
	// Delay extends the rounds of a survey, and the time between surveys. Members.Ping must follow it too.
	Delay *netdelay.Meter
	// OnChange is called from Run.
	OnChange func(isIsolated bool)
	Logger   *slog.Logger
}

// joinState says whether gossip has met the connected relays since this relay's start.
type joinState int

const (
	// joinUnknown lasts until the registry's first answer.
	joinUnknown joinState = iota
	// joinOutside means that no registered relay has been a member. The members may be the minority of a partition.
	joinOutside
	joinComplete
)

// Detector watches one relay's contact with the other nodes.
type Detector struct {
	options Options
	// electorate is that of the latest survey, or nil.
	electorate atomic.Pointer[electorate]
	// majorityTime is the start of the latest census that most of the electorate has answered, or nil.
	majorityTime  atomic.Pointer[time.Time]
	confirmations singleflight.Group
	// isRegistrant and isConnected describe this relay in the latest survey. A majority before joinComplete may be one of
	// a minority, so it sets no isConnected, and the relay does not register.
	isRegistrant, isConnected atomic.Bool
	// registeredRelays is the latest answer of the registry, or nil.
	registeredRelays atomic.Pointer[[]membership.Member]

	// Only Run uses the rest.
	isIsolated bool
	// failureCount is the number of the latest surveys in a row whose verdicts call for isolation.
	failureCount int
	// hasHadContact distinguishes a region's only relay from one that started while it was cut off.
	hasHadContact bool
	joinState     joinState
	// peers is the membership, and the registered relays. Before retentionEndTime it keeps those that disappear.
	peers            *membership.Snapshot
	retentionEndTime time.Time
	// partitionTime is the start of the latest survey with verdictPartitioned since that with verdictMajority.
	partitionTime time.Time
}

// NewDetector returns a Detector whose relay counts as connected until Run finds otherwise.
func NewDetector(options Options) *Detector {
	return &Detector{options: options, joinState: joinUnknown}
}

// Run surveys the region until ctx ends.
func (d *Detector) Run(ctx context.Context) {
	go d.followRegistry(ctx)
	for {
		nextSurvey := periodic.After(surveyInterval)
		current := d.options.Members.GetSnapshot()
		d.updatePeers(current)
		startTime := time.Now()
		s := d.makeSurvey(current)
		result := s.run(ctx)
		if ctx.Err() != nil {
			return
		}
		d.isConnected.Store(result == verdictMajority && d.joinState == joinComplete)
		if result == verdictMajority && s.hasMajority() {
			d.majorityTime.Store(&startTime)
		}
		d.applyVerdict(startTime, d.confirmVerdict(result))
		if pause := d.options.Delay.Extend(time.Now(), 0, netdelay.DatagramRoundTrips); pause > 0 {
			nextSurvey = time.After(surveyInterval + pause)
		}
		select {
		case <-ctx.Done():
			return
		case <-nextSurvey:
		}
	}
}

// followRegistry registers a connected registrant, and tells it of the others. On each side of a partition some relays
// take themselves for registrants, so both sides learn of each other.
func (d *Detector) followRegistry(ctx context.Context) {
	isUnknown := func(relay membership.Member) bool { return d.options.Members.GetSnapshot().FindMember(relay.ID) == nil }
	for ctx.Err() == nil {
		var relays []membership.Member
		previous, isRegistrant := d.registeredRelays.Load(), d.isRegistrant.Load()
		if previous == nil || isRegistrant || slices.ContainsFunc(*previous, isUnknown) {
			var request registration
			if self := d.options.Members.GetSelf(); isRegistrant && d.isConnected.Load() {
				request = registration{self.Name, self.NodeAddress, self.GossipAddress}
			}
			relays = d.options.Registry.fetchRelays(ctx, request)
		}
		d.registeredRelays.Store(&relays)
		select {
		case <-ctx.Done():
		case <-periodic.After(registryInterval):
		}
	}
}

func (d *Detector) updatePeers(current *membership.Snapshot) {
	d.hasHadContact = d.hasHadContact || len(current.Members) > 1
	var others []membership.Member
	if registered := d.registeredRelays.Load(); registered != nil {
		others = slices.Clone(*registered)
		isMember := func(relay membership.Member) bool { return current.FindMember(relay.ID) != nil }
		if d.joinState == joinComplete || slices.ContainsFunc(others, isMember) || len(others) == 0 && !d.isIsolated {
			d.joinState = joinComplete
		} else {
			d.joinState = joinOutside
		}
	}
	if time.Now().Before(d.retentionEndTime) {
		others = addMembers(others, d.peers.Members)
	}
	d.peers = current
	if len(others) > 0 {
		d.peers = membership.NewSnapshot(addMembers(slices.Clone(current.Members), others), current.TopologyVersion)
	}
}

func (d *Detector) makeSurvey(current *membership.Snapshot) *survey {
	selfID := d.options.Members.GetSelf().ID
	var gateways []string
	relays := make([]*membership.Member, 0, len(d.peers.Members))
	for index := range d.peers.Members {
		switch member := &d.peers.Members[index]; {
		case member.Role == membership.RoleGateway:
			gateways = append(gateways, member.NodeAddress)
		case member.Role == membership.RoleRelay && !member.Draining:
			relays = append(relays, member)
		}
	}
	isSelf := func(relay *membership.Member) bool { return relay.ID == selfID }
	d.isRegistrant.Store(slices.ContainsFunc(relays[:min(len(relays), registrantCount)], isSelf))
	if d.joinState == joinOutside {
		// The few registered relays stand for a side of unknown size, so gossip's members must not outvote them.
		relays = slices.DeleteFunc(relays, func(relay *membership.Member) bool {
			return !isSelf(relay) && current.FindMember(relay.ID) != nil
		})
	}
	d.electorate.Store(newElectorate(relays, selfID))
	return &survey{
		census: newCensus(d.options.Members, d.electorate.Load()), caller: d.options.Caller, delay: d.options.Delay,
		needsContact: !d.hasHadContact, acceptsSample: !d.isIsolated,
		proberAddresses: slices.Concat(d.options.StoreAddresses,
			drawSample(gateways, sampledProberCount), drawSample(d.options.RemoteAddresses, sampledProberCount)),
	}
}

func drawSample[Element any](elements []Element, maxCount int) (sample []Element) {
	for _, index := range rand.Perm(len(elements))[:min(len(elements), maxCount)] {
		sample = append(sample, elements[index])
	}
	return sample
}

// confirmVerdict returns result, or verdictIndirectContact for one of the first failures in a late network.
func (d *Detector) confirmVerdict(result verdict) verdict {
	if result != verdictPartitioned && result != verdictNoContact {
		d.failureCount = 0
	} else if d.failureCount++; d.options.Delay.GetDelay(time.Now()) > 0 && !d.isIsolated && d.failureCount < lateFailureCount {
		// Gossip may remove the other side before the last failure, and the rest would be a majority.
		d.retentionEndTime = time.Now().Add(peerRetention)
		return verdictIndirectContact
	}
	return result
}

func (d *Detector) applyVerdict(startTime time.Time, result verdict) {
	switch result {
	case verdictMajority:
		d.partitionTime, d.retentionEndTime = time.Time{}, time.Time{}
	case verdictPartitioned:
		d.partitionTime = startTime
	}
	d.hasHadContact = d.hasHadContact || result != verdictNoContact
	isIsolated := result == verdictNoContact || startTime.Sub(d.partitionTime) < partitionHoldTime
	if isIsolated {
		d.retentionEndTime = time.Now().Add(peerRetention)
	}
	if isIsolated == d.isIsolated {
		return
	}
	d.isIsolated = isIsolated
	if isIsolated {
		d.options.Logger.Error("relay is isolated, and evicts its viewers and hosts", "reason", string(result))
	} else {
		d.options.Logger.Info("relay is no longer isolated", "reason", string(result))
	}
	d.options.OnChange(isIsolated)
}
