package relay

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

func TestPathChangesOwnerOnlyAfterValidation(t *testing.T) {
	routes, path := webrtcRoutes{byPath: map[udpio.Path]pathRoute{}}, udpio.Path{Link: 1}
	first, second := new(webrtcSession), new(webrtcSession)
	for index, step := range []struct {
		session                     *webrtcSession
		state                       peer.PathState
		expectedMedia, expectedSTUN *webrtcSession
	}{
		{first, peer.PathAuthenticated, first, first},
		{first, peer.PathValidated, first, first},
		{second, peer.PathAuthenticated, first, second},
		{second, peer.PathValidated, second, second},
		{first, peer.PathRemoved, second, second},
		{second, peer.PathRemoved, nil, nil},
	} {
		routes.updatePath(step.session, path, step.state)
		if routes.findByPath(path, false) != step.expectedMedia || routes.findByPath(path, true) != step.expectedSTUN {
			t.Errorf("step %d: the path leads to the wrong session", index)
		}
	}
	if len(routes.byPath) > 0 {
		t.Error("the route outlives its sessions")
	}
}

func TestExpiringTableNeverAcceptsKeyTwice(t *testing.T) {
	var table expiringTable[struct{}]
	startTime := time.Unix(1_000_000, 0)
	for index, step := range []struct {
		key         string
		now, expiry time.Duration
		expected    bool
	}{
		{"a", 0, time.Minute, true},
		{"a", 30 * time.Second, time.Minute, false},
		{"expired", 31 * time.Second, 31 * time.Second, false},
		{"b", time.Hour, 2 * time.Hour, true},
		{"a", 0, time.Minute, false}, // The clock steps back after the sweep.
	} {
		if isAdded := table.addEntry(startTime.Add(step.now), step.key, struct{}{}, startTime.Add(step.expiry)); isAdded != step.expected {
			t.Errorf("step %d: addEntry = %v", index, isAdded)
		}
	}
	if len(table.entries) != 1 {
		t.Errorf("the table has %d entries, expected 1", len(table.entries))
	}
}
