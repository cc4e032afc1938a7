package admin

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// handlerTransport passes each request to a handler, without a network.
type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func checkCompleteness(t *testing.T, condition string, region *Region, expected bool) {
	t.Helper()
	if count, err := region.countViewers(t.Context(), "shoes"); err != nil || count.IsComplete != expected {
		t.Errorf("%s: countViewers = %+v, %v, expected IsComplete = %t", condition, count, err, expected)
	}
}

func TestLostRelayStaysUnreachableRightAfterAGatewaysReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		departures := []membership.Departure{
			{Name: "relay-2", Role: membership.RoleRelay}, {Name: "gateway-2", Role: membership.RoleGateway},
		}
		region := &Region{
			GetMembers:     func() []membership.Member { return nil },
			ListDepartures: func() []membership.Departure { return departures },
		}
		checkCompleteness(t, "during the partition", region, false)
		departures = departures[:0]
		checkCompleteness(t, "after the return of both", region, true)
		departures = departures[:1]
		checkCompleteness(t, "after the return of only the gateway", region, false)
		time.Sleep(5 * time.Second)
		checkCompleteness(t, "5 s later", region, true)
	})
}

func TestLostRelayThatAnswersIsNotDead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, expected := range map[string]bool{"relay-2": false, "relay-9": true} {
			mux := http.NewServeMux()
			LocalNode{GetStatus: func() NodeStatus { return NodeStatus{Name: name} }}.RegisterHandlers(mux)
			checkCompleteness(t, name+" has the address", &Region{
				RPCClient:  rpc.NewClientWithTransport(handlerTransport{mux}),
				GetMembers: func() []membership.Member { return nil },
				ListDepartures: func() []membership.Departure {
					return []membership.Departure{{Name: "relay-2", Role: membership.RoleRelay, NodeAddress: "relay.test:7811"}}
				},
			}, expected)
		}
	})
}

func TestRelayThatRejoinsDuringARequestIsUnreachable(t *testing.T) {
	var members []membership.Member
	region := &Region{GetMembers: func() (previous []membership.Member) {
		previous, members = members, []membership.Member{{Name: "relay-2", Role: membership.RoleRelay}}
		return previous
	}}
	checkCompleteness(t, "with a relay that was not called", region, false)
	for hasNodeName, expectedCount := range map[bool]int{false: 1, true: 0} {
		if list := region.fetchSessions(t.Context(), nil, sessionFilter{hasNodeName: hasNodeName}); len(list.Unreachable) != expectedCount {
			t.Errorf("hasNodeName = %t: Unreachable = %v, expected %d relays", hasNodeName, list.Unreachable, expectedCount)
		}
	}
}
