package peer

import (
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/elliptic"
	"github.com/pion/dtls/v4/pkg/protocol"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
)

// Each client flight is fragmented, reversed and duplicated, and the server's last flight is lost once.
func TestServerHandshakeWithOtherClients(t *testing.T) {
	for name, option := range map[string]dtls.Option{
		"post-quantum": dtls.WithEllipticCurves(elliptic.X25519MLKEM768, elliptic.X25519),
		"DTLS 1.2":     dtls.WithMaxVersion(protocol.Version1_2),
	} {
		synctest.Test(t, func(t *testing.T) {
			certificate, err := GenerateCertificate()
			if err != nil {
				t.Fatal(err)
			}
			server := newHandshake(Config{Certificate: certificate, RemoteFingerprint: GetFingerprint(certificate), Pool: NewPool(1), Wake: func() {}})
			defer server.cancel()
			client, err := dtls.DetachedClient(&net.UDPAddr{}, option, dtls.WithMTU(300), dtls.WithCertificates(*certificate),
				dtls.WithInsecureSkipVerify(true), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80))
			if err = errors.Join(err, client.Start(t.Context())); err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			var keys *sessionKeys
			for range 500 {
				var flight [][]byte
				for event := client.NextEvent(); event.Kind != dtls.DetachedNoEvent; event = client.NextEvent() {
					flight = append(flight, event.Datagrams...)
				}
				slices.Reverse(flight)
				for _, datagram := range slices.Repeat(flight, 2) {
					server.enqueueDatagram(datagram)
				}
				time.Sleep(10 * time.Millisecond)
				result := server.takeResult()
				if keys != nil && keys.local.Profile == srtp.ProfileAES128CMSHA1_80 && result.err == nil && result.datagrams != nil {
					return
				}
				if result.keys != nil {
					keys, result.datagrams = result.keys, nil
				}
				for _, datagram := range result.datagrams {
					if err := errors.Join(result.err, client.HandleDatagram(datagram, nil)); err != nil {
						t.Fatalf("%s: %v", name, err)
					}
				}
			}
			t.Errorf("%s: has keys = %v, and the last flight was not repeated", name, keys != nil)
		})
	}
}

func TestMalformedDatagramsDoNotDisturbConnection(t *testing.T) {
	for _, isDTLSClient := range []bool{true, false} {
		runNetwork(t, func(relay, _ *Config) { relay.DTLSClient = isDTLSClient }, func(t *testing.T, n *testNetwork) {
			random := rand.NewChaCha8([32]byte{})
			for index := range 2000 {
				datagram := make([]byte, index%100)
				_, _ = random.Read(datagram)
				n.relay.HandleDatagram(time.Now(), firstClientPath, datagram)
				n.runFor(time.Millisecond / 2)
			}
			if n.requireMedia(time.Second); len(n.relay.config.Pool.slots) > 0 {
				t.Error("a handshake step still holds its pool slot")
			}
		})
	}
}
