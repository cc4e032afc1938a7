package dtls13

import (
	"bytes"
	"errors"
	"net"
	"testing"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/elliptic"
	"github.com/pion/dtls/v4/pkg/protocol"
)

// pionAddress labels the in-memory peer of a DetachedConn.
var pionAddress = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1}

type pionPeer struct {
	*dtls.DetachedConn
	established bool
	received    string
}

func startPion(t testing.TB, mode *testMode, isClient bool) *pionPeer {
	options := []dtls.Option{
		dtls.WithMinVersion(protocol.Version1_3), dtls.WithMaxVersion(protocol.Version1_3),
		dtls.WithEllipticCurves(elliptic.X25519), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM),
		dtls.WithInsecureSkipVerify(true),
	}
	if psk := (dtls.PSK{Identity: []byte(PSKIdentity), Key: mode.psk}); mode.psk != nil {
		options = append(options, dtls.WithPSK(
			func() ([]dtls.PSK, error) { return []dtls.PSK{psk}, nil },
			func([][]byte) (*dtls.PSK, error) { return &psk, nil }))
	} else {
		options = append(options, dtls.WithCertificates(mode.certificate))
	}
	var clientOptions []dtls.ClientOption
	serverOptions := []dtls.ServerOption{dtls.WithInsecureSkipVerifyHello(true)}
	for _, option := range options {
		clientOptions, serverOptions = append(clientOptions, option), append(serverOptions, option)
	}
	var peer pionPeer
	var err error
	if isClient {
		peer.DetachedConn, err = dtls.DetachedClient(pionAddress, clientOptions...)
	} else {
		peer.DetachedConn, err = dtls.DetachedServer(pionAddress, serverOptions...)
	}
	requireNoError(t, err)
	requireNoError(t, peer.Start(t.Context()))
	return &peer
}

// takeOutput drains the events and returns the peer's datagrams as one.
func (p *pionPeer) takeOutput(t testing.TB) (output []byte) {
	for event := p.NextEvent(); event.Kind != dtls.DetachedNoEvent; event = p.NextEvent() {
		requireNoError(t, event.Err)
		output = append(output, bytes.Join(event.Datagrams, nil)...)
		p.received += string(event.Data)
		p.established = p.established || event.Kind == dtls.DetachedHandshakeDone
	}
	return output
}

func (p *pionPeer) exchangeDatagram(t testing.TB, datagram []byte) []byte {
	requireNoError(t, p.HandleDatagram(datagram, pionAddress))
	return p.takeOutput(t)
}

// checkConnection compares the exporters, sends a record each way and closes the connection.
func (p *pionPeer) checkConnection(t *testing.T, conn *Conn) {
	t.Helper()
	state, _ := p.ConnectionState()
	expected, err := state.ExportKeyingMaterial(srtpLabel, nil, srtpMaterialSize)
	requireNoError(t, err)
	if actual := exportSRTPMaterial(t, conn); !bytes.Equal(actual, expected) {
		t.Errorf("exported %x, pion exported %x", actual, expected)
	}
	p.exchangeDatagram(t, conn.AppendRecord(nil, []byte("ping")))
	if !p.established || p.received != "ping" {
		t.Fatalf("pion: established = %v, received = %q", p.established, p.received)
	}
	_, err = p.Write([]byte("pong"))
	requireNoError(t, err)
	requireRecords(t, conn, p.takeOutput(t), "pong")
	requireNoError(t, p.Close())
	if _, err := conn.HandleDatagram(bytes.Join(p.NextEvent().Datagrams, nil)); !errors.Is(err, ErrAlert) {
		t.Errorf("close_notify: err = %v, expected ErrAlert", err)
	}
}

func TestServerAgainstPionClient(t *testing.T) {
	for _, mode := range makeModes(t) {
		t.Run(mode.name, func(t *testing.T) {
			pion := startPion(t, &mode, true)
			conn, flight, err := mode.acceptHello(pion.takeOutput(t))
			requireNoError(t, err)
			requireRecords(t, conn, pion.exchangeDatagram(t, flight), "")
			pion.exchangeDatagram(t, conn.AppendAck(nil))
			pion.checkConnection(t, conn)
		})
	}
}

func TestClientAgainstPionServer(t *testing.T) {
	for _, mode := range makeModes(t) {
		t.Run(mode.name, func(t *testing.T) {
			pion, client := startPion(t, &mode, false), NewClient(mode.psk)
			conn, err := client.HandleFlight(pion.exchangeDatagram(t, client.GetHello()), mode.verifyCertificate)
			requireNoError(t, err)
			requireRecords(t, conn, pion.exchangeDatagram(t, conn.AppendFinished(nil)), "")
			pion.checkConnection(t, conn)
		})
	}
}

// BenchmarkServerHandshake times the server's work from the ClientHello to the ACK, with the SRTP export.
func BenchmarkServerHandshake(b *testing.B) {
	for _, mode := range makeModes(b) {
		client := NewClient(mode.psk)
		makeFinished := func(b *testing.B, flight []byte) []byte {
			b.StopTimer()
			defer b.StartTimer()
			conn, err := client.HandleFlight(flight, mode.verifyCertificate)
			requireNoError(b, err)
			return conn.AppendFinished(nil)
		}
		b.Run(mode.name+"/dtls13", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				conn, flight, err := mode.acceptHello(client.GetHello())
				requireNoError(b, err)
				exportSRTPMaterial(b, conn)
				_, err = conn.HandleDatagram(makeFinished(b, flight))
				requireNoError(b, err)
				conn.AppendAck(flight[:0])
			}
		})
		b.Run(mode.name+"/pion", func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				pion := startPion(b, &mode, false)
				flight := pion.exchangeDatagram(b, client.GetHello())
				state, _ := pion.ConnectionState()
				_, err := state.ExportKeyingMaterial(srtpLabel, nil, srtpMaterialSize)
				requireNoError(b, err)
				pion.exchangeDatagram(b, makeFinished(b, flight))
				b.StopTimer()
				requireNoError(b, pion.Close())
				b.StartTimer()
			}
		})
	}
}
