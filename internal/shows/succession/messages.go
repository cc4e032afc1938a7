// Package succession holds what an origin and the registry tell each other about a show's publishers. All times are
// Unix microseconds on the registry's clock.
package succession

import (
	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows"
)

type (
	// PublisherID is the time of a publisher's first offer. Its connections share it through the parameter reconnect.
	PublisherID int64
	// ConnectionID is the time of one connection's offer. Its low bits are random, so two connections rarely share one.
	ConnectionID int64
	// TokenDigest is the first 8 bytes of a token's hash.
	TokenDigest uint64
	// Revision rises with each change of a show's source, also across a recovery of the registry.
	Revision uint64
)

// Publisher is what one connection states about its encoder.
type Publisher struct {
	ID    PublisherID
	Token TokenDigest
	// TokenIssuedAt is the iat claim, in Unix seconds.
	TokenIssuedAt int64
	Subject       string
	IsStandby     bool
	// Parent is the claim that makes the show a guest of another.
	Parent string `cbor:",omitempty"`
	// Settings are the token's claims.
	Settings shows.Settings
}

// MediaStatus is what a relay knows of a connection. A lower value makes a better source.
type MediaStatus uint8

const (
	// StatusSending requires a cached keyframe, unless the connection has never had video.
	StatusSending MediaStatus = iota
	// StatusStalled follows 1.5 s without media. A regular publisher that waits then takes over.
	StatusStalled
	// StatusInterrupted follows 3 s without media. A standby then takes over.
	StatusInterrupted
	// StatusSilent follows 5 s without media.
	StatusSilent
	StatusClosed
)

// Report is the whole state of one connection, so a repetition changes nothing.
type Report struct {
	Show       string
	Connection ConnectionID
	Publisher  Publisher
	Status     MediaStatus
	// StatusTime is that of the latest media, or with StatusSending that of the first since the latest silence.
	StatusTime int64
	// HasVideoStopped means that audio arrives, and that the video has been absent for 5 s.
	HasVideoStopped bool
	// IsSourceSilent means that the connection waits, and that its relay has had no frame of the source for 1.25 s.
	IsSourceSilent bool
	// MinRevision is 0, unless the latest decision names this connection, and cannot start it because another's route has
	// as high a revision. If the connection is still the source, the registry raises the revision to at least this value.
	MinRevision Revision
	// End is the show's latest end in the relay's revocations, if that covers or precedes the publisher.
	End End
	// ExitReason is set with StatusClosed for a guest.
	ExitReason string `cbor:",omitempty"`
}

// The values of Report.ExitReason.
const (
	ExitDisconnected = "disconnected"
	ExitParentEnded  = "parent_ended"
	ExitLimit        = "limit"
)

// End is an operator's end of a show.
type End struct {
	Time int64
	// Cutoff is the highest iat claim that the end's revocation covers, in Unix seconds, or 0.
	Cutoff int64
	// Message is the operator's reason.
	Message string
}

// Covers reports whether the end closes publisher.
func (e End) Covers(publisher Publisher) bool {
	return int64(publisher.ID) <= e.Time || e.Cutoff != 0 && publisher.TokenIssuedAt <= e.Cutoff
}

// CloseReason says why the registry has closed a connection.
type CloseReason uint8

const (
	// CloseReplaced means that a later publisher has taken over, so this one must not reconnect.
	CloseReplaced CloseReason = iota + 1
	// CloseSuperseded means that a later connection of the same publisher, or another with this ID, exists.
	CloseSuperseded
	// CloseEnded means that an operator has ended the show.
	CloseEnded
)

// Decision is the registry's state of a show, for a relay with a connection to it.
type Decision struct {
	Show     string
	Revision Revision
	// Source is 0 if the show has no connection.
	Source ConnectionID
	// Connections has the relay's connections whose first report this decision includes. The value is 0 for one that
	// stays open.
	Connections map[ConnectionID]CloseReason
	// WaitingPublishers have the token of a publisher that was replaced, and so replace nobody.
	WaitingPublishers []PublisherID
	// EndMessage is the operator's reason for CloseEnded.
	EndMessage string
	// Patch holds the backend's settings, which outrank the source's claims.
	Patch shows.SettingsPatch
	// Cues are the unexpired cues in the order of their posts.
	Cues []cue.Cue
}
