package isolation

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

const (
	contactInterval = time.Second
	// contactLifetime covers two checks in which the stores time out. A longer gap is a pause of this process.
	contactLifetime = 5 * time.Second
	// contactSettleTime lets gossip and the origins' refreshes arrive after contact has returned. A shorter loss of
	// contact makes no other node report an absence.
	contactSettleTime = 3 * time.Second
	// contactSampleSize is how many members a check pings if it has no store quorum.
	contactSampleSize = 16
)

// ContactMembership is the part of *membership.List that a ContactMonitor uses.
type ContactMembership interface {
	Membership
	ListDepartures() []membership.Departure
	ListMissingSeeds() []string
}

// ContactMonitor decides whether a relay or gateway may take the silence of other nodes for their death.
//
// A node has contact if it reaches a majority of the stores and one of the relays that are registered there, if any.
// Without the stores, it needs answers from most of the members that it has known.
type ContactMonitor struct {
	Members  ContactMembership
	Registry RegistryClient
	// IsContinuous is required for HasContact and GetLossTime. Otherwise checks run only while most members are missing.
	IsContinuous bool

	period atomic.Pointer[contactPeriod]
}

// contactPeriod is a series of checks with one result.
type contactPeriod struct {
	hasContact bool
	// startTime is the end of the first check, and checkTime the start of the last.
	startTime, checkTime time.Time
}

// Run checks until ctx ends.
func (m *ContactMonitor) Run(ctx context.Context) {
	update := func() {
		if count := len(m.Members.GetSnapshot().Members); m.IsContinuous || count == 1 || m.isInMinority(count) {
			m.updatePeriod(ctx)
		}
	}
	update()
	periodic.Run(ctx, contactInterval, update)
}

func (m *ContactMonitor) updatePeriod(ctx context.Context) {
	next := &contactPeriod{checkTime: time.Now()}
	next.hasContact = m.checkContact(ctx)
	next.startTime = time.Now()
	if previous := m.getPeriod(); previous != nil && previous.hasContact == next.hasContact {
		next.startTime = previous.startTime
	}
	m.period.Store(next)
}

// getPeriod returns nil if there is no recent check.
func (m *ContactMonitor) getPeriod() *contactPeriod {
	if period := m.period.Load(); period != nil && time.Since(period.checkTime) < contactLifetime {
		return period
	}
	return nil
}

func (m *ContactMonitor) checkContact(ctx context.Context) bool {
	if relays, hasQuorum := m.Registry.fetchRelays(ctx, registration{}); hasQuorum {
		return len(relays) == 0 || m.countAnswers(relays) > 0
	}
	selfID := m.Members.GetSelf().ID
	others := slices.DeleteFunc(slices.Clone(m.Members.GetSnapshot().Members),
		func(member membership.Member) bool { return member.ID == selfID })
	sample := drawSample(others, contactSampleSize)
	return !m.isInMinority(1 + m.countAnswers(sample)*len(others)/max(len(sample), 1))
}

func (m *ContactMonitor) countAnswers(members []membership.Member) int {
	var answerCount atomic.Int64
	var pings sync.WaitGroup
	for _, member := range members {
		pings.Go(func() {
			if m.Members.Ping(&member) {
				answerCount.Add(1)
			}
		})
	}
	pings.Wait()
	return int(answerCount.Load())
}

// isInMinority reports whether reachableCount members, this one included, may be at most half of the region.
func (m *ContactMonitor) isInMinority(reachableCount int) bool {
	knownCount := len(m.Members.GetSnapshot().Members) + len(m.Members.ListDepartures())
	return 2*reachableCount <= knownCount || len(m.Members.ListMissingSeeds()) > 0
}

// HasContact reports whether the node has had contact for contactSettleTime.
func (m *ContactMonitor) HasContact() bool {
	period := m.getPeriod()
	return period != nil && period.hasContact && time.Since(period.startTime) >= contactSettleTime
}

// GetLossTime returns since when the node has had no contact, or zero unless that has lasted for contactSettleTime.
func (m *ContactMonitor) GetLossTime() time.Time {
	if period := m.getPeriod(); period != nil && !period.hasContact && time.Since(period.startTime) >= contactSettleTime {
		return period.startTime
	}
	return time.Time{}
}

// HasLostGateway reports whether another gateway has disappeared, and so may be running on another side of a partition.
func (m *ContactMonitor) HasLostGateway() bool {
	return slices.ContainsFunc(m.Members.ListDepartures(), isGatewayDeparture)
}

func isGatewayDeparture(departure membership.Departure) bool {
	return departure.Role == membership.RoleGateway
}

// IsCutOff reports whether gossip has lost most of the region's members, and they may still be running.
func (m *ContactMonitor) IsCutOff() bool {
	period := m.getPeriod()
	return (period == nil || !period.hasContact) && m.isInMinority(len(m.Members.GetSnapshot().Members))
}

// IsJoining reports whether gossip has found no other member yet, although one may be about to answer or call.
func (m *ContactMonitor) IsJoining() bool {
	return len(m.Members.GetSnapshot().Members) == 1 && len(m.Members.ListDepartures()) == 0 && !m.HasContact()
}

// ListMissingNodes returns, while IsCutOff or IsJoining, the names of the lost relays, or else the missing seeds.
func (m *ContactMonitor) ListMissingNodes() (names []string) {
	if !m.IsCutOff() && !m.IsJoining() {
		return nil
	}
	for _, departure := range m.Members.ListDepartures() {
		if departure.Role == membership.RoleRelay {
			names = append(names, departure.Name)
		}
	}
	if len(names) == 0 {
		names = m.Members.ListMissingSeeds()
	}
	if len(names) == 0 && m.IsJoining() {
		return []string{"unknown members"} // This node is a seed itself.
	}
	return names
}
