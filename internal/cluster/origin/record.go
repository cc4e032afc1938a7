// Package origin decides which host is the source of each show, and tells the relays where that host is.
//
// A Source is one relay's state for one show: the newest Record, and the Publications of the hosts that are connected
// to this relay. An origin announces its record to the Directory of every region: the 3 relays that rank highest for
// the show by rendezvous hashing. A relay that needs the show watches those 3, which answer at once and push every
// change. Announcements and watches are soft state: both are refreshed, and both expire.
//
// The record with the highest generation wins. An origin's clock only proposes a generation. Any node that holds a
// higher one reports it, and an origin whose host came later then raises its own. Messages state ages, which no clock
// error changes, and a HostOrder, which no delay changes.
package origin

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/shows"
)

const (
	// RefreshInterval separates announcements and watches in a region, and RemoteRefreshInterval announcements
	// between regions.
	RefreshInterval       = 2 * time.Second
	RemoteRefreshInterval = 5 * time.Second
	// announcementTimeout is the age of a record at which its origin has missed an announcement.
	announcementTimeout = RemoteRefreshInterval + RefreshInterval
	// RecordLifetime survives two lost refreshes between regions.
	RecordLifetime = 3*RemoteRefreshInterval + time.Second
)

// NodeID identifies a relay in the whole deployment. Node names are unique only within a region.
type NodeID struct {
	Region string      `json:"region"`
	Relay  ids.RelayID `json:"relay"`
}

// Record says where one generation of a show is published. Generation 0 means unknown.
type Record struct {
	Show       string           `json:"show"`
	Generation media.Generation `json:"generation"`
	// PositionLimit exceeds every position that the origin assigns before its next announcement.
	PositionLimit   media.Position `json:"position_limit"`
	Origin          NodeID         `json:"origin"`
	OriginName      string         `json:"origin_name"`
	MediaAddress    netip.AddrPort `json:"media_address"`
	BackboneAddress netip.AddrPort `json:"backbone_address"`
	Ended           bool           `json:"ended,omitempty"`
	Standby         bool           `json:"standby,omitempty"`
	Settings        shows.Settings `json:"settings,omitzero"`
	// LinkVersion is that of the origin's membership.Member.
	LinkVersion int `json:"link,omitempty"`
	// OfferTime is in Unix microseconds. It orders hosts only where Host is nil.
	OfferTime int64 `json:"offer_time_us,omitempty"`
	// Host is immutable, but one with a later replaced token supersedes it. It is nil if the record has passed through
	// a node of version 0.1.0.
	Host *HostRecord `json:"host,omitempty"`
	// Activity is zero if the record has passed through a node that does not know this field.
	Activity HostActivity `json:"activity,omitzero"`
}

// HostRecord is what other relays know of a generation's host.
type HostRecord struct {
	Token TokenDigest `json:"token"`
	// TokenIssuedAt is the token's iat claim, by which every relay tells whether an end of the show covers this host.
	TokenIssuedAt int64 `json:"token_iat"`
	// OfferLead is the time from the host's offer until it became the source.
	OfferLead time.Duration `json:"offer_lead_ns"`
	// ReplacedTokens belong to the hosts that were replaced last, latest first.
	ReplacedTokens []TokenDigest `json:"replaced_tokens,omitempty"`
	Order          HostOrder     `json:"order,omitzero"`
}

// TokenDigest is the first 8 bytes of a token's hash.
type TokenDigest uint64

// CompareVersion orders the generations of a show.
func (r *Record) CompareVersion(other *Record) int {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation),
		cmp.Compare(r.Origin.Relay, other.Origin.Relay), cmp.Compare(r.Origin.Region, other.Origin.Region))
}

// Announcement is a record in a message.
type Announcement struct {
	Record
	Lifetime time.Duration `json:"lifetime_ns"`
	// ExpiredDuration is the time since the record expired, by which a relay tells how long the host has been absent.
	ExpiredDuration time.Duration `json:"expired_ns,omitempty"`
	// Age is the time since the host became the source. It is valid if Host is set.
	Age time.Duration `json:"age_ns,omitempty"`
}

// CachedRecord is the newest record that a node has seen. Its times are on that node's clock.
type CachedRecord struct {
	Record
	Expiry time.Time
	// StartTime is when the host became the source, or later by the delay of the fastest announcement. It is valid if
	// Host is set.
	StartTime time.Time
	firstLate lateAnnouncement
}

// IsLive reports whether the record's host is still the source, as far as this node knows.
func (c *CachedRecord) IsLive(now time.Time) bool { return !c.Ended && now.Before(c.Expiry) }

// MakeAnnouncement returns the record with its times relative to now.
func (c *CachedRecord) MakeAnnouncement(now time.Time) Announcement {
	announcement := Announcement{Record: c.Record, Lifetime: max(0, c.Expiry.Sub(now))}
	if c.Generation != 0 {
		announcement.ExpiredDuration = max(0, now.Sub(c.Expiry))
	}
	if c.Host != nil {
		announcement.Age = now.Sub(c.StartTime)
	}
	return announcement
}

// MergeAnnouncement reports whether the version or the liveness changed. The end of an older
// version changes nothing, so a replaced publisher cannot remove its successor.
func (c *CachedRecord) MergeAnnouncement(now time.Time, announcement Announcement) bool {
	expiry := now.Add(announcement.Lifetime - announcement.ExpiredDuration)
	received := CachedRecord{Record: announcement.Record, Expiry: expiry, StartTime: now.Add(-announcement.Age)}
	if order := received.CompareVersion(&c.Record); order != 0 {
		if order > 0 {
			*c = received
		}
		return order > 0
	}
	wasLive := c.IsLive(now)
	c.removeDelay(&received)
	if !c.MediaAddress.IsValid() {
		// The record has come from the show log, which has only its version.
		c.OriginName, c.MediaAddress, c.BackboneAddress = received.OriginName, received.MediaAddress, received.BackboneAddress
		c.Standby, c.LinkVersion, c.OfferTime = received.Standby, received.LinkVersion, received.OfferTime
	}
	if received.Host != nil && (c.Host == nil || received.StartTime.Before(c.StartTime)) {
		c.StartTime = received.StartTime
	}
	if received.Host != nil && !c.getHostOrder().isKnown() || received.hasLaterReplacement(&c.Record) {
		c.Host = received.Host
	}
	c.Ended = c.Ended || received.Ended
	c.PositionLimit = max(c.PositionLimit, received.PositionLimit)
	c.Activity.merge(received.Activity)
	c.extendExpiry(received.Expiry)
	return c.IsLive(now) != wasLive
}

func (c *CachedRecord) extendExpiry(expiry time.Time) {
	if expiry.After(c.Expiry) {
		c.Expiry = expiry
	}
}

func (c *CachedRecord) wasOfferedBefore(offerTime time.Time) bool {
	if c.Host == nil {
		return c.OfferTime < offerTime.UnixMicro()
	}
	return c.StartTime.Add(-c.Host.OfferLead).Before(offerTime)
}
