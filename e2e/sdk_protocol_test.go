package e2e

import (
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/loadtest/forge"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// minMediaSize exceeds the size of a keepalive.
const minMediaSize = 100

// socketViewer drives a viewer.Engine on a real socket, from the test's goroutine.
type socketViewer struct {
	*viewer.Engine
	cluster   sdkCluster
	conn      *udpio.Conn
	token     string
	blocksUDP bool
	// hasMoved is set once link 0 is gone.
	hasMoved bool
	events   []viewer.Event
	// mediaPath is the path of the latest decrypted media packet.
	mediaPath udpio.Path
}

func (c sdkCluster) fetchBootstrap() []byte {
	document, err := client.FetchBootstrap(newContext(c.t), http.DefaultClient, c.GetGatewayURL())
	requireNoError(c.t, err)
	return document
}

func openSocket(t *testing.T, link uint32) *udpio.Conn {
	conn, err := udpio.Listen(udpio.Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), Link: link})
	requireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

// newViewer returns a viewer of the named relay that has sent nothing yet.
func (c sdkCluster) newViewer(relayName string, modifiers ...func(*viewer.Config)) *socketViewer {
	bootstrap, err := control.ParseBootstrap(c.fetchBootstrap())
	requireNoError(c.t, err)
	trust, err := viewer.NewTrust(bootstrap.RootKeys)
	requireNoError(c.t, err)
	v := &socketViewer{cluster: c, conn: openSocket(c.t, 0), token: signToken(c.t, c.Cluster, sdkShow, auth.RoleViewer)}
	config := viewer.Config{
		Regions: [][]netip.AddrPort{{c.GetNode(relayName).Config.Relay.Listen.AddrPort}}, SkipPlacement: true,
		Trust: trust, Show: sdkShow, Token: v.token, OnEvent: func(event viewer.Event) { v.events = append(v.events, event) },
	}
	for _, modify := range modifiers {
		modify(&config)
	}
	v.Engine = viewer.New(time.Now(), config)
	return v
}

func (v *socketViewer) AppendDatagram(path udpio.Path, size int) []byte {
	if (v.blocksUDP && !path.TCP) || (v.hasMoved && path.Link == 0) {
		return make([]byte, size)
	}
	return v.conn.AppendDatagram(path, size)
}

// sendFlight sends the datagrams that are due.
func (v *socketViewer) sendFlight() time.Time {
	defer v.conn.Flush()
	return v.Poll(time.Now(), v)
}

// receiveUntil reads until isDone, and calls poll before each read.
func (v *socketViewer) receiveUntil(isDone func() bool, poll func() time.Time) {
	t := v.cluster.t
	t.Helper()
	for timeout := time.Now().Add(waitTimeout); ; {
		deadline := transport.PickEarlier(poll(), timeout)
		if isDone() {
			return
		}
		if v.Err() != nil || time.Now().After(timeout) {
			t.Fatalf("err = %v; latest events: %+v", v.Err(), v.events[max(len(v.events)-8, 0):])
		}
		datagrams, err := v.conn.ReadBatch(deadline)
		requireNoError(t, err)
		for _, datagram := range datagrams {
			packetCount := v.GetStatistics().Playout.PacketCount
			v.HandleDatagram(time.Now(), datagram.Path, datagram.Data)
			if v.GetStatistics().Playout.PacketCount > packetCount && len(datagram.Data) >= minMediaSize {
				v.mediaPath = datagram.Path
			}
		}
	}
}

func sendNothing() time.Time { return time.Time{} }

func (v *socketViewer) hasEvent(kind viewer.EventKind, request control.Kind, status control.Status) bool {
	return slices.ContainsFunc(v.events, func(e viewer.Event) bool { return e.Kind == kind && e.Request == request && e.Status == status })
}

