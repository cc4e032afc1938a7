package origin

import (
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

func makeLargestRecord(now time.Time) CachedRecord {
	const duration = 30 * 24 * time.Hour
	name, hostID := strings.Repeat("n", ids.MaxShowNameSize), now.UnixMicro()
	address := netip.MustParseAddrPort("[2001:db80:1111:2222:3333:4444:5555:6666]:65535")
	return CachedRecord{Expiry: now.Add(RecordLifetime), StartTime: now.Add(-duration), Record: Record{
		Show: name, Generation: 1 << 42, PositionLimit: 1 << 42, Origin: NodeID{name, math.MaxUint64}, OriginName: name,
		MediaAddress: address, BackboneAddress: address, Ended: true, Standby: true, LinkVersion: 9, OfferTime: hostID,
		Activity: HostActivity{maxSilenceChanges, now.UnixMilli(), now.UnixMilli(), maxAbsenceLead},
		Host: &HostRecord{
			Token: math.MaxUint64, TokenIssuedAt: now.UnixMilli(), OfferLead: duration,
			ReplacedTokens: slices.Repeat([]TokenDigest{math.MaxUint64}, maxReplacedTokens),
			Order:          HostOrder{hostID, hostID, math.MaxUint64, hostID, duration.Milliseconds(), true, 60000, 60000},
		},
	}}
}

func TestLargestRecordFitsADatagram(t *testing.T) {
	now := time.Now()
	record := makeLargestRecord(now)
	if size := len(membership.EncodeJSON(record.MakeAnnouncement(now))); size > membership.MaxPayloadSize {
		t.Errorf("size = %d bytes, expected at most %d", size, membership.MaxPayloadSize)
	}
}

func TestCopyFromAnEarlierVersionKeepsTheHostOrder(t *testing.T) {
	now := time.Now()
	record := makeLargestRecord(now)
	complete, stripped := record.MakeAnnouncement(now), record.MakeAnnouncement(now)
	stripped.Host, stripped.Age = new(*record.Host), stripped.Age+time.Second
	stripped.Host.Order = HostOrder{}
	for index, announcements := range [][]Announcement{{complete, stripped}, {stripped, complete}} {
		var merged CachedRecord
		for _, announcement := range announcements {
			merged.MergeAnnouncement(now, announcement)
		}
		if merged.Host.Order != record.Host.Order {
			t.Errorf("sequence %d: order = %+v, expected %+v", index, merged.Host.Order, record.Host.Order)
		}
	}
}
