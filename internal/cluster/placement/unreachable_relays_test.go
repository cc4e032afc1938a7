package placement

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/route"
	"github.com/liverelay/liverelay/internal/ids"
)

// loopbackRegion passes every message to the handlers that it shares with the other members.
type loopbackRegion struct {
	idleRegion
	handlers map[byte]func([]byte)
}

func (r loopbackRegion) HandleMessages(kind byte, handle func([]byte)) { r.handlers[kind] = handle }
func (r loopbackRegion) SendMessage(_ ids.RelayID, kind byte, payload []byte) {
	r.handlers[kind](payload)
}

func TestRelayThatNoGatewayReachesGetsNoRedirect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := makeMembers(5)
		members[3].Role, members[4].Role = membership.RoleGateway, membership.RoleGateway
		region := loopbackRegion{newIdleRegion(members), map[byte]func([]byte){}}
		balancer, unreachable := NewBalancer(region, route.NewTable(region.GetSelf()), region), members[1].ID
		balancer.AddViewers(simulatedCapacity)
		sendReport := func(gateway membership.Member, relays ...ids.RelayID) {
			region.self = gateway
			ReportUnreachableRelays(region, relays)
		}
		checkTargets := func(step string, isExpected bool) {
			t.Helper()
			isTarget := false
			for seed := range uint64(100) {
				target, _ := balancer.PlaceViewer(testShow, seed)
				alternates := balancer.PickAlternates(testShow, seed, 4)
				if len(alternates) != 2 {
					t.Fatalf("%s: alternates = %v, expected both other relays", step, alternates)
				}
				isTarget = isTarget || target.ID == unreachable || alternates[0].ID == unreachable ||
					len(balancer.PickOpenRelays(testShow, seed, 4)) == 2
			}
			if isTarget != isExpected {
				t.Errorf("%s: the relay is a target = %t, expected %t", step, isTarget, isExpected)
			}
		}
		sendReport(members[3], unreachable)
		sendReport(members[4], members[2].ID)
		checkTargets("the gateways disagree", true)
		sendReport(members[4], unreachable, members[2].ID)
		checkTargets("the gateways agree", false)
		time.Sleep(unreachableLifetime + time.Second)
		checkTargets("the reports have expired", true)
		sendReport(members[4], unreachable)
		checkTargets("one report has expired", true)
	})
}

func TestOnlyAFewOfManyGatewaysReport(t *testing.T) {
	members := makeMembers(64)
	for index := 2; index < len(members); index++ {
		members[index].Role = membership.RoleGateway
	}
	region := loopbackRegion{newIdleRegion(members), map[byte]func([]byte){}}
	balancer, messageCount := NewBalancer(region, route.NewTable(region.GetSelf()), region), 0
	handle := region.handlers[membership.KindUnreachableRelays]
	region.HandleMessages(membership.KindUnreachableRelays, func(payload []byte) {
		messageCount++
		handle(payload)
	})
	for _, region.self = range members[2:] {
		ReportUnreachableRelays(region, []ids.RelayID{members[1].ID})
	}
	if relays := balancer.unreachable.listRelays(time.Now()); messageCount != 2*maxReporterCount || len(relays) != 1 {
		t.Errorf("%d messages name the relays %v, expected %d messages and one relay", messageCount, relays, 2*maxReporterCount)
	}
}
