package showlog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/native/control"
)

// Stage is the progress of an Event's webhook.
type Stage uint8

const (
	// StageDerived precedes the first attempt.
	StageDerived Stage = iota
	// StageAttempted fixes the event's Time, because the backend may have seen it.
	StageAttempted
	// StageDelivered follows the backend's confirmation.
	StageDelivered
)

// Event is one change of a show's state. Its times are Unix milliseconds.
type Event struct {
	// Sequence orders the events of a show across gateways and regions.
	Sequence uint64            `json:"sequence"`
	State    control.ShowState `json:"state"`
	// Reason is set for control.ShowStateEnded.
	Reason string `json:"reason,omitempty"`
	Time   int64  `json:"time_ms"`
	Expiry int64  `json:"expiry_ms"`
	Stage  Stage  `json:"stage"`
	// ReporterRegion is the region of the gateway that derived the event.
	ReporterRegion string `json:"reporter_region"`
	// Origin and TokenIssuedAt come from the origin's record, so that any gateway can derive the next event.
	Origin        origin.NodeID `json:"origin"`
	TokenIssuedAt int64         `json:"token_iat"`
	Annotations
}

// Annotations are the fields of an Event that earlier releases drop, so the digest omits them.
type Annotations struct {
	// IsProvisional marks an end that a gateway on the origin's side of a partition may have outranked.
	IsProvisional bool `json:"provisional,omitempty"`
	// HostGeneration is set if it differs from SequenceBase.
	HostGeneration media.Generation `json:"generation,omitempty"`
	// Repetition is set on the origin's side of a partition, and on the absence that the other side infers afterwards.
	Repetition Repetition `json:"repetition,omitzero"`
}

// Repetition says when the origin's side of a partition will repeat its event, if the partition lasts.
type Repetition struct {
	LossTime int64 `json:"loss_ms"`
	NextTime int64 `json:"next_ms"`
	// IsWithinRegion means that the partition separates the origin from most of its own region.
	IsWithinRegion bool `json:"within_region,omitempty"`
}

func (a Annotations) merge(other Annotations) Annotations {
	return Annotations{
		IsProvisional: a.IsProvisional || other.IsProvisional, HostGeneration: max(a.HostGeneration, other.HostGeneration),
		Repetition: cmp.Or(a.Repetition, other.Repetition),
	}
}

// IsExpired reports whether gateways no longer send the event or derive others from it.
func (e *Event) IsExpired(now time.Time) bool { return now.UnixMilli() >= e.Expiry }

// Entry has either an Event or a Cue. Both are immutable.
type Entry struct {
	Show  string   `json:"show"`
	Event *Event   `json:"event,omitempty"`
	Cue   *cue.Cue `json:"cue,omitempty"`
}

// Key identifies an Entry.
type Key struct {
	show     string
	sequence uint64
	cueID    string
	postTime int64
	// cueExpiry and cueDataHash keep both contents that two regions have accepted in one millisecond.
	cueExpiry   int64
	cueDataHash uint64
}

// Key implements replicated.Entry.
func (e Entry) Key() Key {
	if e.Cue != nil {
		return Key{
			show: e.Show, cueID: e.Cue.ID, postTime: e.Cue.PostTime,
			cueExpiry: e.Cue.Expiry, cueDataHash: xxhash.Sum64(e.Cue.Data),
		}
	}
	return Key{show: e.Show, sequence: e.Event.Sequence}
}

// Validate implements replicated.Entry.
func (e Entry) Validate() error {
	if (e.Event == nil) == (e.Cue == nil) {
		return fmt.Errorf("entry of show %.80q needs exactly one of event and cue", e.Show)
	}
	return ids.ValidateShowName(e.Show)
}

// Merge keeps the lower cue by cue.Compare. Of an event it keeps the highest stage, then the earliest time.
func (e Entry) Merge(known Entry) Entry {
	if e.Cue != nil {
		if cue.Compare(*known.Cue, *e.Cue) < 0 {
			return known
		}
		return e
	}
	merged, other := *e.Event, known.Event
	if cmp.Or(cmp.Compare(merged.Stage, other.Stage), cmp.Compare(other.Time, merged.Time),
		cmp.Compare(other.ReporterRegion, merged.ReporterRegion), cmp.Compare(merged.Origin.Relay, other.Origin.Relay),
		cmp.Compare(merged.Origin.Region, other.Origin.Region), cmp.Compare(merged.Reason, other.Reason),
		cmp.Compare(merged.TokenIssuedAt, other.TokenIssuedAt)) < 0 {
		merged = *other
	}
	merged.Expiry = max(e.Event.Expiry, other.Expiry)
	merged.Annotations = other.merge(e.Event.Annotations)
	return Entry{Show: e.Show, Event: &merged}
}

// ComputeDigest implements replicated.Entry.
func (e Entry) ComputeDigest() uint64 {
	if e.Event != nil && e.Event.Annotations != (Annotations{}) {
		e.Event = new(*e.Event)
		e.Event.Annotations = Annotations{}
	}
	encoded, _ := json.Marshal(e) // A cue's Data has come from a JSON decoder.
	return xxhash.Sum64(encoded)
}

// IsRemovable keeps a cue for cue.MaxLifetime, so that its ID stays in use after it has expired.
func (e Entry) IsRemovable(now time.Time) bool {
	if e.Cue != nil {
		return now.Sub(time.UnixMilli(e.Cue.PostTime)) >= cue.MaxLifetime
	}
	return e.Event.IsExpired(now)
}

// WithStage returns a copy of an event's entry.
func (e Entry) WithStage(stage Stage) Entry {
	e.Event = new(*e.Event)
	e.Event.Stage = stage
	return e
}
