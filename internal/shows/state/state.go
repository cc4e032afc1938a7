// Package state is the registry's state machine: the publishers, state, cues and settings of every show, and the events
// that the backend has not confirmed. It reads no clock and does no I/O, so every voter derives the same state from the
// log. Times are Unix microseconds on the log's clock. journal/registry.md gives the reasons.
package state

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	millisecond = int64(time.Millisecond / time.Microsecond)
	second      = 1000 * millisecond
	minute      = 60 * second
	hour        = 60 * minute
	never       = math.MaxInt64

	// maxShowCount has room for the settings of 100,000 shows a day. It limits only the backend's commands, because a
	// publisher is on air already when it is reported.
	maxShowCount = 1_000_000
)

// State is not safe for concurrent use.
type State struct {
	header
	shows   *btree.Map[string, *show]
	outbox  *btree.Map[Serial, *Event]
	usedIDs usedIDs

	// The other fields follow from those above.
	deadlines    *btree.BTreeG[deadline]
	sessionShows map[SessionID]map[string]bool
	// waitingShows have a connection with IsSourceSilent.
	waitingShows map[string]bool
	cueSize      int
	// epoch counts the snapshots. A show of an earlier epoch may belong to one, and is copied before a change.
	epoch   uint64
	effects Effects
}

// header is the part of a State that each snapshot copies.
type header struct {
	Time     int64                 `cbor:"1,keyasint"`
	Sessions map[SessionID]Session `cbor:"2,keyasint"`
	// RegionTimes says since when each region has had an open session. It lacks the unreachable regions.
	RegionTimes       map[string]int64 `cbor:"3,keyasint"`
	LastSerial        Serial           `cbor:"4,keyasint"`
	DroppedEventCount uint64           `cbor:"5,keyasint"`
	// GatewayOutages has at least those that began within twice unreachableTimeout.
	GatewayOutages []gatewayOutage `cbor:"6,keyasint,omitempty"`
}

type deadline struct {
	time int64
	show string
}

// New returns the state of an empty log.
func New() *State {
	isEarlier := func(a, b deadline) bool { return cmp.Or(cmp.Compare(a.time, b.time), cmp.Compare(a.show, b.show)) < 0 }
	return &State{
		header: header{Sessions: map[SessionID]Session{}, RegionTimes: map[string]int64{}},
		shows:  btree.NewMap[string, *show](0), outbox: btree.NewMap[Serial, *Event](0),
		deadlines:    btree.NewBTreeGOptions(isEarlier, btree.Options{NoLocks: true}),
		sessionShows: map[SessionID]map[string]bool{}, waitingShows: map[string]bool{},
	}
}

// Apply executes the log's next command, whose entry has the time now. It retains command.
func (s *State) Apply(now int64, command *Command) Effects {
	s.Time, s.effects = max(s.Time, now), Effects{}
	switch {
	case command.PostCue != nil:
		s.applyRequest(command.Show, func(sh *show) *Refusal { return s.postCue(sh, *command.PostCue) })
	case command.DeleteCue != "":
		s.updateShow(command.Show, func(sh *show) { s.removeCues(sh, command.DeleteCue) })
	case command.Patch != nil:
		s.applyRequest(command.Show, func(sh *show) *Refusal {
			sh.Patch.merge(min(cmp.Or(command.PatchTime, s.Time), s.Time), command.Patch)
			return nil
		})
	case command.End != nil:
		s.updateShow(command.Show, func(sh *show) { s.endShow(sh, *command.End) })
	case command.Reports != nil:
		s.applyReports(command.Reports)
	case command.CloseSession != 0:
		s.closeSession(command.CloseSession, false)
	case command.ExpireSession != 0:
		s.closeSession(command.ExpireSession, true)
	case command.Suspect != nil:
		s.suspectConnections(command.Suspect)
	case command.AdvanceTime:
		s.advanceTime()
	case command.PostEvent != nil:
		s.addEventOnce(*command.PostEvent)
	}
	for _, serial := range command.AcknowledgeEvents {
		s.outbox.Delete(serial)
	}
	for _, imported := range command.Import {
		s.updateShow(imported.Show, func(sh *show) { s.importShow(sh, imported) })
	}
	return s.effects
}

// applyRequest is updateShow for a change that the registry may refuse.
func (s *State) applyRequest(name string, change func(*show) *Refusal) {
	if s.shows.Len() >= maxShowCount && s.findShow(name) == &unknownShow {
		s.effects.Refusal = newRefusal(http.StatusTooManyRequests, "the registry holds its limit of %d shows", maxShowCount)
		return
	}
	s.updateShow(name, func(sh *show) { s.effects.Refusal = change(sh) })
}

var unknownShow = show{State: control.ShowStateNotStarted}

// findShow returns a show that the caller must not change.
func (s *State) findShow(name string) *show {
	sh, _ := s.shows.Get(name)
	return cmp.Or(sh, &unknownShow)
}

// updateShow is the only way to change a show. A show without a connection or a deadline is forgotten.
func (s *State) updateShow(name string, change func(*show)) {
	sh := s.findShow(name)
	if sh == &unknownShow || sh.epoch != s.epoch {
		sh = new(*sh)
		sh.Name, sh.epoch = name, s.epoch
		sh.Publishers, sh.Connections = slices.Clone(sh.Publishers), slices.Clone(sh.Connections)
		s.shows.Set(name, sh)
	}
	change(sh)
	s.effects.ChangedShows = append(s.effects.ChangedShows, name)
	// A deadline that is too early costs one more visit, so most changes leave it alone.
	switch next := s.findDeadline(sh); {
	case next == never && len(sh.Connections) == 0:
		s.setDeadline(sh, 0)
		s.shows.Delete(name)
	case next != never && (sh.Deadline == 0 || next < sh.Deadline):
		s.setDeadline(sh, max(next, s.Time+1))
	}
}

func (s *State) setDeadline(sh *show, next int64) {
	s.deadlines.Delete(deadline{sh.Deadline, sh.Name})
	if sh.Deadline = next; next != 0 {
		s.deadlines.Set(deadline{next, sh.Name})
	}
}

// IsDeadlineDue reports whether AdvanceTime has work at now.
func (s *State) IsDeadlineDue(now int64) bool {
	first, hasDeadline := s.deadlines.Min()
	oldest, _, hasEvent := s.outbox.Min()
	return hasDeadline && first.time <= now || hasEvent && int64(oldest)+eventLifetime <= now || s.usedIDs.hasExpiredTable(now)
}

func (s *State) advanceTime() {
	for first, found := s.deadlines.Min(); found && first.time <= s.Time; first, found = s.deadlines.Min() {
		s.updateShow(first.show, func(sh *show) {
			s.setDeadline(sh, 0)
			s.removeCues(sh, "")
			s.expireShow(sh)
		})
	}
	s.dropEvents()
	s.usedIDs.dropExpiredTables(s.Time)
	s.effects.ChangedShows = nil // An origin expires cues by itself, and the rest concerns shows without a source.
}
