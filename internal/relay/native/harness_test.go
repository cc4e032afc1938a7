package native

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/virtualtime"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/store"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const testShow = "show"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// capturingConn keeps what the shard sends.
type capturingConn struct {
	sent             map[udpio.Path][][]byte
	preciseWakeCount int
}

func (c *capturingConn) AppendDatagram(path udpio.Path, size int) []byte {
	datagram := make([]byte, size)
	c.sent[path] = append(c.sent[path], datagram)
	return datagram
}

func (c *capturingConn) RequestPreciseWake(_, _ time.Time) { c.preciseWakeCount++ }

func (*capturingConn) Flush()                 {}
func (*capturingConn) Wake()                  {}
func (*capturingConn) Deliver(udpio.Datagram) { panic("a relay with one shard forwarded a datagram") }

// memoryStore answers at once, and fails every call while err is set.
type memoryStore struct {
	redeemedEpochs map[ids.SessionID]ids.Epoch
	redeemCount    int
	err            error
}

func (m *memoryStore) Issue(_ store.IssueRequest, done func(uint64, error)) { done(1, m.err) }

func (m *memoryStore) Redeem(request store.RedeemRequest, done func(error)) {
	m.redeemCount++
	if request.Epoch <= m.redeemedEpochs[request.Session] {
		done(store.ErrSpent)
		return
	}
	m.redeemedEpochs[request.Session] = request.Epoch
	done(m.err)
}

// harness steps a relay with one shard in virtual time.
type harness struct {
	testing.TB
	*Handler
	*virtualtime.Scheduler
	getWallTime  func() time.Time
	output       *capturingConn
	store        *memoryStore
	deployment   *authtest.Deployment
	publication  *origin.Publication
	accessStatus control.Status
	registry     *prometheus.Registry
	pathCount    uint32
}

func newHarness(tb testing.TB, capacity int) *harness {
	h := &harness{TB: tb, deployment: authtest.New(tb), store: &memoryStore{redeemedEpochs: map[ids.SessionID]ids.Epoch{}}}
	logger, anyPort := slog.New(slog.DiscardHandler), netip.MustParseAddrPort("127.0.0.1:0")
	members := must(membership.Join(membership.Options{
		Self:        membership.Member{Name: "relay", Role: membership.RoleRelay, Region: authtest.DefaultRegion, Capacity: capacity, MediaAddresses: []netip.AddrPort{anyPort}},
		BindAddress: anyPort, GetKeys: h.deployment.Keyring.GetGossipKeys, Logger: logger,
	}))
	manager := cascade.NewManagerWithoutParents(cascade.Options{Members: members, Registry: registrytest.UnreachableClient{}, Keyring: h.deployment.Keyring, Logger: logger})
	h.Scheduler = virtualtime.New(time.Now())
	h.getWallTime = h.Now
	getWallTime := func() time.Time { return h.getWallTime() }
	h.registry = prometheus.NewRegistry()
	group := shard.NewGroup(shard.Options{
		Admission: admission.NewController(admission.Options{
			MaxViewerCount: capacity, Cascade: manager, GetWallTime: getWallTime,
			CanCheckAccess:  func() bool { return true },
			GetAccessStatus: func(auth.Identity, string) control.Status { return h.accessStatus },
		}),
		RelayID: members.GetSelf().ID, Registerer: h.registry,
		Cascade: manager, SessionLifetime: time.Hour, GetWallTime: getWallTime, Logger: logger,
	})
	server := NewServer(group, Options{
		TicketLifetime: 10 * time.Minute, Keyring: h.deployment.Keyring, Tokens: h.deployment.Verifier,
		Store: h.store, Members: members, OnResume: func(shard.Descriptor, time.Duration) {},
	})
	h.output = &capturingConn{sent: map[udpio.Path][][]byte{}}
	group.AddShard(h.Now(), h.output, func(added *shard.Shard) shard.Handler {
		h.Handler = server.NewHandler(added)
		return h.Handler
	})
	h.publication = registrytest.WaitUntilActive(manager.AddHost(testShow, origin.Host{OfferTime: time.Now()}))
	tb.Cleanup(func() {
		h.publication.Close()
		_ = members.Leave()
	})
	return h
}

func (h *harness) publishKeyframe() {
	h.publication.AppendFrame(&media.Frame{
		Track: media.FirstVideoTrack, Keyframe: true, Data: make([]byte, 60_000), CaptureTime: h.Now().UnixMicro(), ArrivalTime: h.Now(),
	})
}

func (h *harness) newPath() udpio.Path {
	h.pathCount++
	return udpio.Path{Remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(h.pathCount >> 16)}), uint16(h.pathCount))}
}

func (h *harness) advanceTime(duration time.Duration) {
	for end := h.Now().Add(duration); h.Now().Before(end); {
		if next := h.shard.RunStep(h.Now(), nil); next.After(h.Now()) {
			h.AdvanceTime(min(next.Sub(h.Now()), end.Sub(h.Now())))
		}
	}
}

// sendDatagram delivers datagram from path, and returns the last response to that path, or nil.
func (h *harness) sendDatagram(path udpio.Path, datagram []byte) (last *control.Response) {
	previousCount := len(h.output.sent[path])
	h.shard.RunStep(h.Now(), []udpio.Datagram{{Path: path, Data: datagram}})
	for !h.shard.RunStep(h.Now(), nil).After(h.Now()) || h.shard.HasTasks() {
		continue
	}
	for _, reply := range h.output.sent[path][previousCount:] {
		if response := new(control.Response); response.Parse(reply) == nil {
			last = response
		}
	}
	return last
}

// takeOutput returns how much went to path since the previous call.
func (h *harness) takeOutput(path udpio.Path) (byteCount, mediaPacketCount int) {
	for _, datagram := range h.output.sent[path] {
		byteCount += len(datagram)
		if !control.IsControl(datagram) {
			mediaPacketCount++
		}
	}
	delete(h.output.sent, path)
	return byteCount, mediaPacketCount
}

func (h *harness) requireStatus(response *control.Response, expected control.Status) *control.Response {
	if response == nil || response.Status != expected {
		h.Helper()
		h.Fatalf("response = %+v, expected status %v", response, expected)
	}
	return response
}

func (h *harness) viewerCount() int {
	return h.server.group.Admission.Slots(admission.RoleViewer).UsedCount()
}
