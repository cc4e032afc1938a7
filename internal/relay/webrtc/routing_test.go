package webrtc

import (
	"testing"

	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

func TestPathChangesOwnerOnlyAfterValidation(t *testing.T) {
	routes, path := routeTable{byPath: map[udpio.Path]pathRoute{}}, udpio.Path{Link: 1}
	first, second := new(session), new(session)
	for index, step := range []struct {
		session                     *session
		state                       peer.PathState
		expectedMedia, expectedSTUN *session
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
