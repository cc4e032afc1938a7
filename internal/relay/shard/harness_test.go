package shard

import (
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/availability"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/congestion"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/chunk"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/support/prefetch"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	testShow      = "show"
	testCapacity  = 6000
	frameInterval = 40 * time.Millisecond
	frameSize     = 10_000
)

// testRegion is the membership of the relay under test and one other.
type testRegion struct {
	members  []membership.Member
	snapshot *membership.Snapshot
	handlers [256]func([]byte)
}

func (r *testRegion) GetSelf() membership.Member                    { return r.members[0] }
func (r *testRegion) GetSnapshot() *membership.Snapshot             { return r.snapshot }
func (r *testRegion) HandleMessages(kind byte, handle func([]byte)) { r.handlers[kind] = handle }

func (*testRegion) SendMessage(ids.RelayID, byte, []byte) {}

func (r *testRegion) setOtherAvailability(value availability.Value) {
	r.members[1].Availability = value
	r.snapshot = membership.NewSnapshot(slices.Clone(r.members), 1)
}

// harness runs one shard in virtual time, in which each poll costs pollCost.
type harness struct {
	*Shard
	inactiveHandler
	testRegion
	now      time.Time
	pollCost time.Duration
	peers    []*testPeer
	// polled lists the peers of the latest step in order, and quota is that step's.
	polled []*testPeer
	quota  admission.HandshakeQuota

	datagramCount int
}

func newHarness() *harness {
	h := &harness{now: time.Unix(1_800_000_000, 0)}
	for index := range 2 {
		h.members = append(h.members, membership.Member{
			ID: ids.DeriveRelayID(fmt.Sprint("relay-", index)), Role: membership.RoleRelay, Capacity: testCapacity,
			MediaAddresses: make([]netip.AddrPort, 1),
		})
	}
	h.setOtherAvailability(availability.Value{})
	manager := cascade.NewManagerWithoutParents(cascade.Options{
		Members: &h.testRegion, Registry: registrytest.UnreachableClient{}, Logger: slog.New(slog.DiscardHandler),
	})
	stream := manager.AcquireForJoin(testShow).Stream
	for index := range 25 {
		stream.Append(&media.Frame{
			Track: media.FirstVideoTrack, Keyframe: index == 0, Generation: 1, Position: media.Position(1 + index),
			CaptureTime: int64(index) * frameInterval.Microseconds(), Data: make([]byte, frameSize),
		})
	}
	getWallTime := func() time.Time { return h.now }
	controller := admission.NewController(admission.Options{
		MaxViewerCount: testCapacity, Cascade: manager, GetWallTime: getWallTime,
		CanCheckAccess:  func() bool { return true },
		GetAccessStatus: func(auth.Identity, string) control.Status { return control.StatusOK },
	})
	group := NewGroup(Options{
		Admission: controller, Cascade: manager, GetWallTime: getWallTime, SessionLifetime: time.Hour,
	})
	h.Shard = group.AddShard(h.now, nil, func(*Shard) Handler { return h })
	return h
}

func (h *harness) HandleDatagram(time.Time, *udpio.Datagram) { h.datagramCount++ }

func (h *harness) IsIdle() bool { return false }

func (h *harness) RunHandshakes(_ time.Time, quota admission.HandshakeQuota) bool {
	h.quota = quota
	return false
}

func (h *harness) addPeers(kind Kind, count int) []*testPeer {
	for range count {
		peer := &testPeer{harness: h, frameTime: h.now}
		peer.Initialize(h.Shard, peer, kind, testShow)
		peer.AcquireSlot()
		peer.AssignIdentity(auth.Identity{})
		peer.Open(h.group.Cascade.Acquire(testShow))
		h.peers = append(h.peers, peer)
	}
	return h.peers[len(h.peers)-count:]
}

func (h *harness) runOneStep() (deadline time.Time) {
	h.polled = h.polled[:0]
	deadline = h.RunStep(h.now, nil)
	h.now = h.now.Add(time.Duration(len(h.polled)) * h.pollCost)
	h.EndStep(h.now)
	return deadline
}

func (h *harness) runFor(duration time.Duration) {
	for endTime := h.now.Add(duration); h.now.Before(endTime); {
		if deadline := h.runOneStep(); deadline.After(h.now) {
			h.now = deadline
		}
	}
}

// testPeer sends one frame in each poll. It leaves at its first poll after a request to move, unless it ignoresMoves.
type testPeer struct {
	Session
	harness *harness
	// frameTime is when the next frame is due.
	frameTime     time.Time
	sentByteCount uint64
	limits        congestion.ServiceLimits
	hint          chunk.OverloadHint
	moveCount     int
	ignoresMoves  bool
}

func (p *testPeer) Poll(now time.Time) time.Time {
	p.harness.polled = append(p.harness.polled, p)
	if p.moveCount > 0 && !p.ignoresMoves {
		p.Close(now, control.StatusOK)
	}
	p.sentByteCount += frameSize * 9 / 8
	p.frameTime = p.frameTime.Add(frameInterval)
	p.SetHoldEndTime(now.Add(frameInterval))
	return p.frameTime
}

func (p *testPeer) MeasureLoad(now time.Time) (congestion.ViewerLoad, bool) {
	return congestion.ViewerLoad{
		SentByteCount: p.sentByteCount, Track: media.FirstVideoTrack, Lateness: now.Sub(p.frameTime), IsSettled: true,
	}, true
}

func (p *testPeer) LimitService(_ time.Time, limits congestion.ServiceLimits, hint chunk.OverloadHint) {
	p.limits, p.hint = limits, hint
}

func (p *testPeer) RequestMove(_ time.Time, _ Move) bool {
	p.moveCount++
	return true
}

func (*testPeer) Release(time.Time, control.Status)     {}
func (*testPeer) Path() udpio.Path                      { return udpio.Path{} }
func (*testPeer) AddPollState(*prefetch.WorkingSet)     {}
func (*testPeer) AddFeedbackState(*prefetch.WorkingSet) {}

func countAskedToMove(peers []*testPeer) (count int) {
	for _, peer := range peers {
		count += min(peer.moveCount, 1)
	}
	return count
}
