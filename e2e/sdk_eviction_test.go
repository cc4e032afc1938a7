package e2e

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/liverelay/liverelay/client"
	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/forge"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/native/viewer"
	"github.com/liverelay/liverelay/internal/node/config"
	"github.com/liverelay/liverelay/internal/node/localcluster"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

func TestEvictedSessionLearnsItsStatusAtEveryRelay(t *testing.T) {
	t.Parallel()
	cluster := startSDKCluster(t, func(node *localcluster.Node) { node.Config.Relay.MaxSessionsPerSubject = 1 })
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: "user"})
	requireNoError(t, err)
	older := cluster.newViewer("relay-1", func(config *viewer.Config) { config.Token = token })
	older.playFrames(true)
	older.playFrames(true) // Session ages have a resolution of one second.
	cluster.runViewer(token)
	older.receiveUntil(func() bool { return errors.Is(older.Err(), client.ErrSessionLimit) }, older.sendFlight)

	ticket, _ := older.PeekTicket()
	conn := openSocket(t, 0)
	for _, name := range []string{"relay-2", "relay-3"} {
		request := forge.BuildResume(ticket, ids.DeriveRelayID(name), token)
		waitUntil(t, func() error {
			udpio.WriteDatagram(conn, udpio.Path{Remote: cluster.GetNode(name).Config.Relay.Listen.AddrPort}, request.Datagram)
			conn.Flush()
			datagrams, err := conn.ReadBatch(time.Now().Add(time.Second))
			for _, datagram := range datagrams {
				if response := request.ParseResponse(datagram.Data); response != nil && response.Status == control.StatusSessionLimit {
					return nil
				}
			}
			return errors.Join(err, fmt.Errorf("%s has not answered the resume with session_limit", name))
		})
	}
}

func TestEvictedDeviceThatJoinsAgainStaysTheOlderOne(t *testing.T) {
	t.Parallel()
	if count := reconnectEvictedDevice(t, false); count < 2 {
		t.Errorf("JoinCount = %d, expected a second join of the older device", count)
	}
}

func TestEvictionOutlastsARestartOfAllRelays(t *testing.T) {
	t.Parallel()
	if count := reconnectEvictedDevice(t, true); count != 1 {
		t.Errorf("JoinCount = %d, expected no second join of the older device", count)
	}
}

// reconnectEvictedDevice lets the older device miss its eviction, and return when no relay knows of it. It requires that
// only this device stops, and returns its number of joins.
func reconnectEvictedDevice(t *testing.T, keepsTickets bool) (joinCount int) {
	cluster := startSDKCluster(t, func(node *localcluster.Node) { node.Config.Relay.MaxSessionsPerSubject = 1 })
	token, err := cluster.Signer.SignToken(auth.Claims{Show: sdkShow, Role: auth.RoleViewer, Subject: "user"})
	requireNoError(t, err)
	older := cluster.newViewer("relay-1", func(config *viewer.Config) { config.Token = token })
	for range 3 { // Session ages have a resolution of one second.
		older.playFrames(true)
	}
	newer := cluster.runViewer(token)
	isEvicted := func() bool { return strings.Contains(cluster.GetNode("relay-1").ReadLogTail(100), "session_limit") }
	for deadline := time.Now().Add(waitTimeout); !isEvicted(); older.sendFlight() {
		datagrams, err := older.conn.ReadBatch(time.Now().Add(20 * time.Millisecond))
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("the older device is not evicted: %v", err)
		}
		for _, datagram := range datagrams {
			if !control.IsControl(datagram.Data) {
				older.HandleDatagram(time.Now(), datagram.Path, datagram.Data)
			}
		}
	}
	for _, relay := range cluster.ListNodes(config.RoleRelay, "") {
		relay.Kill()
		requireNoError(t, relay.Start())
		requireNoError(t, relay.WaitUntilReady(newContext(t)))
	}
	newer.waitForFrames()

	for !keepsTickets && older.GetStatistics().TicketCount > 0 {
		older.TakeTicket()
	}
	older.conn = openSocket(t, 1)
	older.NotifyNetworkChange(time.Now(), 1)
	older.receiveUntil(func() bool { return errors.Is(older.Err(), client.ErrSessionLimit) || len(newer.result) > 0 }, older.sendFlight)
	newer.waitForFrames()
	return older.GetStatistics().JoinCount
}
