package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/placement"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/overload"
	"github.com/liverelay/liverelay/internal/support/deque"
)

const (
	// movesPerInterval moves 2,000 viewers a second off a relay: less than one core of resumes elsewhere.
	movesPerInterval = 200
	// maxLeavingShare of the viewers may be in an optional move at once. Their targets then have the time to close.
	maxLeavingShare = 0.2
	// An optional move takes up to sdkMoveDuration or WHEPMoveDuration. A viewer who stays is asked again after twice
	// that time.
	sdkMoveDuration = time.Second
	// WHEPMoveDuration covers a handshake, the wait for a keyframe and its transfer. It must not exceed the 5 s for
	// which the session limit lets a session and its replacement overlap.
	WHEPMoveDuration = 5 * time.Second
	// minStayDuration spares a viewer who has resumed here another optional move.
	minStayDuration = 30 * time.Second
	// A stall is two pauses of minStallPause, at most maxStallGap apart. A CPU quota's usual period of 100 ms causes none.
	minStallPause = 150 * time.Millisecond
	maxStallGap   = time.Second
	// stallMemory covers several requests to an SDK viewer, whose notice can be lost, and one move over WHEP.
	stallMemory = 10 * time.Second
	// blindMoveDelay is how long the reason for a move must last if the viewer does not ask the target for spare
	// capacity, as with WHEP. By then gossip has shown whether the other relays have the same trouble.
	blindMoveDelay = 1500 * time.Millisecond
	// maxPlacementChecks covers a lost notice and late tickets, and stops asking a viewer who cannot move.
	maxPlacementChecks = 3
)

// Move asks a viewer to continue at another relay.
type Move struct {
	// Targets is not empty.
	Targets []control.Relay
	// IsOptional is false for an evacuation, whose request repeats in each MaintenanceInterval.
	IsOptional bool
}

// moveState is the mover's part of a Session.
type moveState struct {
	// requestTime is the latest request for an optional move.
	requestTime time.Time
	// isEvacuating is set from the session's turn in an evacuation until that ends.
	isEvacuating bool
}

// IsEvacuating reports whether the viewer has to leave the relay.
func (s *Session) IsEvacuating() bool {
	return s.audience != nil && !s.audience.evacuationStartTime.IsZero()
}

type placementCheck struct {
	session        *Session
	dueTime        time.Time
	remainingCount int
}

// mover is the only part of a relay that asks viewers to use another one. In order of priority, it evacuates, sheds
// the viewers beyond the measured capacity, and completes deferred placements.
type mover struct {
	// remainingCount is how many more moves may start in this MaintenanceInterval.
	remainingCount int
	// sheddingStartTime is zero while the relay has no viewers in excess.
	sheddingStartTime time.Time
	// longPauseTime is the end of the latest pause of minStallPause, and stallTime that of the latest stall.
	longPauseTime, stallTime time.Time
	placementChecks          deque.Deque[placementCheck]
}

// DeferPlacement moves the viewer after placement.DeferralTime, if another relay then suits its show better.
func (s *Session) DeferPlacement(now time.Time) {
	s.shard.mover.placementChecks.PushBack(placementCheck{s, now.Add(placement.DeferralTime), maxPlacementChecks})
}

func (s *Shard) moveViewers(now time.Time) {
	s.mover.remainingCount = movesPerInterval / len(s.group.shards)
	for _, audience := range s.audiences {
		s.evacuateAudience(now, audience)
	}
	s.shedViewers(now)
	s.checkPlacements(now)
}

// evacuateAudience moves only viewers. Child relays follow the membership.
func (s *Shard) evacuateAudience(now time.Time, audience *audience) {
	controller, show := s.group.Admission, audience.sessions[0].Show
	value := controller.ShowAvailability(show)
	if value.State != availability.Evacuating {
		audience.endEvacuation()
		return
	}
	audience.evacuationStartTime = cmp.Or(audience.evacuationStartTime, now)
	delaysWHEP := value.Reason == availability.ReasonShowCutOff && now.Sub(audience.evacuationStartTime) < blindMoveDelay
	// Closing a session replaces it with the last one, which a descending index has already visited.
	for index := len(audience.sessions) - 1; index >= 0; index-- {
		session := audience.sessions[index]
		hasTurn := session.move.isEvacuating || s.mover.remainingCount > 0
		if !hasTurn || session.Kind == KindChildRelay || session.Kind == KindWHEP && delaysWHEP {
			continue
		}
		move := Move{Targets: controller.PickAlternates(session.Show, session.ID[:])}
		if len(move.Targets) == 0 {
			return
		}
		session.Activity.MoveReason = value.Reason.String()
		if session.peer.RequestMove(now, move); !session.move.isEvacuating {
			session.move.isEvacuating = true
			s.mover.remainingCount--
		}
	}
}

