package membership

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/ids"
)

func makeFullLoad() Load {
	var shows []string
	for index := range 2 * availability.MaxShowSetSize {
		shows = append(shows, fmt.Sprint("show-", index))
	}
	return Load{ViewerCount: 7, PublisherCount: 300, PublisherCapacity: 900, Availability: availability.Value{
		State: availability.Evacuating, Reason: availability.ReasonTicketInUse, MeasuredCapacity: 70_000,
		CutOffShows: availability.NewShowSet(shows...),
	}}
}

func TestLoadsPassThroughAnotherMember(t *testing.T) {
	const senderCount = 20
	forwarder, receiver := NewLoadTable(100), NewLoadTable(101)
	var members []Member
	for id := range ids.RelayID(senderCount) {
		sender := NewLoadTable(id)
		sender.SetLoad(makeFullLoad())
		forwarder.AddMember(id)
		receiver.AddMember(id)
		forwarder.MergePayload(sender.TakeRound()[0])
		members = append(members, Member{ID: id})
	}
	for _, payload := range forwarder.TakeRound() {
		receiver.MergePayload(payload[:min(len(payload), MaxPayloadSize)])
	}
	for _, member := range receiver.ApplyCounts(NewSnapshot(members, 1)).Members {
		if member.Load != makeFullLoad() {
			t.Errorf("load of member %d = %+v, expected %+v", member.ID, member.Load, makeFullLoad())
		}
	}
}

func TestFullShowSetMatchesNoOtherShow(t *testing.T) {
	set := makeFullLoad().Availability.CutOffShows
	for index := range 20_000 {
		if set.Contains(availability.NewShowKey(fmt.Sprint("show-", index))) != (index < availability.MaxShowSetSize) {
			t.Errorf("set has the wrong result for show %d", index)
		}
	}
}

func FuzzLoadPayload(f *testing.F) {
	sender := NewLoadTable(1)
	sender.SetLoad(makeFullLoad())
	f.Add(sender.TakeRound()[0])
	f.Fuzz(func(t *testing.T, payload []byte) {
		table := NewLoadTable(2)
		table.AddMember(1)
		table.MergePayload(payload)
		if table.MergePayload(payload) || len(table.members) != 2 || table.members[2][fieldViewerCount].value != "" {
			t.Errorf("payload %x is not idempotent, adds a member or changes the local count", payload)
		}
		member := table.ApplyCounts(NewSnapshot([]Member{{ID: 1}}, 1)).Members[0]
		if member.ViewerCount < 0 || member.Availability.State >= availability.StateCount {
			t.Errorf("load = %+v", member.Load)
		}
	})
}

func TestRelayIsSlowWhileFewOthersLag(t *testing.T) {
	members, table := make([]Member, 3), NewLoadTable(1)
	for index := range members {
		members[index] = Member{ID: ids.RelayID(index + 1), Role: RoleRelay, MediaAddresses: make([]netip.AddrPort, 1)}
		table.AddMember(members[index].ID)
	}
	for _, step := range []struct {
		laggingID ids.RelayID
		expected  []bool
	}{{2, []bool{false, true, false}}, {3, []bool{false, false, false}}} {
		sender := NewLoadTable(step.laggingID)
		sender.SetLoad(Load{Lag: 64 * time.Millisecond})
		table.MergePayload(sender.TakeRound()[0])
		members = table.ApplyCounts(NewSnapshot(members, 1)).Members
		for index, member := range members {
			if member.IsSlow != step.expected[index] {
				t.Errorf("after relay %d lags: IsSlow of relay %d = %v, expected %v", step.laggingID, member.ID, member.IsSlow, step.expected[index])
			}
		}
	}
}

func TestRisingLagGoesStraightToTheGateways(t *testing.T) {
	const relayID, gatewayID = 2, 3
	list := &List{selfID: 1, loads: NewLoadTable(1), sendQueue: make(chan outgoingMessage, 4), peers: map[ids.RelayID]peer{
		relayID: {member: Member{Role: RoleRelay}}, gatewayID: {member: Member{Role: RoleGateway}},
	}}
	for _, lag := range []time.Duration{8 * time.Millisecond, 32 * time.Millisecond, 32 * time.Millisecond, 16 * time.Millisecond} {
		list.UpdateSelf(func(self *Member) { self.Lag = lag })
	}
	if count := len(list.sendQueue); count != 1 {
		t.Fatalf("%d messages, expected 1", count)
	}
	message, table := <-list.sendQueue, NewLoadTable(gatewayID)
	table.AddMember(1)
	table.MergePayload(message.data[1:])
	if lag := table.ApplyCounts(NewSnapshot([]Member{{ID: 1}}, 1)).Members[0].Lag; message.to != gatewayID || lag != 32*time.Millisecond {
		t.Errorf("node %d got a lag of %v, expected the gateway and 32ms", message.to, lag)
	}
}
