package registry

import (
	"log/slog"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/media/cue"
	"github.com/liverelay/liverelay/internal/shows/state"
	"github.com/liverelay/liverelay/internal/shows/succession"
)

func FuzzMessages(f *testing.F) {
	f.Add(state.Encode(clientMessage{
		Session: 1, IsPing: true, Requests: []request{{ID: 1, Show: "shoes"}}, CueIndex: 1, EventWindow: 1, Failed: []state.Serial{1},
	}))
	f.Add(state.Encode(leaderMessage{
		IsPong: true, Replies: []reply{{ID: 1, Refusal: &state.Refusal{Status: 409}}}, CueIndex: 1, Events: []lentEvent{{1, state.Event{}}},
		Decisions: []succession.Decision{{Connections: map[succession.ConnectionID]succession.CloseReason{1: 1}, Cues: []cue.Cue{{ID: "sale"}}}},
	}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var toLeader clientMessage
		if state.Decode(encoded, &toLeader) == nil {
			leader := newLeadership(t.Context(), NewService(ServiceOptions{GetRegionTime: time.Now}))
			served := &servedClient{wake: make(signal, 1), changedShows: map[string]bool{}}
			if leader.recordMessage(served, &toLeader); leader.takeOutput(served).IsPong != toLeader.IsPing {
				t.Fatalf("the answer to %+v has the wrong IsPong", toLeader)
			}
		}
		var toClient leaderMessage
		if state.Decode(encoded, &toClient) == nil {
			client := NewClient(ClientOptions{Node: state.Node{Name: "relay"}, Logger: slog.Default()})
			client.Report(succession.Report{Connection: 1})
			client.takeOutput()
			if client.handleMessage(&toClient); client.takeOutput().CueIndex != toClient.CueIndex {
				t.Fatalf("the answer to %+v has the wrong CueIndex", toClient)
			}
		}
	})
}

func TestSlowSampleDoesNotMoveTheClock(t *testing.T) {
	var clock clockEstimate
	local, offset, delay := time.Now(), time.Hour, 40*time.Millisecond
	// The first and the last request are delayed on their way, which a client cannot tell from a late answer.
	for _, requestDelay := range []time.Duration{900 * time.Millisecond, delay, 900 * time.Millisecond} {
		arrivalTime := local.Add(requestDelay)
		receiveTime := arrivalTime.Add(delay)
		clock.addSample(local, receiveTime, arrivalTime.Add(offset))
		local = receiveTime
	}
	if estimate := clock.convertTime(local).Sub(local); estimate != offset {
		t.Fatalf("offset = %v, expected %v", estimate, offset)
	}
}
