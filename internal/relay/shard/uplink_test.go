package shard

import (
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

type congestedPeer struct {
	Peer
	address     netip.Addr
	isCongested bool
	moveCount   *int
}

func (p *congestedPeer) Path() udpio.Path {
	return udpio.Path{Remote: netip.AddrPortFrom(p.address, 1)}
}
func (p *congestedPeer) IsCongested(time.Time) bool { return p.isCongested }
func (p *congestedPeer) RequestMove(time.Time)      { *p.moveCount++ }

func TestFullUplinkRefusesAndMovesViewers(t *testing.T) {
	const viewerCount = 200
	for name, test := range map[string]struct {
		kind                                            Kind
		congestedCount, addressCount, expectedMoveCount int
		expectsFull                                     bool
	}{
		"all viewers":           {KindSDK, 200, 200, 10, true},
		"all browsers":          {KindWHEP, 200, 200, 0, true},
		"half of the viewers":   {KindSDK, 100, 200, 0, false},
		"a crowd behind 4 NATs": {KindSDK, 200, 4, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			controller := admission.NewController(admission.Options{})
			s := &Shard{group: &Group{Options: Options{Admission: controller}}, sessions: map[*Session]struct{}{}}
			moveCount := 0
			for index := range viewerCount {
				address := netip.AddrFrom4([4]byte{192, 0, 2, byte(index % test.addressCount)})
				peer := &congestedPeer{address: address, isCongested: index < test.congestedCount, moveCount: &moveCount}
				s.sessions[&Session{peer: peer, state: StateActive, Descriptor: Descriptor{Kind: test.kind}}] = struct{}{}
			}
			now := time.Unix(1_800_000_000, 0)
			s.checkUplink(now)
			if isFull := controller.Uplink.IsFull(); isFull != test.expectsFull || moveCount != test.expectedMoveCount {
				t.Fatalf("IsFull = %v after %d moves, expected %+v", isFull, moveCount, test)
			}
			if test.expectsFull && controller.Admit(admission.Request{}) != control.StatusRetryAfter {
				t.Error("a viewer was not refused")
			}
			clear(s.sessions)
			s.checkUplink(now.Add(10 * time.Second))
			if controller.Uplink.IsFull() {
				t.Error("the uplink is still full 10 s after its congestion")
			}
		})
	}
}
