package cascade

import (
	"cmp"
	"encoding/json"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	refreshInterval       = 2 * time.Second
	remoteRefreshInterval = 5 * time.Second
	// recordLifetime survives two lost refreshes between regions.
	recordLifetime = 3*remoteRefreshInterval + time.Second
)

// nodeID identifies a relay in the whole deployment. Node names are unique only within a region.
type nodeID struct {
	Region string          `json:"region"`
	Relay  control.RelayID `json:"relay"`
}

// originRecord says where one generation of a show is published. Generation 0 means unknown.
type originRecord struct {
	Show       string           `json:"show"`
	Generation media.Generation `json:"generation"`
	// PositionLimit exceeds every position that the origin assigns before its next announcement.
	PositionLimit   media.Position `json:"position_limit"`
	Origin          nodeID         `json:"origin"`
	OriginName      string         `json:"origin_name"`
	MediaAddress    netip.AddrPort `json:"media_address"`
	BackboneAddress netip.AddrPort `json:"backbone_address"`
	Ended           bool           `json:"ended,omitempty"`
	Standby         bool           `json:"standby,omitempty"`
	// OfferTime is in Unix microseconds. It is 0 if the record has passed through an older node.
	OfferTime int64 `json:"offer_time_us,omitempty"`
}

// yieldsTo reports whether the host with offerTime, which this record has replaced, should reconnect. An origin
// that was paused can start a generation from the queued frames of a connection that the same host has abandoned.
func (r *originRecord) yieldsTo(offerTime int64) bool {
	return r.Standby || (r.OfferTime != 0 && r.OfferTime < offerTime)
}

// compareVersion orders the host connections of a show.
func (r *originRecord) compareVersion(other *originRecord) int {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation),
		cmp.Compare(r.Origin.Relay, other.Origin.Relay), cmp.Compare(r.Origin.Region, other.Origin.Region))
}

// announcement is a record in a message. Its lifetime is relative, so clocks need not agree.
type announcement struct {
	originRecord
	Lifetime time.Duration `json:"lifetime_ns"`
}

// cachedRecord is the newest record that a node has seen.
type cachedRecord struct {
	originRecord
	expiry time.Time
}

func (c *cachedRecord) isLive(now time.Time) bool { return !c.Ended && now.Before(c.expiry) }

func (c *cachedRecord) makeAnnouncement(now time.Time) announcement {
	return announcement{c.originRecord, max(0, c.expiry.Sub(now))}
}

// mergeAnnouncement reports whether the version or the liveness changed. The end of an older
// version changes nothing, so a replaced publisher cannot remove its successor.
func (c *cachedRecord) mergeAnnouncement(now time.Time, received announcement) bool {
	expiry := now.Add(received.Lifetime)
	if order := received.compareVersion(&c.originRecord); order != 0 {
		if order > 0 {
			*c = cachedRecord{received.originRecord, expiry}
		}
		return order > 0
	}
	wasLive := c.isLive(now)
	c.Ended = c.Ended || received.Ended
	c.PositionLimit = max(c.PositionLimit, received.PositionLimit)
	c.extendExpiry(expiry)
	return c.isLive(now) != wasLive
}

func (c *cachedRecord) extendExpiry(expiry time.Time) {
	if expiry.After(c.expiry) {
		c.expiry = expiry
	}
}

// Membership is the part of *membership.List that this package uses.
type Membership interface {
	GetSelf() membership.Member
	GetSnapshot() *membership.Snapshot
	SendMessage(to control.RelayID, kind byte, payload []byte)
	HandleMessages(kind byte, handle func(payload []byte))
}

func encodeMessage(message any) []byte {
	payload, err := json.Marshal(message)
	if err != nil {
		panic(err) // Every message type of this package is encodable.
	}
	return payload
}

// handleMessages passes the well-formed messages of kind to handle.
func handleMessages[Message any](members Membership, kind byte, handle func(now time.Time, message Message)) {
	members.HandleMessages(kind, func(payload []byte) {
		var message Message
		if json.Unmarshal(payload, &message) == nil {
			handle(time.Now(), message)
		}
	})
}
