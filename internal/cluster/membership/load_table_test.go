package membership

import (
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/availability"
)

func TestAvailabilityAppliesOnlyToMembersThatReportIt(t *testing.T) {
	value := availability.Value{
		State: availability.Evacuating, Reason: availability.ReasonTicketInUse, MeasuredCapacity: 70_000,
		CutOffShows: availability.NewShowFilter("show"),
	}
	sender, receiver := NewLoadTable(1), NewLoadTable(2)
	receiver.AddMember(1)
	sender.SetViewerCount(7)
	sender.SetAvailability(value)
	receiver.MergePayload(sender.TakeRound()[0])
	for reports, expected := range map[bool]availability.Value{true: value, false: {}} {
		member := receiver.ApplyCounts(NewSnapshot([]Member{{ID: 1, ReportsAvailability: reports}}, 1)).Members[0]
		if member.Availability != expected || member.ViewerCount != 7 {
			t.Errorf("member = %+v, expected 7 viewers and %+v", member, expected)
		}
	}
}
