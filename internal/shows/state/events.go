package state

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

// The values of Event.Reason, and those of Event.Type that are no state.
const (
	ReasonOperator          = "operator"
	ReasonHostAbsent        = "host_absent"
	ReasonRegionUnreachable = "region_unreachable"

	TypeVideoStopped = "show.video_stopped"
	TypeVideoResumed = "show.video_resumed"
)

const (
	eventLifetime = 24 * hour
	// maxEventCount has room for a day of 100,000 shows with 10 events each. Beyond it, the oldest event is dropped.
	maxEventCount = 1_000_000
)

// Serial is an event's position in the outbox. It is at least the time of its addition, so a recovered group repeats none.
type Serial uint64

// Event is the content of one webhook.
type Event struct {
	// ID is the header webhook-id.
	ID   string `cbor:"1,keyasint"`
	Type string `cbor:"2,keyasint"`
	Show string `cbor:"3,keyasint"`
	// Time is in Unix milliseconds. PostEvent replaces 0 by the log's time.
	Time int64 `cbor:"4,keyasint"`
	// Sequence orders the changes of the show's state, and VideoSequence those of its video. The other one is 0, so a
	// backend that keeps the highest Sequence takes no other event for a state.
	Sequence      uint64 `cbor:"5,keyasint,omitzero"`
	VideoSequence uint64 `cbor:"6,keyasint,omitzero"`
	// Reason is set for an end, and Message is the operator's text for it.
	Reason  string `cbor:"7,keyasint,omitzero"`
	Message string `cbor:"8,keyasint,omitzero"`
	// Subject is the claim sub of the publisher's token.
	Subject string `cbor:"9,keyasint,omitzero"`
	// Data is a JSON object with the further fields of a posted event.
	Data json.RawMessage `cbor:"10,keyasint,omitzero"`
	// Guest is set in the events of a guest of Show, which GuestSequence orders.
	Guest         string `cbor:"11,keyasint,omitzero"`
	GuestSequence uint64 `cbor:"12,keyasint,omitzero"`
}

// FormatEventType returns the Event.Type of a change to state.
func FormatEventType(state control.ShowState) string { return "show." + state.String() }

// completeEvent sets the ID without the show's name, because a webhook-id must not contain a full stop.
func completeEvent(sh *show, event Event) Event {
	event.Show, event.ID = sh.Name, fmt.Sprintf("msg_%016x_%d", xxhash.Sum64String(sh.Name), event.Sequence)
	if event.VideoSequence != 0 {
		event.ID += fmt.Sprint("_", event.VideoSequence)
	}
	return event
}

func (s *State) addShowEvent(sh *show, event Event) { s.addEvent(completeEvent(sh, event)) }

func (s *State) addEvent(event Event) {
	event.Time = cmp.Or(event.Time, s.Time/millisecond)
	s.LastSerial = max(s.LastSerial+1, Serial(s.Time))
	s.outbox.Load(s.LastSerial, &event)
	s.dropEvents()
}

func (s *State) addEventOnce(event Event) {
	hash := hashID("", event.ID)
	if _, isUsed := s.usedIDs.find(s.Time, hash); !isUsed {
		s.usedIDs.add(s.Time, hash, 0, s.Time)
		s.addEvent(event)
	}
}

func (s *State) dropEvents() {
	for {
		oldest, _, found := s.outbox.Min()
		if !found || s.outbox.Len() <= maxEventCount && s.Time < int64(oldest)+eventLifetime {
			return
		}
		s.outbox.Delete(oldest)
		s.DroppedEventCount++
	}
}

// FindEvent returns the oldest undelivered event whose serial is at least first, or nil. The caller must not change it.
func (s *State) FindEvent(first Serial) (serial Serial, event *Event) {
	s.outbox.Ascend(first, func(key Serial, value *Event) bool {
		serial, event = key, value
		return false
	})
	return serial, event
}

// ImportedShow is what the show log of an earlier release holds of a show. Every store may import it, in any order.
type ImportedShow struct {
	Show string `cbor:"1,keyasint"`
	// Cues include the expired ones, for their IDs.
	Cues []cue.Cue `cbor:"2,keyasint,omitempty"`
	// Latest is the event with the highest sequence, or zero. Events need only Type, Time, Sequence and Reason.
	Latest      Event        `cbor:"3,keyasint,omitzero"`
	Undelivered []Event      `cbor:"4,keyasint,omitempty"`
	Replacement *Replacement `cbor:"5,keyasint,omitzero"`
}

// Replacement has the tokens that publishers up to Successor have replaced. They may have been connected until ExitTime.
type Replacement struct {
	Tokens    []succession.TokenDigest `cbor:"1,keyasint"`
	Successor succession.PublisherID   `cbor:"2,keyasint"`
	ExitTime  int64                    `cbor:"3,keyasint"`
}

// importedIssueTime is the TokenIssuedAt of an imported publisher, so that an end covers it only by its ID.
const importedIssueTime = math.MaxInt64

func (s *State) importReplacement(sh *show, replacement Replacement) {
	for index, token := range replacement.Tokens {
		replaced := succession.Publisher{ID: replacement.Successor - succession.PublisherID(index+1), Token: token, TokenIssuedAt: importedIssueTime}
		if sh.End.Covers(replaced) {
			continue
		}
		if sh.findPublisher(replaced.ID) == nil {
			sh.addPublisher(publisher{Publisher: replaced, IsWaiting: true})
		}
		sh.recordExit(replaced.ID, min(replacement.ExitTime, s.Time))
	}
}

func (s *State) importShow(sh *show, imported ImportedShow) {
	if imported.Replacement != nil {
		s.importReplacement(sh, *imported.Replacement)
	}
	for _, c := range slices.SortedFunc(slices.Values(imported.Cues), cue.Compare) {
		_, isUsed := s.usedIDs.find(s.Time, hashID(sh.Name, c.ID))
		if !isUsed && !slices.ContainsFunc(sh.Cues, func(other cue.Cue) bool { return other.ID == c.ID }) {
			s.setCues(sh, slices.SortedFunc(slices.Values(append(slices.Clip(sh.Cues), c)), cue.Compare))
			s.removeCues(sh, "")
		}
	}
	for _, event := range imported.Undelivered {
		s.addEventOnce(completeEvent(sh, event))
	}
	latest := imported.Latest
	if latest.Sequence <= sh.Sequence {
		return
	}
	sh.Sequence = latest.Sequence
	hasReport := slices.ContainsFunc(sh.Publishers, func(p publisher) bool { return p.TokenIssuedAt != importedIssueTime })
	if hasReport && sh.State != control.ShowStateNotStarted {
		s.setState(sh, sh.State, sh.Reason) // The registry's own state is newer, and needs the highest sequence.
		return
	}
	// Only an end that follows the event concerns its show, and not one of an earlier show of the name.
	sh.Live = succession.Publisher{ID: succession.PublisherID(latest.Time * millisecond), TokenIssuedAt: importedIssueTime}
	sh.State, sh.Reason, sh.ExitTime = control.ShowStateHostReconnecting, "", s.Time
	switch {
	case latest.Type == FormatEventType(control.ShowStateEnded):
		sh.State, sh.Reason, sh.ExitTime = control.ShowStateEnded, latest.Reason, min(int64(sh.Live.ID), s.Time)-absenceTimeout
	case sh.End.Covers(sh.Live):
		s.setState(sh, control.ShowStateEnded, ReasonOperator)
	case latest.Type == FormatEventType(control.ShowStateLive):
		s.setState(sh, control.ShowStateHostReconnecting, "")
	}
}