func (a *audience) endEvacuation() {
	if a.evacuationStartTime.IsZero() {
		return
	}
	a.evacuationStartTime = time.Time{}
	for _, session := range a.sessions {
		session.move.isEvacuating = false
	}
}

// recordPause needs two long pauses for a stall. When all relays get a CPU quota, the first round of hints takes one such
// pause, and each relay can look slow beside the others' older reports.
func (m *mover) recordPause(now time.Time, pause time.Duration) {
	if pause < minStallPause {
		return
	}
	if now.Sub(m.longPauseTime)-pause < maxStallGap {
		m.stallTime = now
	}
	m.longPauseTime = now
}

// isStalling reports whether the shard has lately stalled, on a relay that is slow for its region. All viewers should then
// move: the hints keep them from leaving by themselves, and a measured capacity does not account for pauses. See
// journal/slow-machines.md.
func (s *Shard) isStalling(now time.Time) bool {
	return len(s.audiences) > 0 && now.Sub(s.mover.stallTime) < stallMemory &&
		s.group.Cascade.Balancer().IsSlowLag(s.group.Lag.GetLag(now))
}

// chooseStallShare returns the share of the viewers that may leave a stalling relay at once. If the other relays have just
// become slow too, each of them gets no more requests than from ordinary shedding.
func (s *Shard) chooseStallShare() float64 {
	balancer := s.group.Cascade.Balancer()
	if balancer.ViewerCount() < overload.MinViewerCount {
		return 1
	}
	return min(maxLeavingShare*float64(balancer.CountOpenRelays()), 1)
}

// shedViewers moves SDK viewers before WHEP viewers, and the most degraded first.
func (s *Shard) shedViewers(now time.Time) {
	share, isStalling := min(s.group.Admission.Overload.Plan().MoveShare, maxLeavingShare), s.isStalling(now)
	if isStalling {
		share = s.chooseStallShare()
	}
	if share == 0 {
		s.mover.sheddingStartTime = time.Time{}
		return
	}
	s.mover.sheddingStartTime = cmp.Or(s.mover.sheddingStartTime, now)
	candidates, viewerCount, leavingCount := s.listMoveCandidates(now, isStalling)
	slices.SortFunc(candidates, func(a, b *Session) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.rank(), b.rank()), slices.Compare(a.ID[:], b.ID[:]))
	})
	excessCount := int(math.Ceil(share * float64(viewerCount)))
	delaysWHEP := now.Sub(s.mover.sheddingStartTime) < blindMoveDelay
	for _, session := range candidates {
		if leavingCount >= excessCount || s.mover.remainingCount == 0 || delaysWHEP && session.Kind == KindWHEP {
			return
		}
		if s.suggestMove(now, session, "overload") {
			leavingCount++
		}
	}
}

func (s *Shard) listMoveCandidates(now time.Time, isStalling bool) (candidates []*Session, viewerCount, leavingCount int) {
	for _, audience := range s.audiences {
		first := audience.sessions[0]
		hasTarget := len(s.group.Admission.PickOpenRelays(first.Show, first.ID[:])) > 0
		for _, session := range audience.sessions {
			if session.state != StateActive || session.Kind == KindChildRelay {
				continue
			}
			viewerCount++
			duration := sdkMoveDuration
			if session.Kind == KindWHEP {
				duration = WHEPMoveDuration
			}
			mustStay := !isStalling && session.Epoch > 0 && now.Sub(session.firstPollTime) < minStayDuration
			switch elapsed := now.Sub(session.move.requestTime); {
			case elapsed < duration:
				leavingCount++
			case hasTarget && elapsed >= 2*duration && !mustStay && !session.isStarting(now):
				candidates = append(candidates, session)
			}
		}
	}
	return candidates, viewerCount, leavingCount
}

func (s *Shard) checkPlacements(now time.Time) {
	checks := &s.mover.placementChecks
	for checks.Len() > 0 && !now.Before(checks.At(0).dueTime) && s.mover.remainingCount > 0 {
		check := checks.PopFront()
		session := check.session
		if session.state == StateActive {
			if _, shouldMove := s.group.Admission.PlaceViewer(session.Show, session.ID[:]); !shouldMove {
				continue
			}
			s.suggestMove(now, session, "placement")
		}
		if session.state != StateClosed && check.remainingCount > 1 {
			checks.PushBack(placementCheck{session, now.Add(placement.DeferralTime), check.remainingCount - 1})
		}
	}
}

// suggestMove asks for an optional move if an open relay exists, and reports whether it has asked.
func (s *Shard) suggestMove(now time.Time, session *Session, reason string) bool {
	targets := s.group.Admission.PickOpenRelays(session.Show, session.ID[:])
	move := Move{Targets: targets, IsOptional: true}
	if len(targets) == 0 || !session.peer.RequestMove(now, move) {
		return false
	}
	session.move.requestTime = now
	session.Activity.MoveReason = reason
	s.mover.remainingCount--
	return true
}
