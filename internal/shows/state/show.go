package state

import (
	"cmp"
	"slices"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	// absenceTimeout is twice the 30 s that ffmpeg needs to notice a lost origin.
	absenceTimeout = minute
	// showRetention is how long publishers, an end and the state ended are remembered.
	showRetention = hour
)

// show replaces Cues on a change, because snapshots share them.
type show struct {
	Name string `cbor:"1,keyasint"`
	// Publishers are in the order of their offers.
	Publishers  []publisher             `cbor:"2,keyasint,omitempty"`
	Connections []connection            `cbor:"3,keyasint,omitempty"`
	Source      succession.ConnectionID `cbor:"4,keyasint,omitzero"`
	Revision    succession.Revision     `cbor:"5,keyasint,omitzero"`

	// State, Reason and Sequence are those of the latest event.
	State    control.ShowState `cbor:"6,keyasint"`
	Reason   string            `cbor:"7,keyasint,omitzero"`
	Sequence uint64            `cbor:"8,keyasint,omitzero"`
	// Live is the publisher of the latest show.live, and Region is that of its origin.
	Live            succession.Publisher `cbor:"9,keyasint,omitzero"`
	Region          string               `cbor:"10,keyasint,omitzero"`
	HasVideoStopped bool                 `cbor:"11,keyasint,omitzero"`
	VideoSequence   uint64               `cbor:"12,keyasint,omitzero"`
	// ExitTime is the latest time at which the show lost a connection.
	ExitTime int64          `cbor:"13,keyasint,omitzero"`
	End      succession.End `cbor:"14,keyasint,omitzero"`

	Patch patch     `cbor:"15,keyasint,omitzero"`
	Cues  []cue.Cue `cbor:"16,keyasint,omitempty"`
	// Deadline is the show's entry in State.deadlines, or 0.
	Deadline int64 `cbor:"17,keyasint,omitzero"`
	// EventEndTime is End.Time as of the latest event that an operator's end has caused.
	EventEndTime int64 `cbor:"18,keyasint,omitzero"`
	// ExitReason is that of the guest.left which the next decision may cause. It is empty between commands.
	ExitReason string `cbor:"-"`

	epoch uint64
}

// decide derives the source and the state from the connections.
func (s *State) decide(sh *show) {
	source := s.pickSource(sh)
	if id := cmp.Or(source, &connection{}).Connection; id != sh.Source || source != nil && source.MinRevision > sh.Revision {
		sh.Source, sh.Revision = id, max(sh.Revision+1, succession.Revision(s.Time/millisecond))
		if source != nil {
			sh.Revision = max(sh.Revision, source.MinRevision)
		}
	}
	isReplaced := source != nil && (source.Publisher.ID != sh.Live.ID || source.Publisher.Parent != sh.Live.Parent)
	if isReplaced {
		sh.ExitReason = cmp.Or(sh.ExitReason, ReasonReplaced)
	}
	if sh.State == control.ShowStateLive && (source == nil || source.Status >= succession.StatusSilent || isReplaced) {
		s.setState(sh, control.ShowStateHostReconnecting, "")
	}
	sh.ExitReason = ""
	if source == nil || source.Status != succession.StatusSending {
		return
	}
	s.endBeforeGuest(sh, source.Publisher)
	sh.Live, sh.Region = source.Publisher, s.Sessions[source.Session].Node.Region
	if sh.State != control.ShowStateLive {
		s.setState(sh, control.ShowStateLive, "")
	}
	if sh.HasVideoStopped != source.HasVideoStopped && sh.Live.Parent == "" {
		sh.HasVideoStopped, sh.VideoSequence = source.HasVideoStopped, s.pickSequence(sh.VideoSequence)
		event := Event{Type: TypeVideoResumed, VideoSequence: sh.VideoSequence, Subject: sh.Live.Subject}
		if sh.HasVideoStopped {
			event.Type = TypeVideoStopped
		}
		s.addShowEvent(sh, event)
	}
}

// pickSequence stays below 2^53, so that JavaScript reads it exactly. It rises also if the show has been forgotten.
func (s *State) pickSequence(previous uint64) uint64 {
	return max(previous+1, uint64(s.Time/millisecond*millisecond))
}

