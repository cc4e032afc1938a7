package cascade_test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/node/admin"
	"github.com/liverelay/liverelay/internal/support/testtool"
)

func TestCompleteCountIncludesARelayThatIsCutOffBesideAStore(t *testing.T) {
	t.Parallel()
	cascade.RunWithRelayBesideAStore(t, func(t *testing.T, gateway cascade.GatewayView) {
		if err := checkCountIncludesViewer(t, gateway); err != nil {
			t.Error(err)
		}
	})
}

func TestCompleteCountIncludesACutOffRelayAfterTheMajorityRestarts(t *testing.T) {
	t.Parallel()
	cascade.RunWithRestartedMajority(t, 30*time.Second, func(t *testing.T, gateway cascade.GatewayView) {
		if err := checkCountIncludesViewer(t, gateway); err != nil {
			t.Error(err)
		}
	})
}

func TestCompleteCountIncludesARelayThatIsCutOffDuringARestart(t *testing.T) {
	t.Parallel()
	cascade.RunWithRestartedMajority(t, 0, func(t *testing.T, gateway cascade.GatewayView) {
		testtool.ExpectFailure(t, "no restarted member knows of the relay's departure", checkCountIncludesViewer(t, gateway))
	})
}

// checkCountIncludesViewer returns an error if gateway reports a complete count of 0 viewers.
func checkCountIncludesViewer(t *testing.T, gateway cascade.GatewayView) error {
	for relay, mux := range gateway.Relays {
		admin.LocalNode{ListShows: relay.ListShows}.RegisterHandlers(mux)
	}
	router := admin.Router{Mux: http.NewServeMux(), Token: "token", Logger: slog.New(slog.DiscardHandler)}
	region := &admin.Region{
		RPCClient:      gateway.RPCClient,
		StoreAddresses: gateway.StoreAddresses,
		GetMembers:     func() []membership.Member { return gateway.Members },
		ListDepartures: func() []membership.Departure { return gateway.Departures },
		FetchShowState: func(context.Context, string) (control.ShowState, error) { return control.ShowStateUnknown, nil },

		ListMissingNodes: gateway.ListMissingNodes, ListRestoredDepartures: gateway.ListRestoredDepartures, StartTime: time.Now(),
	}
	region.RegisterHandlers(gateway.Mux)
	router.RegisterRegion(region)
	request, recorder := httptest.NewRequest(http.MethodGet, "/v1/shows/"+gateway.Show+"/audience", nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer token")
	router.Mux.ServeHTTP(recorder, request)
	var audience struct {
		ViewerCount int  `json:"viewer_count"`
		IsComplete  bool `json:"is_complete"`
	}
	if err := json.Unmarshal(recorder.Body.Bytes(), &audience); err != nil || recorder.Code != http.StatusOK {
		t.Fatalf("response = %d %s, expected 200 with JSON: %v", recorder.Code, recorder.Body, err)
	}
	if audience.IsComplete && audience.ViewerCount == 0 {
		return fmt.Errorf("audience = %s, expected the viewer or an incomplete count", recorder.Body)
	}
	return nil
}
