// Package route tells every relay, gateway and egress server where each show's media is, from its own memory.
//
// Only an origin writes its routes. It numbers its changes and heartbeats with one sequence, and each node holds all
// changes of an origin up to some sequence. Two linked nodes send each other what the other lacks (link.go), so the
// tables of any connected graph converge, and steady traffic depends only on the number of origins. Each node links to
// one relay of its region, and the region's first relay to every other region (follower.go).
//
// Of a show's routes, that with the highest generation wins. Messages state ages, which no clock error changes.
// See journal/routes.md.
package route

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

const (
	// HeartbeatInterval separates the heartbeats of an origin, whatever the number of its shows.
	HeartbeatInterval = time.Second
	// Lifetime is how long an origin's routes outlast its latest heartbeat. It covers a change of every link on the way.
	Lifetime = 16 * time.Second
	// Retention is how long a dead route remains, so that the next origin exceeds its positions even with a clock that
	// is this far behind.
	Retention = time.Hour
	// A generation's positions rise by at most 1 in minPositionInterval, plus positionMargin. Opus has at most 400 packets
	// a second. That is slower than the clock from which generations start, so they do not drift away from it.
	minPositionInterval = 2 * time.Millisecond
	positionMargin      = 2000
)

// NodeID identifies a relay in the whole deployment. Node names are unique only within a region.
type NodeID struct {
	Region string      `json:"region"`
	Relay  ids.RelayID `json:"relay"`
}

// OriginID is a random number of one process.
type OriginID uint64

// Origin describes a process that has had a publisher. It is immutable.
type Origin struct {
	NodeID
	ID   OriginID `json:"id"`
	Name string   `json:"name"`
	Zone string   `json:"zone,omitempty"`
	// MediaAddress is for children in its region, and BackboneAddress for the others.
	MediaAddress    netip.AddrPort `json:"lan"`
	BackboneAddress netip.AddrPort `json:"backbone"`
}

// Route says where one generation of a show is published. Generation 0 means that none is known, and Origin is then nil.
type Route struct {
	Show       string           `json:"show"`
	Generation media.Generation `json:"generation"`
	Origin     *Origin          `json:"origin"`
	// Sequence is that of the origin's latest change of this route.
	Sequence uint64 `json:"sequence"`
	// Revision is that of the registry's decision that names Connection, or else that of the previous route.
	Revision   succession.Revision     `json:"revision"`
	Publisher  succession.PublisherID  `json:"publisher"`
	Connection succession.ConnectionID `json:"connection"`
	// TokenIssuedAt is the iat claim, by which every relay tells whether an operator's end covers the publisher.
	TokenIssuedAt int64          `json:"iat"`
	Settings      shows.Settings `json:"settings"`
	IsStandby     bool           `json:"standby,omitempty"`
	// Parent is the show of which this one is a guest, or empty. Subject is that of its shows.Guest.
	Parent  string `json:"parent,omitempty"`
	Subject string `json:"subject,omitempty"`
	// LinkGeneration is the first of the consecutive generations with this Parent, or 0 without one.
	LinkGeneration media.Generation `json:"link,omitempty"`
	// IsSilent means that the connection has sent no media for 5 s, which a relay that has just got its cache cannot tell.
	IsSilent bool `json:"silent,omitempty"`
	// HasEnded means that the connection is no longer the source.
	HasEnded bool `json:"ended,omitempty"`
}

// CompareVersion orders the generations of a show.
func (r *Route) CompareVersion(other *Route) int {
	if order := cmp.Compare(r.Generation, other.Generation); order != 0 || r.Generation == 0 {
		return order
	}
	return cmp.Compare(r.Origin.ID, other.Origin.ID)
}

// Supersedes reports whether r is of a higher generation than other, or a later change of the same.
func (r *Route) Supersedes(other *Route) bool {
	return cmp.Or(r.CompareVersion(other), cmp.Compare(r.Sequence, other.Sequence)) > 0
}

// Entry is a route with its times on this node's clock.
type Entry struct {
	Route
	// StartTime is when the generation began, or later by the delay of its message.
	StartTime time.Time
	// AliveTime is the latest time at which the connection is known to have been the source.
	AliveTime time.Time
	// OriginDelay is the network delay that the origin has measured at AliveTime.
	OriginDelay time.Duration
}

// IsLive reports whether the route's connection is still the source, as far as this node knows.
func (e *Entry) IsLive(now time.Time) bool {
	return e.Generation != 0 && !e.HasEnded && now.Sub(e.AliveTime) < Lifetime
}

// ComputePositionLimit returns a position above all that the generation has assigned by now.
func (e *Entry) ComputePositionLimit(now time.Time) media.Position {
	if e.Generation == 0 {
		return 0
	}
	return media.Position(e.Generation) + media.Position(max(0, now.Sub(e.StartTime))/minPositionInterval) + positionMargin
}

// IsNearPositionLimit tells an origin that its publisher's frame rate needs a new generation.
func (e *Entry) IsNearPositionLimit(now time.Time, highest media.Position) bool {
	return highest+positionMargin/2 > e.ComputePositionLimit(now)
}

// Announcement is an Entry in a message.
type Announcement struct {
	Route
	Age     time.Duration `json:"age_ns"`
	Silence time.Duration `json:"silence_ns"`
}

// MakeAnnouncement returns the entry with its times relative to now.
func (e *Entry) MakeAnnouncement(now time.Time) Announcement {
	return Announcement{e.Route, now.Sub(e.StartTime), now.Sub(e.AliveTime)}
}

// MakeEntry reverses MakeAnnouncement.
func (a *Announcement) MakeEntry(now time.Time) Entry {
	return Entry{Route: a.Route, StartTime: now.Add(-a.Age), AliveTime: now.Add(-a.Silence)}
}
