package peer

import (
	"bytes"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const roundTripTime = 80 * time.Millisecond

func makePath(port uint16) udpio.Path {
	return udpio.Path{Remote: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), port)}
}

var relayPath, firstClientPath, secondClientPath = makePath(1), makePath(2), makePath(3)

// tickingEndpoint sends one packet every 20 ms.
type tickingEndpoint struct {
	nextTime, firstInputTime time.Time
	inputCount               int
	initialRTT               time.Duration
}

func (e *tickingEndpoint) SetInitialRTT(rtt time.Duration) { e.initialRTT = rtt }

var testPayload = make([]byte, 1000)

func (e *tickingEndpoint) HandleRTCP(time.Time, []byte) {}

func (e *tickingEndpoint) HandleRTP(now time.Time, _ []byte) {
	if e.inputCount++; e.inputCount == 1 {
		e.firstInputTime = now
	}
}

func (e *tickingEndpoint) Poll(now time.Time, writer transport.PacketWriter) time.Time {
	if !now.Before(e.nextTime) {
		e.nextTime = now.Add(20 * time.Millisecond)
		writer.WriteRTP(transport.RTPHeader{SSRC: 7, PayloadType: 96}, testPayload)
	}
	return e.nextTime
}

type testPacket struct {
	isFromRelay  bool
	clientPath   udpio.Path
	data         []byte
	deliveryTime time.Time
}

func (p *testPacket) isDTLS() bool  { return p.data[0] >= 20 && p.data[0] < 64 }
func (p *testPacket) isMedia() bool { return srtp.IsRTP(p.data) }

// testNetwork connects a lite and a controlling Peer in virtual time.
type testNetwork struct {
	t                             *testing.T
	relay, client                 *Peer
	relayEndpoint, clientEndpoint tickingEndpoint
	// clientPath is the source address of the client's datagrams.
	clientPath udpio.Path
	shouldDrop func(*testPacket) bool
	pipe       *link.Pipe[*testPacket]
	// packets lists all that were sent.
	packets   []*testPacket
	wakeups   chan struct{}
	startTime time.Time
}

type testOutput struct {
	network     *testNetwork
	isFromRelay bool
}

func (o testOutput) AppendDatagram(path udpio.Path, size int) []byte {
	packet := &testPacket{o.isFromRelay, path, make([]byte, size), time.Now().Add(roundTripTime / 2)}
	if !o.isFromRelay {
		packet.clientPath = o.network.clientPath
	}
	if size > udpio.MaxDatagramSize {
		o.network.t.Errorf("datagram has %d bytes", size)
	}
	if o.isFromRelay || path.Remote == relayPath.Remote {
		o.network.packets = append(o.network.packets, packet)
		// Both directions have the same delay, and the sender fills packet.data later.
		o.network.pipe.Send(time.Now(), link.Downlink, packet, nil)
	}
	return packet.data
}

// runNetwork calls test in a synctest bubble, which also fails if a goroutine leaks.
func runNetwork(t *testing.T, configure func(relay, client *Config), test func(*testing.T, *testNetwork)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		n := &testNetwork{t: t, clientPath: firstClientPath, wakeups: make(chan struct{}, 1024), startTime: time.Now()}
		n.pipe = link.NewPipe[*testPacket](n.startTime, link.Parameters{RTT: roundTripTime}, 0)
		relay := Config{DTLSClient: true, Endpoint: &n.relayEndpoint}
		client := Config{Controlling: true, RemoteCandidates: []udpio.Path{relayPath}, Endpoint: &n.clientEndpoint}
		for config, remote := range map[*Config]*Config{&relay: &client, &client: &relay} {
			certificate, err := GenerateCertificate()
			if err != nil {
				t.Fatal(err)
			}
			config.Certificate, config.Local, config.Pool, config.Wake = certificate, GenerateCredentials(), NewPool(1), func() { n.wakeups <- struct{}{} }
			remote.Remote, remote.RemoteFingerprint = config.Local, GetFingerprint(certificate)
		}
		if configure != nil {
			configure(&relay, &client)
		}
		client.DTLSClient = !relay.DTLSClient
		n.relay, n.client = New(time.Now(), relay), New(time.Now(), client)
		defer n.relay.Close(time.Now(), nil)
		defer n.client.Close(time.Now(), nil)
		test(t, n)
	})
}

// runUntil polls only at deadlines, input and wake-ups, and reports whether isDone held within timeout.
func (n *testNetwork) runUntil(timeout time.Duration, isDone func() bool) bool {
	for endTime := time.Now().Add(timeout); time.Now().Before(endTime); {
		now := time.Now()
		for arrival, ok := n.pipe.Receive(now); ok; arrival, ok = n.pipe.Receive(now) {
			switch packet := arrival.Address; {
			case n.shouldDrop != nil && n.shouldDrop(packet):
			case packet.isFromRelay && packet.clientPath == n.clientPath:
				n.client.HandleDatagram(now, relayPath, bytes.Clone(packet.data))
			case !packet.isFromRelay:
				n.relay.HandleDatagram(now, packet.clientPath, bytes.Clone(packet.data))
			}
		}
		deadline := transport.PickEarlier(n.relay.Poll(now, testOutput{n, true}), n.client.Poll(now, testOutput{n, false}))
		if isDone() {
			return true
		}
		deadline = transport.PickEarlier(deadline, n.pipe.GetNextDeliveryTime())
		select {
		case <-n.wakeups:
		case <-time.After(transport.PickEarlier(deadline, endTime).Sub(now)):
		}
	}
	return false
}

func (n *testNetwork) runFor(duration time.Duration) {
	n.runUntil(duration, func() bool { return false })
}

// requireMedia waits for new media in both directions.
func (n *testNetwork) requireMedia(timeout time.Duration) {
	n.t.Helper()
	n.relayEndpoint.inputCount, n.clientEndpoint.inputCount = 0, 0
	if !n.runUntil(timeout, func() bool { return min(n.relayEndpoint.inputCount, n.clientEndpoint.inputCount) > 4 }) {
		n.t.Fatalf("no media within %v: relay error %v, client error %v", timeout, n.relay.Err(), n.client.Err())
	}
}
