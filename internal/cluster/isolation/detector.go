// Package isolation decides whether a relay is cut off from its region, so that its clients should use another.
//
// Gossip needs 5 to 10 s to remove a member, and then cannot say on which side the fault lies. So each relay pings
// the region's reference relays, and is connected while most of them answer. Otherwise it calls witnesses: stores,
// gateways and relays of other regions. It is isolated if no witness answers, or if a witness reaches a connected
// relay that it cannot reach itself. In every other case no relay is known to be better, and it keeps serving.
package isolation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
)

const (
	// surveyInterval plus the duration of a failed survey is the longest detection time: 1.7 s.
	surveyInterval = 500 * time.Millisecond
	// referenceCount lets any two relays fail before their region calls witnesses.
	referenceCount = 5
	// sampledWitnessCount is how many gateways, and how many relays of other regions, a survey calls.
	sampledWitnessCount = 3
)

// Membership is the part of *membership.List that a Detector uses.
type Membership interface {
	GetSelf() membership.Member
	GetSnapshot() *membership.Snapshot
	Ping(peer *membership.Member) bool
}

// Options configures a Detector. Every field is required.
type Options struct {
	Members Membership
	// StoreAddresses and RemoteAddresses are node RPC addresses: of the region's stores, and in other regions.
	StoreAddresses, RemoteAddresses []string
	Caller                          Caller
	// OnChange is called from Run.
	OnChange func(isIsolated bool)
	Logger   *slog.Logger
}

// Detector watches one relay's contact with the other nodes.
type Detector struct {
	options Options
	// majorityTime is the start of the latest survey that most reference relays answered, or nil.
	majorityTime atomic.Pointer[time.Time]

	// Only Run uses the rest.
	isIsolated bool
	// hasHadContact distinguishes a region's only relay from one that started while it was cut off.
	hasHadContact bool
	// peers is the membership. During isolation it keeps the members that gossip removes.
	peers *membership.Snapshot
}

// NewDetector returns a Detector whose relay counts as connected until Run finds otherwise.
func NewDetector(options Options) *Detector { return &Detector{options: options} }

// Run surveys the region until ctx ends.
func (d *Detector) Run(ctx context.Context) {
	for ticks := time.Tick(surveyInterval); ; {
		d.updatePeers()
		startTime := time.Now()
		result := d.makeSurvey().run(ctx)
		if ctx.Err() != nil {
			return
		}
		d.applyVerdict(startTime, result)
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (d *Detector) updatePeers() {
	current := d.options.Members.GetSnapshot()
	d.hasHadContact = d.hasHadContact || len(current.Members) > 1
	if !d.isIsolated {
		d.peers = current
		return
	}
	members := slices.Clone(current.Members)
	for _, member := range d.peers.Members {
		if current.FindMember(member.ID) == nil {
			members = append(members, member)
		}
	}
	d.peers = membership.NewSnapshot(members, current.TopologyVersion)
}

func (d *Detector) makeSurvey() *survey {
	s := &survey{members: d.options.Members, caller: d.options.Caller, needsContact: !d.hasHadContact}
	selfID := d.options.Members.GetSelf().ID
	var gateways []string
	// The references have the lowest IDs. All relays pick the same, so only one side of a partition has a majority.
	for index := range d.peers.Members {
		switch member := &d.peers.Members[index]; {
		case member.Role == membership.RoleGateway:
			gateways = append(gateways, member.NodeAddress)
		case member.Role == membership.RoleRelay && !member.Draining && s.referenceCount < referenceCount:
			s.referenceCount++
			if member.ID != selfID {
				s.unanswered = append(s.unanswered, member)
			}
		}
	}
	s.witnesses = slices.Concat(
		d.options.StoreAddresses, sampleWitnesses(gateways), sampleWitnesses(d.options.RemoteAddresses))
	return s
}

func sampleWitnesses(addresses []string) (sample []string) {
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), sampledWitnessCount)] {
		sample = append(sample, addresses[index])
	}
	return sample
}

func (d *Detector) applyVerdict(startTime time.Time, result verdict) {
	if result == verdictMajority {
		d.majorityTime.Store(&startTime)
	}
	d.hasHadContact = d.hasHadContact || result != verdictNoContact
	isIsolated := result == verdictNoContact || result == verdictPartitioned
	if isIsolated == d.isIsolated {
		return
	}
	d.isIsolated = isIsolated
	if isIsolated {
		d.options.Logger.Error("relay is isolated, and releases its viewers and hosts", "reason", string(result))
	} else {
		d.options.Logger.Info("relay is no longer isolated", "reason", string(result))
	}
	d.options.OnChange(isIsolated)
}
