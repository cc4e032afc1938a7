package native

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
)

// partitionedMembers loses every message, and counts the epoch reports.
type partitionedMembers struct {
	cascade.Membership
	reportCount int
}

func (m *partitionedMembers) SendMessage(_ ids.RelayID, kind byte, _ []byte) {
	if kind == membership.KindEpochReport {
		m.reportCount++
	}
}

func TestEpochIsReportedAfterItsConnectionHasClosed(t *testing.T) {
	h := newHarness(t, 10)
	members := &partitionedMembers{Membership: h.server.ownership.members}
	h.server.ownership.members = members
	v := h.joinViewer()
	v.acceptFlight(v.send(v.buildResume(1)))
	v.send(v.buildUpdate(control.Update{}))
	v.send(v.buildUpdate(control.Update{Leave: true}))
	for _, test := range []struct {
		delay      time.Duration
		isReported bool
	}{{0, true}, {time.Minute, true}, {h.server.options.TicketLifetime, false}} {
		h.advanceTime(test.delay)
		members.reportCount = 0
		h.advanceTime(maxReportInterval + time.Second)
		if (members.reportCount > 0) != test.isReported {
			t.Errorf("%d reports after a further %s, expected any = %t", members.reportCount, test.delay, test.isReported)
		}
	}
}

func TestAbsentRelayKeepsOnlyTheReportsOfItsTime(t *testing.T) {
	var ended endedEpochs
	startTime := time.Now()
	for elapsed := time.Duration(0); elapsed < 70*time.Minute; elapsed += 10 * time.Second {
		now, members := startTime.Add(elapsed), &membership.Snapshot{}
		if elapsed < time.Minute {
			members.Members = []membership.Member{{ID: 1, Role: membership.RoleRelay}}
		}
		if elapsed == 0 || elapsed == 2*time.Minute {
			ended.addEpoch(ids.SessionID{byte(elapsed.Minutes())}, 1, now.Add(10*time.Minute), now.Add(time.Hour))
		}
		ended.repeatReports(now, members, time.Hour, func(epochAnnouncement) {
			if elapsed > 12*time.Minute {
				t.Fatalf("a report after %v, expected none", elapsed)
			}
		})
		if elapsed == 30*time.Minute && len(ended.epochs) != 1 {
			t.Errorf("%d reports are kept after %v, expected 1", len(ended.epochs), elapsed)
		}
	}
	if len(ended.epochs)+len(ended.absences) > 0 {
		t.Errorf("%d reports and %d absences outlast the sessions, expected none", len(ended.epochs), len(ended.absences))
	}
}
