package backend

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
)

// startBackend returns a backend whose one gateway is handler.
func startBackend(t *testing.T, settings scenario.Backend, duration time.Duration, handler http.HandlerFunc) *Backend {
	server, now := httptest.NewServer(handler), time.Now()
	t.Cleanup(server.Close)
	return New(Options{
		Backend: settings, Clock: record.SharedClock{StartTime: now}, StartTime: now, EndTime: now.Add(duration),
		ListLiveGateways: func() []string { return []string{server.URL} }, OnFailure: func(error) {},
	})
}

func TestRefusedCueIsRepeatedUnchanged(t *testing.T) {
	t.Parallel()
	var bodies []string
	statuses := []int{http.StatusServiceUnavailable, http.StatusAccepted}
	shop := startBackend(t, scenario.Backend{CueIntervalS: 0.01}, time.Minute, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.WriteHeader(statuses[min(len(bodies), 1)])
		bodies = append(bodies, string(body))
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	listGateways, attemptCount := shop.ListLiveGateways, 0
	shop.ListLiveGateways = func() []string {
		if attemptCount++; attemptCount > len(statuses) {
			cancel()
		}
		return listGateways()
	}
	calls := shop.PostCues(ctx, "shoes", nil, scenario.NewRandom(1, 1))
	if first := calls[0]; first.FailureCount != 1 || first.HasGivenUp || first.IsConfirmed() || bodies[0] != bodies[1] {
		t.Fatalf("call = %+v with the bodies %q, expected one failure and a 202 for the same body", first, bodies)
	}
	var posted struct {
		ID, Key string
		Data    json.RawMessage
	}
	if err := json.Unmarshal([]byte(bodies[0]), &posted); err != nil || len(posted.Data) != cueDataSize || posted.Key == "" {
		t.Fatalf("body = %s, err = %v", bodies[0], err)
	}
	if index, isAltered := VerifyCue("shoes", posted.ID, posted.Data); index != 0 || isAltered {
		t.Errorf("the posted cue has index %d, and isAltered = %t", index, isAltered)
	}
	if _, isAltered := VerifyCue("hats", posted.ID, posted.Data); !isAltered {
		t.Error("another show's cue was accepted")
	}
}

func TestReadingFollowsEveryPage(t *testing.T) {
	t.Parallel()
	var cursors []string
	pages := map[string]string{"": `{"next": "a&b", "is_complete": true}`, "a&b": `{"is_complete": true}`}
	shop := startBackend(t, scenario.Backend{AudienceIntervalS: 0.2}, 200*time.Millisecond, func(writer http.ResponseWriter, request *http.Request) {
		cursors = append(cursors, request.FormValue("after"))
		_, _ = io.WriteString(writer, pages[request.FormValue("after")])
	})
	if calls := shop.ReadAudiences(t.Context(), scenario.NewRandom(1, 1)); len(calls) != 1 || calls[0].FailureCount > 0 || !slices.Equal(cursors, []string{"", "a&b"}) {
		t.Errorf("calls = %+v with the cursors %q, expected one reading of two pages", calls, cursors)
	}
}

func TestReceiverDatesEventsFromTimeZero(t *testing.T) {
	t.Parallel()
	clock := record.SharedClock{StartTime: time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)}
	receiver := NewReceiver(scenario.Range{}, clock, map[string]int{"shoes": 7}, scenario.NewRandom(1, 1))
	body := `{"type": "show.ended", "timestamp": "2027-01-08T12:00:30Z", "data": {"show": "shoes", "reason": "operator"}}`
	receiver.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(body)))
	if delivery := receiver.ListDeliveries()[0]; delivery.Timestamp != 30000 || delivery.Show != 7 || delivery.Reason != record.ReasonOperator {
		t.Errorf("delivery = %+v", delivery)
	}
}
