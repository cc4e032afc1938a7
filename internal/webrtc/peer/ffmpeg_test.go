package peer

import (
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/protocol"
)

func TestFFmpegGetsNoCloseNotify(t *testing.T) {
	for _, isFFmpeg := range []bool{false, true} {
		runNetwork(t, func(relay, _ *Config) { relay.RemoteIsFFmpeg = isFFmpeg }, func(t *testing.T, n *testNetwork) {
			n.requireMedia(time.Second)
			n.packets = nil
			n.relay.Close(time.Now(), testOutput{n, true})
			if hasRecord := slices.ContainsFunc(n.packets, (*testPacket).isDTLS); hasRecord == isFFmpeg {
				t.Errorf("RemoteIsFFmpeg = %v: Close sent a DTLS record = %v", isFFmpeg, hasRecord)
			}
		})
	}
}

func TestKeysPrecedeFFmpegsFinishedOnlyForItsCertificate(t *testing.T) {
	for _, hasExpectedCertificate := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			certificate, err := GenerateCertificate()
			if err != nil {
				t.Fatal(err)
			}
			config := Config{
				DTLSClient: true, RemoteIsFFmpeg: true, Certificate: certificate, Pool: NewPool(1), Wake: func() {},
				RemoteFingerprint: FormatFingerprint([32]byte{}),
			}
			if hasExpectedCertificate {
				config.RemoteFingerprint = GetFingerprint(certificate)
			}
			client := newHandshake(config)
			defer client.cancel()
			server, err := dtls.DetachedServer(&net.UDPAddr{}, dtls.WithMaxVersion(protocol.Version1_2),
				dtls.WithCertificates(*certificate), dtls.WithInsecureSkipVerifyHello(true),
				dtls.WithSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80))
			if err = errors.Join(err, server.Start(t.Context())); err != nil {
				t.Fatal(err)
			}
			defer server.Close()
			synctest.Wait()
			if err := server.HandleDatagram(client.takeResult().datagrams[0], nil); err != nil {
				t.Fatal(err)
			}
			for _, datagram := range server.NextEvent().Datagrams { // The server's Finished never follows.
				client.enqueueDatagram(datagram)
			}
			synctest.Wait()
			if result := client.takeResult(); (result.keys != nil) != hasExpectedCertificate {
				t.Errorf("expected certificate = %v: has keys = %v, error %v",
					hasExpectedCertificate, result.keys != nil, result.err)
			}
		})
	}
}