// playFrames renders more frames than the playout buffer holds, and returns the session's state.
func (v *socketViewer) playFrames(needsTickets bool) viewer.SessionState {
	v.cluster.t.Helper()
	frameCount := v.GetStatistics().Playout.VideoFrameCount + 30
	v.receiveUntil(func() bool {
		statistics := v.GetStatistics()
		return statistics.Playout.VideoFrameCount >= frameCount && (!needsTickets || statistics.TicketCount > 0)
	}, v.sendFlight)
	state, _ := v.ExportSession()
	return state
}

// playUntilTwoAlternates is playFrames with tickets. The first answer can precede the gossip of a relay's availability.
func (v *socketViewer) playUntilTwoAlternates() viewer.SessionState {
	v.cluster.t.Helper()
	v.receiveUntil(func() bool {
		state, _ := v.ExportSession()
		return len(state.Alternates) >= 2
	}, v.sendFlight)
	return v.playFrames(true)
}

func (v *socketViewer) getRelay() *localcluster.Node {
	return v.cluster.findRelay(v.GetStatistics().Path.Remote)
}

// TestSDKRoundTrips counts round trips without a clock: the socket sends a given number of flights, and
// then nothing until media is decrypted.
func TestSDKRoundTrips(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	for _, name := range []string{"relay-1", "relay-2", "relay-3"} {
		cluster.newViewer(name).playFrames(false) // The relay now has the show.
	}
	v := cluster.newViewer("relay-1")
	v.sendFlight()
	v.receiveUntil(func() bool { return v.hasEvent(viewer.EventHandshake, control.KindJoin, 0) }, sendNothing)
	v.sendFlight()
	v.receiveUntil(func() bool { return v.mediaPath.Remote.IsValid() }, sendNothing)
	v.playFrames(true)

	v.conn, v.hasMoved = openSocket(t, 1), true
	v.NotifyNetworkChange(time.Now(), 1)
	v.sendFlight()
	v.receiveUntil(func() bool { return v.mediaPath.Link == 1 }, sendNothing)
	before := v.playFrames(true)

	v.getRelay().Kill()
	v.events = nil
	v.receiveUntil(func() bool { return v.hasEvent(viewer.EventAttemptStarted, control.KindResume, 0) }, v.sendFlight)
	v.receiveUntil(func() bool { return v.mediaPath.Remote != before.Path.Remote }, sendNothing)
	if after := v.playFrames(true); after.Session != before.Session || after.Epoch <= before.Epoch {
		t.Errorf("moved from session %s epoch %d to session %s epoch %d", before.Session, before.Epoch, after.Session, after.Epoch)
	}
}

func TestSDKTicketWinsAtMostOnce(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	v := cluster.newViewer("relay-1")
	state, conn, totalWinCount := v.playUntilTwoAlternates(), openSocket(t, 0), 0
	for ticket, ok := v.TakeTicket(); ok; ticket, ok = v.TakeTicket() {
		pending := map[netip.AddrPort]forge.Request{}
		for _, relay := range state.Alternates[:2] {
			pending[relay.Addresses[0]] = forge.BuildResume(ticket, relay.ID, v.token)
		}
		for address, request := range pending {
			udpio.WriteDatagram(conn, udpio.Path{Remote: address}, request.Datagram)
		}
		conn.Flush()
		var statuses []control.Status
		for len(pending) > 0 {
			datagrams, err := conn.ReadBatch(time.Now().Add(waitTimeout))
			if err != nil || len(datagrams) == 0 {
				t.Fatalf("%d relays did not answer: err = %v", len(pending), err)
			}
			for _, datagram := range datagrams {
				request := pending[datagram.Path.Remote]
				if response := request.ParseResponse(datagram.Data); response != nil {
					delete(pending, datagram.Path.Remote)
					statuses = append(statuses, response.Status)
				}
			}
		}
		slices.Sort(statuses)
		if statuses[1] != control.StatusSpent && statuses[1] != control.StatusNoQuorum {
			t.Errorf("epoch %d: statuses = %v, expected a rejection", ticket.Epoch, statuses)
		}
		if statuses[0] == control.StatusOK {
			totalWinCount++
		}
	}
	if totalWinCount == 0 {
		t.Error("no ticket was redeemed")
	}
}

func TestSDKJoinsWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	v := cluster.newViewer("relay-1")
	before := v.playFrames(true)
	cluster.GetNode("store-1").Kill()
	cluster.GetNode("store-2").Kill()
	v.getRelay().Kill()
	after := v.playFrames(false)
	if statistics := v.GetStatistics(); after.Session == before.Session || after.Epoch != 0 || statistics.TicketCount != 0 ||
		!v.hasEvent(viewer.EventAnswered, control.KindResume, control.StatusNoQuorum) {
		t.Fatalf("expected no_quorum and a new session without tickets; epoch = %d, statistics = %+v", after.Epoch, statistics)
	}
	requireNoError(t, cluster.GetNode("store-1").Start())
	requireNoError(t, cluster.GetNode("store-2").Start())
	v.playFrames(true)
}

func TestSDKRequestsAreBoundToTheToken(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, nil)
	v := cluster.newViewer("relay-1")
	before, conn := v.playFrames(true), openSocket(t, 0)
	ticket, _ := v.PeekTicket()
	alternate := before.Alternates[0]
	for _, token := range []string{signToken(t, cluster.Cluster, sdkShow, auth.RoleViewer), ""} {
		udpio.WriteDatagram(conn, before.Path, forge.BuildRestart(before, token).Datagram)
		udpio.WriteDatagram(conn, udpio.Path{Remote: alternate.Addresses[0]}, forge.BuildResume(ticket, alternate.ID, token).Datagram)
	}
	conn.Flush()
	if state := v.playFrames(true); state.Connection != before.Connection {
		t.Error("the owner lost its connection")
	}
	for _, relay := range []*localcluster.Node{v.getRelay(), cluster.findRelay(alternate.Addresses[0])} {
		requireNoError(t, relay.WaitForMetric(newContext(t), `liverelay_dropped_datagrams_total{reason="authentication"}`, 2))
	}
	if datagrams, _ := conn.ReadBatch(time.Now()); len(datagrams) > 0 {
		t.Errorf("the relays sent %d datagrams for requests with a wrong token", len(datagrams))
	}

	// The same requests succeed with the owner's token.
	restart := forge.BuildRestart(v.playFrames(true), v.token)
	udpio.WriteDatagram(conn, before.Path, restart.Datagram)
	conn.Flush()
	requireNoError(t, v.getRelay().WaitForMetric(newContext(t), "liverelay_restarts_total", 1))
	v.getRelay().Kill()
	// The test redeems the ticket itself, because an SDK with a low buffer may send two resumes at once.
	v.TakeTicket()
	resume := forge.BuildResume(ticket, alternate.ID, v.token)
	if status := exchangeRequest(t, conn, alternate.Addresses[0], resume).Status; status != control.StatusOK {
		t.Errorf("the owner's resume in epoch %d has status %v, expected ok", ticket.Epoch, status)
	}
	if after := v.playFrames(true); after.Session != before.Session || after.Epoch <= ticket.Epoch {
		t.Errorf("the owner is in session %s epoch %d, expected %s and an epoch above %d",
			after.Session, after.Epoch, before.Session, ticket.Epoch)
	}
}

func TestSDKPlaysAndResumesOverTCP(t *testing.T) {
	t.Parallel()
	v := startSDKCluster(t, nil).newViewer("relay-1")
	v.blocksUDP = true
	before := v.playFrames(true)
	v.getRelay().Kill()
	if after := v.playFrames(true); !after.Path.TCP || after.Session != before.Session || after.Epoch <= before.Epoch {
		t.Fatalf("path = %v in session %s epoch %d, expected a resume over TCP", after.Path, after.Session, after.Epoch)
	}
	v.blocksUDP = false
	v.receiveUntil(func() bool { return !v.mediaPath.TCP }, v.sendFlight)
}
