package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/cluster/membership"
	"github.com/liverelay/liverelay/internal/cluster/origin"
	"github.com/liverelay/liverelay/internal/cluster/replicated"
	"github.com/liverelay/liverelay/internal/cluster/showlog"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/media"
)

const originID = 3

var originAddress = netip.MustParseAddrPort("192.0.2.3:7800")

var allMembers = []membership.Member{
	{ID: 1, Region: "eu", Role: membership.RoleGateway},
	{ID: 2, Region: "eu", Role: membership.RoleGateway},
	{ID: originID, Region: "eu", Role: membership.RoleRelay, MediaAddresses: make([]netip.AddrPort, 1)},
}

// testRegion is two gateways, one copy of the show log and the backend.
type testRegion struct {
	t                          *testing.T
	gateways                   map[ids.RelayID]*testGateway
	isBackendDown, isShowEnded atomic.Bool
	isRegionIsolated           atomic.Bool
	events                     chan string
	log                        *showlog.Log
	startTime                  time.Time
	onRequest                  atomic.Pointer[func(*http.Request)]
	// directoryRecord is the answer to watches. There is none while it is nil.
	directoryRecord atomic.Pointer[origin.CachedRecord]
}

type testGateway struct {
	region   *testRegion
	id       ids.RelayID
	self     atomic.Pointer[membership.Member]
	snapshot atomic.Pointer[membership.Snapshot]
	handlers sync.Map
	stop     context.CancelFunc
}

func (g *testGateway) GetSelf() membership.Member                    { return *g.self.Load() }
func (g *testGateway) GetSnapshot() *membership.Snapshot             { return g.snapshot.Load() }
func (g *testGateway) HandleMessages(kind byte, handle func([]byte)) { g.handlers.Store(kind, handle) }

func (g *testGateway) HasContact() bool       { return len(g.GetSnapshot().Members) > 1 }
func (g *testGateway) HasLostGateway() bool   { return false }
func (g *testGateway) GetLossTime() time.Time { return time.Time{} }

func (g *testGateway) SendMessage(to ids.RelayID, kind byte, payload []byte) {
	if record := g.region.directoryRecord.Load(); record != nil && kind == membership.KindOriginWatch {
		go g.SendMessage(g.id, membership.KindOriginAnswer, membership.EncodeJSON(record.MakeAnnouncement(time.Now())))
	}
	if receiver := g.region.gateways[to]; receiver != nil {
		if handle, isRunning := receiver.handlers.Load(kind); isRunning {
			handle.(func([]byte))(payload)
		}
	}
}

func (g *testGateway) start(region string) {
	r := g.region
	g.self.Store(&membership.Member{ID: g.id, Region: region})
	ctx, cancel := context.WithCancel(r.t.Context())
	g.stop = func() {
		cancel()
		g.handlers.Clear()
	}
	sender := NewSender(Endpoint{URL: "http://shop:p%40ss@127.0.0.1/"}, g, r.log, slog.New(slog.DiscardHandler))
	sender.transport = r
	go sender.Run(ctx)
	probe := &RegionProbe{PeerRegions: map[string][]string{"a": {"a"}, "b": {"b"}}, ProbePeer: r.probePeer}
	go probe.Run(ctx)
	go NewTracker(TrackerOptions{
		HasRestoredGatewayDeparture: func() bool { return false },

		Members: g, Log: r.log, Contact: g, Regions: probe, FindEndTime: func(string) time.Time { return time.Time{} },
		IsShowEnded: func(string, auth.Identity) bool { return r.isShowEnded.Load() },
	}).Run(ctx)
}

