package membership

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// queueDelay makes a round trip longer than pingTimeout.
const queueDelay = pingTimeout * 3 / 5

// lateTransport sends each datagram after queueDelay.
type lateTransport struct{ *gossipTransport }

func (t lateTransport) WriteTo(packet []byte, address string) (time.Time, error) {
	packet = slices.Clone(packet)
	time.AfterFunc(queueDelay, func() { _, _ = t.gossipTransport.WriteTo(packet, address) })
	return time.Now(), nil
}

func TestEchoesMeasureAndCrossANetworkThatIsLaterThanAPing(t *testing.T) {
	t.Parallel()
	var lists []*List
	var seeds []string
	for index := range echoPeerCount + 1 {
		options := makeOptions(fmt.Sprint("relay-", index), seeds...)
		transport, err := listenForGossip(options.BindAddress, &counters{})
		if err != nil {
			t.Fatal(err)
		}
		options.Transport, options.Delay = lateTransport{transport}, new(netdelay.Meter)
		lists = append(lists, startList(t, options))
		seeds = []string{lists[0].GetAddress()}
	}
	waitUntil(t, "a delay above pingTimeout", func() bool { return lists[0].echoes.meter.GetDelay(time.Now()) > pingTimeout })
	peer := lists[1].GetSelf()
	waitUntil(t, "an answer to Ping", func() bool { return lists[0].Ping(&peer) })
	if peer.ID++; lists[0].pingAddress(&peer) {
		t.Error("a node has answered the echo for another ID")
	}
}

func TestLateNetworkDefersTheRemovalOfAFailedMember(t *testing.T) {
	for _, refutesDeath := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const roundTrip = time.Second
			self := Member{Name: "self", ID: ids.DeriveRelayID("self")}
			l := &List{
				logger: slog.New(slog.DiscardHandler), selfID: self.ID, self: self, peers: map[ids.RelayID]peer{},
				loads: NewLoadTable(self.ID), echoes: echoService{meter: new(netdelay.Meter)},
			}
			l.snapshot.Store(NewSnapshot([]Member{self}, 1))
			node := &memberlist.Node{Name: "other", Meta: []byte("{}")}
			delegate{l}.NotifyJoin(node)
			for range 3 * echoPeerCount {
				l.echoes.meter.RecordRoundTrip(time.Now(), roundTrip)
			}
			delegate{l}.NotifyLeave(node)
			if time.Sleep(netdelay.ConnectionRoundTrips*roundTrip - 1); len(l.GetMembers()) != 2 {
				t.Fatalf("%d members before the timeout, expected 2", len(l.GetMembers()))
			}
			if refutesDeath {
				delegate{l}.NotifyJoin(node)
			}
			if time.Sleep(roundTrip); (len(l.GetMembers()) == 2) != refutesDeath {
				t.Errorf("%d members with refutesDeath = %t", len(l.GetMembers()), refutesDeath)
			}
		})
	}
}
