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

func TestConsentCheckTransfersNoSession(t *testing.T) {
	connected := &session{hasConnected: true}
	check := append([]byte{0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42}, "transaction!"...)
	receiverReport := []byte{0x80, 201, 0, 1, 0, 0, 0, 1}
	if connected.mayFollow(check) || !connected.mayFollow(receiverReport) {
		t.Error("expected a connected session to follow RTCP and not STUN")
	}
}