func (s *State) setState(sh *show, state control.ShowState, reason string) {
	previous := sh.State
	sh.State, sh.Reason, sh.Sequence = state, reason, s.pickSequence(sh.Sequence)
	event := Event{Type: FormatEventType(state), Sequence: sh.Sequence, Reason: reason, Subject: sh.Live.Subject}
	if state == control.ShowStateEnded {
		sh.HasVideoStopped = false
	}
	if reason == ReasonOperator {
		event.Message, event.Time, sh.EventEndTime = sh.End.Message, sh.End.Time/millisecond, sh.End.Time
	}
	if sh.Live.Parent != "" {
		s.addGuestEvent(sh, previous, event)
	} else {
		s.addShowEvent(sh, event)
	}
}

// endShow may run long after end.Time, when the next show of the name has begun.
func (s *State) endShow(sh *show, end succession.End) {
	end.Time = min(end.Time, s.Time)
	if end.Time <= sh.End.Time && end.Cutoff <= sh.End.Cutoff {
		return
	}
	if end.Time <= sh.End.Time {
		end.Time, end.Message = sh.End.Time, sh.End.Message
	}
	end.Cutoff = max(end.Cutoff, sh.End.Cutoff)
	sh.End = end
	sh.Patch.removeUntil(end.Time)
	var last *succession.Publisher
	isLiveEnded := end.Covers(sh.Live)
	sh.Publishers = slices.DeleteFunc(sh.Publishers, func(p publisher) bool {
		if end.Covers(p.Publisher) {
			last, isLiveEnded = &p.Publisher, isLiveEnded || p.ID == sh.Live.ID
		}
		return end.Covers(p.Publisher)
	})
	for index := range sh.Connections {
		if c := &sh.Connections[index]; end.Covers(c.Publisher) || sh.findPublisher(c.Publisher.ID) == nil {
			s.closeConnection(sh, c, succession.CloseEnded)
		}
	}
	switch {
	case sh.State != control.ShowStateNotStarted && sh.Reason != ReasonOperator && isLiveEnded:
		s.setState(sh, control.ShowStateEnded, ReasonOperator)
	case last != nil && !isLiveEnded && last.Parent == "":
		// The sequence precedes those of the next show, and no other event reaches the last of a millisecond.
		sequence := min(uint64(end.Time), sh.Sequence)/1000*1000 - 1
		s.addShowEvent(sh, Event{
			Type: FormatEventType(control.ShowStateEnded), Sequence: sequence, Time: end.Time / millisecond,
			Reason: ReasonOperator, Message: end.Message, Subject: last.Subject,
		})
	}
	s.decide(sh)
}

// findDeadline returns the next time at which expireShow or removeCues has work, or never.
func (s *State) findDeadline(sh *show) int64 {
	next := int64(never)
	for _, c := range sh.Cues {
		next = min(next, c.Expiry*millisecond)
	}
	switch {
	case sh.Source != 0:
	case sh.State == control.ShowStateHostReconnecting && s.Time < sh.ExitTime+absenceTimeout:
		next = min(next, sh.ExitTime+absenceTimeout)
	case sh.State == control.ShowStateHostReconnecting:
		next = min(next, s.Time+second)
	case sh.State == control.ShowStateEnded || len(sh.Publishers) > 0 || sh.End.Time != 0:
		next = min(next, max(sh.ExitTime+absenceTimeout, sh.End.Time)+showRetention)
	case sh.Patch.getTime() != 0:
		next = min(next, max(sh.ExitTime, sh.Patch.getTime())+patchRetention)
	}
	return next
}

func (s *State) expireShow(sh *show) {
	switch {
	case sh.Source != 0 || s.Time < sh.ExitTime+absenceTimeout:
	case sh.State == control.ShowStateHostReconnecting:
		reason, lostRegion := ReasonHostAbsent, s.findLostRegion(sh, sh.ExitTime+absenceTimeout, s.Time)
		if _, isReachable := s.RegionTimes[lostRegion]; lostRegion != "" && !isReachable {
			reason = ReasonRegionUnreachable
		}
		if s.findLostRegion(sh, s.Time, s.Time-maxReturnSpread) == "" {
			s.setState(sh, control.ShowStateEnded, reason)
		}
	case s.Time >= max(sh.ExitTime+absenceTimeout, sh.End.Time)+showRetention:
		*sh = show{
			Name: sh.Name, State: control.ShowStateNotStarted, Connections: sh.Connections, Revision: sh.Revision,
			ExitTime: sh.ExitTime, Patch: sh.Patch, Cues: sh.Cues, epoch: sh.epoch,
		}
	}
	if sh.Source == 0 && s.Time >= max(sh.ExitTime, sh.Patch.getTime())+patchRetention {
		sh.Patch = patch{}
	}
}
