package dtls13

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/tls"
	"errors"
	"testing"

	"github.com/pion/dtls/v4/pkg/crypto/selfsign"
	"golang.org/x/crypto/cryptobyte"
)

const (
	srtpLabel        = "EXTRACTOR-dtls_srtp"
	srtpMaterialSize = 56
)

// testMode is one of the two kinds of handshake.
type testMode struct {
	name        string
	psk         []byte
	certificate tls.Certificate
}

func makeModes(t testing.TB) []testMode {
	t.Helper()
	certificate, err := selfsign.GenerateSelfSigned()
	requireNoError(t, err)
	return []testMode{{name: "certificate", certificate: certificate}, {name: "psk", psk: []byte("0123456789abcdef0123456789abcdef")}}
}

func requireNoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func (m *testMode) acceptHello(hello []byte) (*Conn, []byte, error) {
	if m.psk != nil {
		return AcceptPSK(hello, m.psk)
	}
	return AcceptFull(hello, &m.certificate)
}

func (m *testMode) verifyCertificate(leaf []byte) (*ecdsa.PublicKey, error) {
	if !bytes.Equal(leaf, m.certificate.Certificate[0]) {
		return nil, errors.New("unexpected certificate")
	}
	return &m.certificate.PrivateKey.(*ecdsa.PrivateKey).PublicKey, nil
}

// connectPair returns both sides before the client's Finished.
func (m *testMode) connectPair(t testing.TB) (client, server *Conn) {
	t.Helper()
	handshake := NewClient(m.psk)
	server, flight, err := m.acceptHello(handshake.GetHello())
	requireNoError(t, err)
	client, err = handshake.HandleFlight(flight, m.verifyCertificate)
	requireNoError(t, err)
	return client, server
}

func exportSRTPMaterial(t testing.TB, conn *Conn) []byte {
	material, err := conn.ExportKeyingMaterial(srtpLabel, srtpMaterialSize)
	requireNoError(t, err)
	return material
}

func requireRecords(t *testing.T, conn *Conn, datagram []byte, expected string) {
	t.Helper()
	records, err := conn.HandleDatagram(datagram)
	if actual := string(bytes.Join(records, []byte(","))); err != nil || actual != expected {
		t.Fatalf("HandleDatagram() = %q, %v; expected %q", actual, err, expected)
	}
}

func TestRecordsAreDeliveredOnce(t *testing.T) {
	for _, mode := range makeModes(t) {
		client, server := mode.connectPair(t)
		early := client.AppendRecord(nil, []byte("early"))
		if _, err := server.HandleDatagram(early); !errors.Is(err, errNotEstablished) {
			t.Fatalf("record before Finished: err = %v", err)
		}
		flight := client.AppendRecord(client.AppendRecord(client.AppendFinished(nil), []byte("a")), []byte("b"))
		requireRecords(t, server, flight, "a,b")
		requireRecords(t, server, flight, "")
		requireRecords(t, server, early, "early")
		requireRecords(t, client, server.AppendRecord(server.AppendAck(nil), []byte("c")), "c")
	}
}

func TestRecordNumbersPassSixteenBits(t *testing.T) {
	client, server := makeModes(t)[1].connectPair(t)
	old := server.AppendRecord(nil, []byte("old"))
	for range 20 {
		server.writeKeys.nextSequence += 10_000
		requireRecords(t, client, server.AppendRecord(nil, []byte("new")), "new")
		if server.writeKeys.nextSequence < 1<<15 {
			requireRecords(t, client, old, "")
		}
	}
}

// forEachDamaged calls check with each truncation of datagram and with a bit flipped in each byte.
func forEachDamaged(datagram []byte, check func(offset int, damaged []byte)) {
	for offset := range datagram {
		damaged := bytes.Clone(datagram)
		damaged[offset] ^= 1 << (offset % 8)
		check(offset, damaged)
		check(-1, datagram[:max(offset, 1)])
	}
}

// isUnauthenticated reports whether the byte at offset in a plaintext record is its legacy version, its
// record number or its message_seq, none of which is in the transcript.
func isUnauthenticated(offset int) bool {
	return offset == 1 || offset == 2 || (offset >= 5 && offset <= 10) || offset == 17 || offset == 18
}

func TestDamagedServerFlightIsRejected(t *testing.T) {
	for _, mode := range makeModes(t) {
		client := NewClient(mode.psk)
		_, flight, err := mode.acceptHello(client.GetHello())
		requireNoError(t, err)
		forEachDamaged(flight, func(offset int, damaged []byte) {
			if _, err := client.HandleFlight(damaged, mode.verifyCertificate); err == nil && !isUnauthenticated(offset) {
				t.Errorf("%s: accepted a flight of %d bytes damaged at offset %d", mode.name, len(damaged), offset)
			}
		})
		_, err = client.HandleFlight(flight, mode.verifyCertificate)
		requireNoError(t, err)
	}
}

