package shard

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/relay/admission"
)

// While the uplink is congested, each check moves one in shedDivisor viewers: 10% a second, and about a third by the
// time that the senders' signal from one overload has expired.
const shedDivisor = 20

// CongestionReporter is a Peer that sends with congestion control.
type CongestionReporter interface {
	IsCongested(now time.Time) bool
}

// checkUplink reports the viewers' congestion, and moves some away if the relay's uplink causes it. Only SDK viewers
// move, because they keep playing until another relay has admitted them.
func (s *Shard) checkUplink(now time.Time) {
	var sample admission.CongestionSample
	var movable []*Session
	for session := range s.sessions {
		reporter, ok := session.peer.(CongestionReporter)
		if !ok || session.state != StateActive || session.Kind.Role() != admission.RoleViewer {
			continue
		}
		isCongested := reporter.IsCongested(now)
		sample.AddViewer(session.peer.Path().Remote.Addr(), isCongested)
		if isCongested && session.Kind == KindSDK && !session.IsMoving {
			movable = append(movable, session)
		}
	}
	if !s.group.Admission.Uplink.RecordSample(now, slices.Index(s.group.shards, s), sample) {
		return
	}
	for _, session := range movable[:(len(movable)+shedDivisor-1)/shedDivisor] {
		session.IsMoving = true
		session.peer.RequestMove(now)
	}
}