// probePeer never reaches region a.
func (r *testRegion) probePeer(_ context.Context, address string) error {
	if address == "a" || r.isRegionIsolated.Load() {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (r *testRegion) setDirectoryRecord(generation media.Generation, hasHostLeft bool) {
	r.directoryRecord.Store(&origin.CachedRecord{Expiry: time.Now().Add(origin.RecordLifetime), Record: origin.Record{
		Show: "shop", Generation: generation, Origin: origin.NodeID{Region: "eu", Relay: originID}, Ended: hasHostLeft,
		Host: &origin.HostRecord{}, MediaAddress: originAddress,
	}, StartTime: r.startTime})
}

func (r *testRegion) RoundTrip(request *http.Request) (*http.Response, error) {
	if onRequest := r.onRequest.Load(); onRequest != nil {
		(*onRequest)(request)
	}
	if r.isBackendDown.Load() || request.Context().Err() != nil {
		return &http.Response{StatusCode: http.StatusFound, Body: http.NoBody}, nil
	}
	var body struct {
		Type string
		Data showlog.Event
	}
	err := json.NewDecoder(request.Body).Decode(&body)
	r.events <- strings.TrimSpace(fmt.Sprintln(body.Data.Sequence, body.Type, body.Data.Reason))
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, err
}

func (r *testRegion) setMembers(members []membership.Member) {
	for _, gateway := range r.gateways {
		gateway.snapshot.Store(membership.NewSnapshot(slices.Clone(members), 1))
	}
}

func (r *testRegion) announceHost(generation media.Generation, region string) {
	record := origin.Record{Show: "shop", Generation: generation, Host: &origin.HostRecord{}, MediaAddress: originAddress}
	record.Origin = origin.NodeID{Region: region, Relay: originID}
	payload := membership.EncodeJSON(origin.Announcement{Record: record, Lifetime: origin.RecordLifetime, Age: time.Since(r.startTime)})
	for id, gateway := range r.gateways {
		gateway.SendMessage(id, membership.KindOriginAnnouncement, payload)
	}
}

func (r *testRegion) requireEvents(duration time.Duration, expected ...string) {
	r.t.Helper()
	time.Sleep(duration)
	var events []string
	for len(r.events) > 0 {
		events = append(events, <-r.events)
	}
	slices.Sort(events)
	if !slices.Equal(events, expected) {
		r.t.Fatalf("events = %q, expected %q", events, expected)
	}
}

func runWithLiveShow(t *testing.T, test func(*testRegion)) {
	synctest.Test(t, func(t *testing.T) {
		r := &testRegion{t: t, gateways: map[ids.RelayID]*testGateway{}, events: make(chan string, 1000), startTime: time.Now()}
		var err error
		if r.log, err = showlog.Open(replicated.Options{Logger: slog.New(slog.DiscardHandler)}); err != nil {
			t.Fatal(err)
		}
		for _, member := range allMembers[:2] {
			r.gateways[member.ID] = &testGateway{region: r, id: member.ID}
		}
		r.setMembers(allMembers)
		for _, gateway := range r.gateways {
			gateway.start("eu")
		}
		r.announceHost(1, "eu")
		r.requireEvents(5*time.Second, "1000 show.live")
		test(r)
	})
}

func TestDeadOriginIsReportedByEitherGateway(t *testing.T) {
	for _, stopped := range allMembers[:2] {
		runWithLiveShow(t, func(r *testRegion) {
			r.gateways[stopped.ID].stop()
			r.setMembers(allMembers[:2])
			r.requireEvents(50*time.Second, "1004 show.host_reconnecting")
			r.requireEvents(time.Hour, "1005 show.ended host_absent")
		})
	}
}

func TestPausedOriginReturnsWithAHigherSequence(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.setMembers(allMembers[:2])
		r.requireEvents(3*time.Second, "1004 show.host_reconnecting")
		r.setMembers(allMembers)
		r.requireEvents(time.Second, "1006 show.live")
		r.isShowEnded.Store(true)
		r.requireEvents(time.Hour, "2998 show.ended operator")
	})
}

func TestEventsOutlastAnOutageOfTheBackend(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.isBackendDown.Store(true)
		r.announceHost(2, "eu")
		r.setMembers(allMembers[:2])
		r.requireEvents(time.Hour)
		r.isBackendDown.Store(false)
		r.requireEvents(time.Hour, "1001 show.host_reconnecting", "2000 show.live",
			"2004 show.host_reconnecting", "2005 show.ended host_absent")
	})
}

func TestHostInAnotherRegionDoesNotEndTheShow(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.announceHost(2, "us")
		r.requireEvents(time.Hour, "1001 show.host_reconnecting", "2000 show.live")
	})
}

func TestIsolatedGatewayReportsNothing(t *testing.T) {
	runWithLiveShow(t, func(r *testRegion) {
		r.gateways[1].snapshot.Store(membership.NewSnapshot(allMembers[:1], 2))
		// The other gateway has not noticed yet that no relay answers.
		r.requireEvents(time.Hour)
		r.setMembers(allMembers)
		r.requireEvents(2 * time.Second)
		r.announceHost(1, "eu")
		r.requireEvents(10 * time.Second)
	})
}

// The secret, message and signature are the test vector of the Standard Webhooks libraries.
func TestSecretFilesAndSignature(t *testing.T) {
	loadText := func(text string) (Secrets, error) {
		path := filepath.Join(t.TempDir(), "secret")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return LoadSecrets(path)
	}
	secrets, err := loadText("\ufeffwhsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\r\n\r\n")
	signature := secrets.signMessage("msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`))
	if expected := "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE="; err != nil || signature != expected {
		t.Errorf("signature = %q, %v, expected %q", signature, err, expected)
	}
	for _, text := range []string{"\n", "whsec_c2hvcnQ=", "whsec_???"} {
		if _, err := loadText(text); err == nil {
			t.Errorf("LoadSecrets accepted %q", text)
		}
	}
}
