package membership

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/memberlist"

	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/support/periodic"
)

// memberlist discards the answer to a ping after 500 ms. An echo carries its send time, so each answer is a measurement.
// A request has the receiver's ID, that time and the sender's address. An answer has the first two.

const (
	// Each echoInterval, the next echoPeerCount members of a random order get an echo. A region with fewer has no majority
	// that could be late.
	echoInterval  = 500 * time.Millisecond
	echoPeerCount = 4
	// While the delay is 0 and most answers of a round are late or missing, the next round follows after onsetEchoInterval. So the
	// delay rises before a survey fails.
	onsetEchoInterval = 100 * time.Millisecond
	echoKeySize       = 16
)

// echoKey is the payload of an answer.
type echoKey [echoKeySize]byte

// echoService measures the round trips to other members.
type echoService struct {
	meter     *netdelay.Meter
	startTime time.Time
	// waiters maps an echoKey to a function that its answer calls.
	waiters sync.Map
	// timelyCount counts the answers below netdelay.MinDelay since the latest round.
	timelyCount atomic.Int32
}

func (l *List) makeEchoKey(peer *Member) (key echoKey) {
	binary.BigEndian.PutUint64(key[:], uint64(peer.ID))
	binary.BigEndian.PutUint64(key[8:], uint64(time.Since(l.echoes.startTime)))
	return key
}

func (l *List) sendEcho(peer *Member, key echoKey) {
	request, _ := l.address.AppendBinary(append([]byte{kindEchoRequest}, key[:]...)) // It returns no error.
	l.sendToAddress(peer.GossipAddress, request)
}

func (l *List) sendToAddress(address netip.AddrPort, message []byte) {
	if l.gossip.SendToAddress(memberlist.Address{Addr: address.String()}, message) != nil {
		l.counters.droppedMessages.Add(1)
	}
}

func (l *List) handleEchoRequest(payload []byte) {
	var sender netip.AddrPort
	if len(payload) > echoKeySize && ids.RelayID(binary.BigEndian.Uint64(payload)) == l.selfID &&
		sender.UnmarshalBinary(payload[echoKeySize:]) == nil {
		l.sendToAddress(sender, append([]byte{kindEchoAnswer}, payload[:echoKeySize]...))
	}
}

func (l *List) handleEchoAnswer(payload []byte) {
	if len(payload) != echoKeySize {
		return
	}
	if wake, isAwaited := l.echoes.waiters.Load(echoKey(payload)); isAwaited {
		wake.(context.CancelFunc)()
	}
	now := time.Now()
	// An answer to the previous process at this address can seem to precede its request.
	if roundTrip := now.Sub(l.echoes.startTime) - time.Duration(binary.BigEndian.Uint64(payload[8:])); roundTrip >= 0 {
		l.echoes.meter.RecordRoundTrip(now, roundTrip)
		if roundTrip < netdelay.MinDelay {
			l.echoes.timelyCount.Add(1)
		}
	}
}

// awaitEcho reports whether peer, which need not be a member, answers within timeout plus a few network delays.
func (l *List) awaitEcho(peer *Member, timeout time.Duration) bool {
	ctx, cancel := l.echoes.meter.WithTimeout(context.Background(), timeout, netdelay.DatagramRoundTrips)
	defer cancel()
	key := l.makeEchoKey(peer)
	l.echoes.waiters.Store(key, cancel)
	defer l.echoes.waiters.Delete(key)
	l.sendEcho(peer, key)
	<-ctx.Done()
	return errors.Is(ctx.Err(), context.Canceled)
}

// measureDelay feeds the meter until ctx ends.
func (l *List) measureDelay(ctx context.Context) {
	var order []ids.RelayID
	sendRound := func() {
		snapshot := l.GetSnapshot()
		if len(snapshot.Members) <= echoPeerCount {
			return
		}
		l.echoes.timelyCount.Store(0)
		for range echoPeerCount {
			if len(order) == 0 {
				order = shufflePeers(snapshot, l.selfID)
			}
			if peer := snapshot.FindMember(order[0]); peer != nil {
				l.sendEcho(peer, l.makeEchoKey(peer))
			}
			order = order[1:]
		}
	}
	for tickCount := 0; ctx.Err() == nil; tickCount++ {
		select {
		case <-ctx.Done():
		case <-periodic.After(onsetEchoInterval):
			isOnset := l.echoes.timelyCount.Load() < echoPeerCount/2 && l.echoes.meter.GetDelay(time.Now()) == 0
			if isOnset || tickCount%int(echoInterval/onsetEchoInterval) == 0 {
				sendRound()
			}
		}
	}
}

func shufflePeers(snapshot *Snapshot, selfID ids.RelayID) (order []ids.RelayID) {
	for _, index := range rand.Perm(len(snapshot.Members)) {
		if id := snapshot.Members[index].ID; id != selfID {
			order = append(order, id)
		}
	}
	return order
}
