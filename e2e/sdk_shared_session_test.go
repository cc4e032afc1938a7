package e2e

import (
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/loadtest/forge"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// exchangeRequest sends request to address until it gets an answer, which may be an unauthenticated one.
func exchangeRequest(t *testing.T, conn *udpio.Conn, address netip.AddrPort, request forge.Request) *control.Response {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); time.Now().Before(deadline); {
		udpio.WriteDatagram(conn, udpio.Path{Remote: address}, request.Datagram)
		conn.Flush()
		datagrams, err := conn.ReadBatch(time.Now().Add(time.Second))
		requireNoError(t, err)
		for _, datagram := range datagrams {
			response := new(control.Response)
			if err := response.Parse(datagram.Data); err == nil && response.Transaction == request.Transaction {
				return response
			}
		}
	}
	t.Fatalf("%v did not answer", address)
	return nil
}

func TestSDKSessionKeepsOnlyItsHighestEpochWithoutPreviousRelays(t *testing.T) {
	t.Parallel()
	v := startSDKCluster(t, nil).newViewer("relay-1")
	state := v.playUntilTwoAlternates()
	requireEnd := func(epoch int, sendRequest func() *control.Response) {
		// Each request keeps the connection alive, so only the higher epoch can end it.
		for deadline := time.Now().Add(waitTimeout); sendRequest().Status != control.StatusUnknownConnection; {
			if time.Now().After(deadline) {
				t.Fatalf("epoch %d stays open beside a higher one", epoch)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	sendOnLowerEpoch := func() *control.Response {
		state.Counter++
		return exchangeRequest(t, v.conn, state.Path.Remote, forge.BuildRestart(state, v.token))
	}
	for lowerEpoch, relay := range state.Alternates[:2] {
		conn := openSocket(t, 0)
		ticket, _ := v.TakeTicket()
		resume := forge.BuildResume(ticket, relay.ID, v.token)
		connection, err := resume.OpenConnection(exchangeRequest(t, conn, relay.Addresses[0], resume), v.token)
		requireNoError(t, err)
		sendCheck := func() *control.Response {
			return exchangeRequest(t, conn, relay.Addresses[0], connection.BuildCheck())
		}
		sendCheck()
		requireEnd(lowerEpoch, sendOnLowerEpoch)
		if status := sendCheck().Status; status != control.StatusOK {
			t.Fatalf("the check of the highest epoch has status %v, expected ok", status)
		}
		sendOnLowerEpoch = sendCheck
	}
}
