package placement

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
)

const (
	// unreachableLifetime covers two lost reports, which a gateway repeats about every 1.4 s.
	unreachableLifetime = 5 * time.Second
	// maxReportedRelays keeps a report, with 21 bytes for each ID, within membership.MaxPayloadSize.
	maxReportedRelays = 48
	// maxReporterCount is how many gateways report, so that a relay gets the same few reports in a region of any size.
	maxReporterCount = 5
)

// unreachableReport names the relays that do not answer one gateway at their advertised addresses.
type unreachableReport struct {
	Gateway ids.RelayID   `json:"gateway"`
	Relays  []ids.RelayID `json:"relays"`
	expiry  time.Time
}

// ReportUnreachableRelays sends the result of the local gateway's probes to the Balancer of each relay. The gateway must
// repeat it while it holds. Only the gateways with the lowest IDs send anything.
func ReportUnreachableRelays(members membership.Region, relays []ids.RelayID) {
	var gateways []ids.RelayID
	for _, member := range members.GetSnapshot().Members {
		if member.Role == membership.RoleGateway {
			gateways = append(gateways, member.ID)
		}
	}
	if !slices.Contains(selectReporters(gateways), members.GetSelf().ID) {
		return
	}
	relays = slices.Sorted(slices.Values(relays))[:min(len(relays), maxReportedRelays)]
	payload := membership.EncodeJSON(unreachableReport{Gateway: members.GetSelf().ID, Relays: relays})
	for _, member := range members.GetSnapshot().Members {
		if member.Role == membership.RoleRelay {
			members.SendMessage(member.ID, membership.KindUnreachableRelays, payload)
		}
	}
}

// selectReporters takes the region's gateways in the order of their IDs.
func selectReporters(gateways []ids.RelayID) []ids.RelayID {
	return gateways[:min(len(gateways), maxReporterCount)]
}

// unreachableRelays holds the relays that all reporters name. One gateway's report is not enough: behind a NAT
// without hairpinning, each fails to reach the relay on its own host. It is safe for concurrent use.
type unreachableRelays struct {
	mutex   sync.Mutex
	reports map[ids.RelayID]unreachableReport
	common  atomic.Pointer[unreachableReport]
}

func (u *unreachableRelays) mergeReport(now time.Time, report unreachableReport, gateways []ids.RelayID) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.reports == nil {
		u.reports = map[ids.RelayID]unreachableReport{}
	}
	maps.DeleteFunc(u.reports, func(_ ids.RelayID, old unreachableReport) bool { return now.After(old.expiry) })
	report.expiry = now.Add(unreachableLifetime)
	u.reports[report.Gateway] = report
	report.Relays = slices.DeleteFunc(slices.Clone(report.Relays), func(relay ids.RelayID) bool {
		return slices.ContainsFunc(selectReporters(gateways), func(id ids.RelayID) bool {
			return !slices.Contains(u.reports[id].Relays, relay)
		})
	})
	u.common.Store(&report)
}

func (u *unreachableRelays) listRelays(now time.Time) []ids.RelayID {
	if common := u.common.Load(); common != nil && now.Before(common.expiry) {
		return common.Relays
	}
	return nil
}
