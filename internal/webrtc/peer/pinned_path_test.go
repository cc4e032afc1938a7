package peer

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/transport"
)

func pinPath(relay, client *Config) {
	relay.PinsPath = true
	relay.Remote = Credentials{}
	client.SendsSingleCopies = true
}

// captureFirstCheck returns the client's first check, which is still on its way.
func (n *testNetwork) captureFirstCheck() []byte {
	n.runUntil(time.Second, func() bool { return len(n.packets) > 0 })
	return n.packets[0].data
}

func TestPinnedPathHasMediaAfterTwoRoundTripsDespiteTwoLostCopies(t *testing.T) {
	runNetwork(t, func(relay, client *Config) {
		pinPath(relay, client)
		relay.Local.Ufrag = string(bytes.Repeat([]byte{'u'}, 171)) // The shortest ufrag with a pass.
		client.Remote = relay.Local
	}, func(t *testing.T, n *testNetwork) {
		copyCounts := map[string]int{}
		n.shouldDrop = func(packet *testPacket) bool {
			copyCounts[string(packet.data)]++
			return packet.isFromRelay && packet.isDTLS() && copyCounts[string(packet.data)] < 3
		}
		n.requireMedia(time.Second)
		if elapsed := n.clientEndpoint.firstInputTime.Sub(n.startTime); elapsed != 2*roundTripTime {
			t.Errorf("first media after %v, expected %v", elapsed, 2*roundTripTime)
		}
		if n.relayEndpoint.initialRTT != roundTripTime {
			t.Errorf("initial RTT = %v, expected %v", n.relayEndpoint.initialRTT, roundTripTime)
		}
	})
}

func TestReplayedCheckDoesNotMoveAPinnedPath(t *testing.T) {
	runNetwork(t, pinPath, func(t *testing.T, n *testNetwork) {
		check := n.captureFirstCheck()
		n.runFor(roundTripTime)
		n.shouldDrop = func(packet *testPacket) bool {
			if packet.clientPath == secondClientPath {
				t.Errorf("the replay's source got %d bytes", len(packet.data))
			}
			return false
		}
		n.relay.HandleDatagram(time.Now(), secondClientPath, check)
		n.requireMedia(time.Second)
	})
}

func TestReplayedCheckDoesNotRenewConsent(t *testing.T) {
	runNetwork(t, pinPath, func(t *testing.T, n *testNetwork) {
		check := n.captureFirstCheck()
		n.requireMedia(time.Second)
		n.shouldDrop = func(*testPacket) bool { return true }
		n.runFor(checkedSilenceTimeout)
		n.relay.HandleDatagram(time.Now(), firstClientPath, check)
		if !n.relay.IsRemoteSilent(time.Now()) {
			t.Error("the relay sends media to a remote that has left")
		}
	})
}

func TestReplayedCheckGetsAtMostItsBudget(t *testing.T) {
	runNetwork(t, pinPath, func(t *testing.T, n *testNetwork) {
		check := n.captureFirstCheck()
		sentSize := 0
		n.shouldDrop = func(packet *testPacket) bool {
			if packet.isFromRelay {
				sentSize += len(packet.data)
			}
			return true
		}
		n.relay.HandleDatagram(time.Now(), secondClientPath, bytes.Clone(check))
		n.runFor(ConnectTimeout + time.Second)
		if limit := transport.AmplificationFactor * len(check); sentSize == 0 || sentSize > limit {
			t.Errorf("the relay sent %d bytes, expected 1 to %d", sentSize, limit)
		}
		if !errors.Is(n.relay.Err(), ErrConnectTimeout) {
			t.Errorf("error = %v, expected %v", n.relay.Err(), ErrConnectTimeout)
		}
	})
}

// Gateways and relays of different builds must derive the same bytes.
func TestDerivedCertificateIsStable(t *testing.T) {
	const expected = "sha-256 EF:93:16:4D:B2:C8:CD:52:5A:32:C2:AD:7D:98:AC:8B:" +
		"20:CD:E3:7C:C5:FD:47:2F:CD:6D:6B:E1:E3:02:54:B2"
	certificate, err := DeriveCertificate([32]byte{}) // Zero is not a valid key, so this covers the retry too.
	if err != nil {
		t.Fatal(err)
	}
	if actual := GetFingerprint(certificate); actual != expected {
		t.Errorf("fingerprint = %s, expected %s", actual, expected)
	}
}
