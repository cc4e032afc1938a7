package admin

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
)

func TestNodeThatIsCutOffNamesTheRelaysThatGossipHasRemoved(t *testing.T) {
	router := Router{Mux: http.NewServeMux(), Token: "token", Logger: slog.New(slog.DiscardHandler)}
	router.RegisterRegion(&Region{
		GetMembers:       func() []membership.Member { return nil },
		ListMissingNodes: func() []string { return []string{"relay-2"} },
		FetchShowState:   func(context.Context, string) (control.ShowState, error) { return control.ShowStateUnknown, nil },
	})
	for pattern, expectedStatus := range map[string]int{
		"GET /v1/shows/shoes/audience":                    http.StatusOK,
		"GET /v1/sessions":                                http.StatusOK,
		"GET /v1/shows":                                   http.StatusOK,
		"GET /v1/nodes":                                   http.StatusOK,
		"GET /v1/shows/shoes":                             http.StatusServiceUnavailable,
		"GET /v1/nodes/relay-2/feeds":                     http.StatusServiceUnavailable,
		"DELETE /v1/sessions/" + strings.Repeat("ab", 16): http.StatusServiceUnavailable,
	} {
		method, target, _ := strings.Cut(pattern, " ")
		request, recorder := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		router.Mux.ServeHTTP(recorder, request)
		body := recorder.Body.String()
		if recorder.Code != expectedStatus || !strings.Contains(body, "relay-2") || strings.Contains(body, `"is_complete":true`) {
			t.Errorf("%s = %d %s, expected %d and an incomplete result that names relay-2", pattern, recorder.Code, body, expectedStatus)
		}
	}
}

func TestCountIsIncompleteIfGossipJoinsDuringIt(t *testing.T) {
	missingNodes := []string{"seed:7946"}
	region := &Region{
		GetMembers: func() []membership.Member {
			missingNodes = nil
			return nil
		},
		ListMissingNodes: func() []string { return missingNodes },
	}
	if count, err := region.countViewers(t.Context(), "shoes"); err != nil || count.IsComplete {
		t.Errorf("countViewers = %+v, %v, expected an incomplete count", count, err)
	}
}

func TestRelayThatIsLostTogetherWithAGatewayMayHaveSessions(t *testing.T) {
	departures := []membership.Departure{
		{Name: "relay-2", Role: membership.RoleRelay}, {Name: "gateway-2", Role: membership.RoleGateway},
	}
	for departureCount, expectedCount := range []int{0, 0, 1} {
		region := &Region{
			GetMembers:     func() []membership.Member { return nil },
			ListDepartures: func() []membership.Departure { return departures[:departureCount] },
		}
		count, _ := region.countViewers(t.Context(), "shoes")
		sessions := region.fetchSessions(t.Context(), nil, sessionFilter{})
		if count.IsComplete != (expectedCount == 0) || len(sessions.Unreachable) != expectedCount {
			t.Errorf("after %d departures: count = %+v and sessions = %+v, expected %d unreachable relays",
				departureCount, count, sessions, expectedCount)
		}
	}
}

func TestRelayThatIsLostAfterAGatewaysStopCountsAsDead(t *testing.T) {
	region := &Region{
		GetMembers: func() []membership.Member { return nil },
		ListDepartures: func() []membership.Departure {
			return []membership.Departure{
				{Name: "gateway-2", Role: membership.RoleGateway, HasStopped: true}, {Name: "relay-2", Role: membership.RoleRelay},
			}
		},
	}
	if count, err := region.countViewers(t.Context(), "shoes"); err != nil || !count.IsComplete {
		t.Errorf("countViewers = %+v, %v, expected a complete count", count, err)
	}
}