func TestBinderCoversTheHello(t *testing.T) {
	psk := makeModes(t)[1].psk
	forEachDamaged(NewClient(psk).GetHello(), func(offset int, damaged []byte) {
		if _, _, err := AcceptPSK(damaged, psk); err == nil && !isUnauthenticated(offset) {
			t.Errorf("accepted a ClientHello of %d bytes damaged at offset %d", len(damaged), offset)
		}
	})
	for _, otherPSK := range [][]byte{nil, []byte("another key")} {
		if _, _, err := AcceptPSK(NewClient(otherPSK).GetHello(), psk); !errors.Is(err, ErrBadBinder) {
			t.Errorf("PSK %q: err = %v, expected ErrBadBinder", otherPSK, err)
		}
	}
}

func TestErrorLeavesConnUnchanged(t *testing.T) {
	client, server := makeModes(t)[0].connectPair(t)
	flight := client.AppendRecord(client.AppendFinished(nil), []byte("token"))
	forEachDamaged(flight, func(offset int, damaged []byte) {
		if len(damaged) == FinishedSize {
			return
		}
		if _, err := server.HandleDatagram(damaged); err == nil || server.IsEstablished() {
			t.Fatalf("%d bytes damaged at offset %d: err = %v, established = %v", len(damaged), offset, err, server.IsEstablished())
		}
	})
	requireRecords(t, server, flight, "token")
}

func TestWrongClientFinishedIsRejected(t *testing.T) {
	client, server := makeModes(t)[0].connectPair(t)
	client.clientFinished[0]++
	if _, err := server.HandleDatagram(client.AppendFinished(nil)); !errors.Is(err, errBadFinished) {
		t.Fatalf("err = %v, expected errBadFinished", err)
	}
}

func TestServerMustProveItsKey(t *testing.T) {
	modes := makeModes(t)
	copied := tls.Certificate{Certificate: modes[0].certificate.Certificate, PrivateKey: makeModes(t)[0].certificate.PrivateKey}
	for index, expected := range []error{errBadSignature, errServerHello} {
		client := NewClient(modes[index].psk)
		_, flight, err := AcceptFull(client.GetHello(), &copied)
		requireNoError(t, err)
		if _, err := client.HandleFlight(flight, modes[0].verifyCertificate); !errors.Is(err, expected) {
			t.Errorf("%s client: err = %v, expected %v", modes[index].name, err, expected)
		}
	}
}

func TestLowOrderShareIsRejected(t *testing.T) {
	client := NewClient(nil)
	hello := bytes.Replace(client.GetHello(), client.share.public[:], make([]byte, shareSize), 1)
	if _, _, err := makeModes(t)[0].acceptHello(hello); !errors.Is(err, errLowOrderShare) {
		t.Fatalf("err = %v, expected errLowOrderShare", err)
	}
}

func FuzzDatagram(f *testing.F) {
	modes := makeModes(f)
	for _, mode := range modes {
		hello := NewClient(mode.psk).GetHello()
		_, flight, _ := mode.acceptHello(hello)
		client, _ := mode.connectPair(f)
		f.Add(hello)
		f.Add(flight)
		f.Add(client.AppendRecord(client.AppendFinished(nil), []byte("token")))
	}
	_, server := modes[0].connectPair(f)
	client := NewClient(nil)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if conn, _, err := modes[0].acceptHello(datagram); err == nil && conn.IsEstablished() {
			t.Error("established before the client's Finished")
		}
		if _, _, err := AcceptPSK(datagram, []byte("unused key")); err == nil {
			t.Error("accepted a ClientHello without the PSK")
		}
		if _, err := client.HandleFlight(datagram, modes[0].verifyCertificate); err == nil {
			t.Error("accepted the flight of another handshake")
		}
		if records, _ := server.HandleDatagram(datagram); len(records) > 0 || server.IsEstablished() {
			t.Error("accepted a record of another connection")
		}
	})
}

// FuzzEncryptedMessages plays a server without the certificate's key, which can encrypt any messages.
func FuzzEncryptedMessages(f *testing.F) {
	mode := makeModes(f)[0]
	client := NewClient(nil)
	hello, err := parseClientHello(client.GetHello())
	requireNoError(f, err)
	_, flight, err := AcceptFull(client.GetHello(), &tls.Certificate{
		Certificate: mode.certificate.Certificate, PrivateKey: makeModes(f)[0].certificate.PrivateKey,
	})
	requireNoError(f, err)
	records := cryptobyte.String(flight)
	serverHello, _ := readPlaintextRecord(&records, typeServerHello)
	var schedule keySchedule
	sharedSecret := client.share.computeSecret(client.parseServerHello(serverHello))
	requireNoError(f, schedule.start(&certificateEarlySecret, sharedSecret, hello.body, serverHello))
	seed, err := openMessages(records, &schedule.serverSecret)
	requireNoError(f, err)
	f.Add([]byte(seed))
	f.Fuzz(func(t *testing.T, messages []byte) {
		keys := deriveTrafficKeys(&schedule.serverSecret, epochHandshake)
		forged := keys.sealRecord(appendPlaintextRecord(nil, typeServerHello, serverHello), contentHandshake, messages)
		if _, err := client.HandleFlight(forged, mode.verifyCertificate); err == nil {
			t.Error("accepted a flight that the certificate's key did not sign")
		}
	})
}
