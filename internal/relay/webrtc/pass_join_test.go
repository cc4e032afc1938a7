package webrtc

import (
	"errors"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/auth/authtest"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/cluster/cascade"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
	"github.com/liverelay/liverelay/internal/relay/shard"
	"github.com/liverelay/liverelay/internal/shows/registry/registrytest"
	"github.com/liverelay/liverelay/internal/transport/udpio"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

const (
	testShow     = "show"
	testCapacity = 10
)

// harness steps a relay with one shard. It counts the datagrams that the relay sends.
type harness struct {
	t          *testing.T
	now        time.Time
	deployment *authtest.Deployment
	members    []membership.Member
	server     *Server
	shard      *shard.Shard
	sentCount  int
}

func (h *harness) GetSelf() membership.Member          { return h.members[0] }
func (h *harness) GetSnapshot() *membership.Snapshot   { return membership.NewSnapshot(h.members, 1) }
func (*harness) SendMessage(ids.RelayID, byte, []byte) {}
func (*harness) HandleMessages(byte, func([]byte))     {}

func (h *harness) AppendDatagram(_ udpio.Path, size int) []byte {
	h.sentCount++
	return make([]byte, size)
}

func (*harness) RequestPreciseWake(_, _ time.Time) {}
func (*harness) Flush()                            {}
func (*harness) Wake()                             {}
func (*harness) Deliver(udpio.Datagram)            {}

func (h *harness) HandleDatagram(now time.Time, datagram *udpio.Datagram) {
	h.server.HandleDatagram(now, h.shard, datagram)
}

func (*harness) RefuseOverdueHandshakes(time.Time)                      {}
func (*harness) RunHandshakes(time.Time, admission.HandshakeQuota) bool { return false }
func (*harness) RunMaintenance(time.Time)                               {}
func (*harness) IsIdle() bool                                           { return false }

func newHarness(t *testing.T) *harness {
	h := &harness{t: t, now: time.Now(), deployment: authtest.New(t)}
	h.members = []membership.Member{{Role: membership.RoleRelay, Capacity: testCapacity, MediaAddresses: make([]netip.AddrPort, 1)}}
	logger, getWallTime := slog.New(slog.DiscardHandler), func() time.Time { return h.now }
	manager := cascade.NewManagerWithoutParents(cascade.Options{Members: h, Registry: registrytest.UnreachableClient{}, Logger: logger, GetRegionTime: getWallTime})
	group := shard.NewGroup(shard.Options{
		Admission: admission.NewController(admission.Options{
			MaxViewerCount: testCapacity, Cascade: manager, GetWallTime: getWallTime,
			CanCheckAccess:  func() bool { return true },
			GetAccessStatus: func(auth.Identity, string) control.Status { return control.StatusOK },
		}),
		Cascade: manager, SessionLifetime: time.Hour, GetWallTime: getWallTime, Logger: logger,
		Registerer: prometheus.NewRegistry(),
	})
	var err error
	h.server, err = NewServer(group, Options{Keyring: h.deployment.Keyring, Tokens: h.deployment.Verifier, WorkerCount: 1})
	h.requireNoError(err)
	h.shard = group.AddShard(h.now, h, func(*shard.Shard) shard.Handler { return h })
	return h
}

func (h *harness) requireNoError(err error) {
	if err != nil {
		h.t.Helper()
		h.t.Fatal(err)
	}
}

func (h *harness) runFor(duration time.Duration) {
	for endTime := h.now.Add(duration); h.now.Before(endTime); h.now = h.now.Add(10 * time.Millisecond) {
		h.shard.RunStep(h.now, nil)
	}
}

// checkPassJoinReply sends the first ICE check of a join with a valid pass.
func (h *harness) checkPassJoinReply() error {
	identity, err := auth.ParseIdentity(h.deployment.SignToken(testShow, auth.RoleViewer))
	h.requireNoError(err)
	address := netip.MustParseAddrPort("192.0.2.1:5000")
	content := pass.Pass{
		Show: testShow, Identity: identity, IssueTime: h.now, Expiry: h.now.Add(time.Minute), Address: address.Addr(),
	}
	sealed, secret := content.Seal(h.deployment.Keyring)
	join := signaling.PassJoin{Show: testShow}
	join.Pass = [pass.Size]byte(sealed)
	credentials := signaling.DerivePassCredentials(secret, join.FormatUfrag())
	check, err := stun.Build(stun.TransactionID, stun.BindingRequest, stun.NewUsername(credentials.Ufrag+":browser"),
		stun.NewShortTermIntegrity(credentials.Password), stun.Fingerprint)
	h.requireNoError(err)
	h.shard.RunStep(h.now, []udpio.Datagram{{Path: udpio.Path{Remote: address}, Data: check.Raw}})
	if h.runFor(time.Second); h.sentCount == 0 {
		return errors.New("no reply to the check within 1 s")
	}
	return nil
}

func TestRefusedPassJoinGetsAReply(t *testing.T) {
	if err := newHarness(t).checkPassJoinReply(); err != nil {
		t.Fatalf("at an open relay: %v", err)
	}
	h := newHarness(t)
	h.server.group.Admission.StartDrain()
	h.requireNoError(h.checkPassJoinReply())
}
