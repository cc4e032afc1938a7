package peer

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/pion/dtls/v4"
	"github.com/pion/dtls/v4/pkg/crypto/elliptic"
	"github.com/pion/logging"

	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// flightInterval is the first retransmission timeout, which then doubles. The round-trip time
	// is unknown when the handshake starts, and a needless retransmission is one small datagram.
	flightInterval = 100 * time.Millisecond
	// maxHandshakeBytes limits the DTLS input of one connection. A handshake with an RSA
	// certificate and a post-quantum key share takes under 5 KB without retransmissions.
	maxHandshakeBytes = 128 << 10
	inputQueueLength  = 32
	// maxHeldBytes limits the SRTP that waits for the keys. Media follows the remote's Finished
	// immediately, so the start of a keyframe arrives while the pool verifies that flight.
	maxHeldBytes = 128 << 10
)

var silentLogger = &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}

type sessionKeys struct{ local, remote srtp.Keys }

type heldPacket struct {
	path udpio.Path
	data []byte
}

// handshakeResult is what the handshake has produced since the last takeResult.
type handshakeResult struct {
	datagrams [][]byte
	keys      *sessionKeys
	err       error
}

// handshake runs a pion DTLS connection on its own goroutine.
type handshake struct {
	config Config
	input  chan []byte
	cancel context.CancelFunc

	// The Peer's goroutine owns these fields.
	inputBytes, heldBytes int
	heldPackets           []heldPacket

	// connMutex serializes each call into conn together with the events that it produces.
	connMutex       sync.Mutex
	conn            *dtls.DetachedConn
	hasExportedKeys bool

	resultMutex sync.Mutex
	result      handshakeResult
}

func newHandshake(config Config) *handshake {
	ctx, cancel := context.WithCancel(context.Background())
	h := &handshake{config: config, input: make(chan []byte, inputQueueLength), cancel: cancel}
	go func() {
		err := h.run(ctx)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, dtls.ErrConnClosed) {
			err = ErrClosedByRemote
		}
		h.publishResult(handshakeResult{err: fmt.Errorf("DTLS: %w", err)})
	}()
	return h
}

func newConn(config Config) (*dtls.DetachedConn, error) {
	interval := flightInterval
	if config.AvoidDuplicateFlights {
		interval = time.Second // RFC 9147 5.8.2.
	}
	var clientOptions []dtls.ClientOption
	// ICE has authenticated the path, so no cookie exchange is needed (RFC 9147 5.1).
	serverOptions := []dtls.ServerOption{dtls.WithInsecureSkipVerifyHello(true), dtls.WithClientAuth(dtls.RequireAnyClientCert)}
	for _, option := range []dtls.Option{
		dtls.WithCertificates(*config.Certificate),
		// The fingerprint from signaling replaces chain verification (RFC 5763 5).
		dtls.WithInsecureSkipVerify(true),
		dtls.WithVerifyPeerCertificate(func(chain [][]byte, _ [][]*x509.Certificate) error {
			return config.RemoteFingerprint.verifyChain(chain)
		}),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80),
		// Preferring the hybrid post-quantum group would draw a HelloRetryRequest.
		dtls.WithEllipticCurves(elliptic.X25519, elliptic.P256),
		dtls.WithFlightInterval(interval),
		dtls.WithLoggerFactory(silentLogger),
	} {
		clientOptions, serverOptions = append(clientOptions, option), append(serverOptions, option)
	}
	// ICE chooses the path, so DTLS sees one constant address.
	address := &net.UDPAddr{}
	if config.DTLSClient {
		return dtls.DetachedClient(address, clientOptions...)
	}
	return dtls.DetachedServer(address, serverOptions...)
}

func (h *handshake) run(ctx context.Context) (err error) {
	if h.conn, err = newConn(h.config); err != nil {
		return err
	}
	defer h.sealCloseNotify()
	step := func() error { return h.conn.Start(ctx) }
	for {
		if err := h.config.Pool.runStep(ctx, func() error { return h.driveConn(step) }); err != nil {
			return err
		}
		select {
		case datagram := <-h.input:
			step = func() error { return h.conn.HandleDatagram(datagram, nil) }
		case <-h.conn.EventReady():
			step = func() error { return nil }
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// driveConn calls step and publishes the datagrams and keys that the connection has produced.
func (h *handshake) driveConn(step func() error) error {
	h.connMutex.Lock()
	err := step()
	var result handshakeResult
	for event := h.conn.NextEvent(); event.Kind != dtls.DetachedNoEvent; event = h.conn.NextEvent() {
		result.datagrams = append(result.datagrams, event.Datagrams...)
		if err == nil {
			err = event.Err
		}
		if err == nil && event.Kind == dtls.DetachedHandshakeDone && !h.hasExportedKeys {
			result.keys, err = h.exportKeys()
		}
	}
	if err == nil && h.config.RemoteIsFFmpeg && h.config.DTLSClient && !h.hasExportedKeys {
		result.keys, _ = h.exportKeys() // This fails until the client has verified the server and sent Finished.
	}
	h.hasExportedKeys = h.hasExportedKeys || result.keys != nil
	h.connMutex.Unlock()
	if result.datagrams != nil || result.keys != nil {
		h.publishResult(result)
	}
	return err
}

func (h *handshake) exportKeys() (*sessionKeys, error) {
	profile, hasProfile := h.conn.SelectedSRTPProtectionProfile()
	state, hasState := h.conn.ConnectionState()
	if !hasProfile || !hasState {
		return nil, errors.New("the handshake negotiated no SRTP profile")
	}
	client, server, err := srtp.ExportKeys(srtp.Profile(profile), func(label string, length int) ([]byte, error) {
		return state.ExportKeyingMaterial(label, nil, length)
	})
	if err != nil {
		return nil, err
	}
	if h.config.DTLSClient {
		return &sessionKeys{local: client, remote: server}, nil
	}
	return &sessionKeys{local: server, remote: client}, nil
}

func (h *handshake) publishResult(result handshakeResult) {
	h.resultMutex.Lock()
	h.result.datagrams = append(h.result.datagrams, result.datagrams...)
	h.result.err = result.err
	if result.keys != nil {
		h.result.keys = result.keys
	}
	h.resultMutex.Unlock()
	h.config.Wake()
}

func (h *handshake) takeResult() (result handshakeResult) {
	h.resultMutex.Lock()
	defer h.resultMutex.Unlock()
	result, h.result = h.result, handshakeResult{}
	return result
}

// enqueueDatagram copies datagram to the handshake goroutine, and returns false past a limit.
func (h *handshake) enqueueDatagram(datagram []byte) bool {
	if h.inputBytes+len(datagram) > maxHandshakeBytes {
		return false
	}
	select {
	case h.input <- bytes.Clone(datagram):
		h.inputBytes += len(datagram)
		return true
	default:
		return false
	}
}

// holdPacket keeps a copy of an SRTP packet until the keys are known, and returns false past the limit.
func (h *handshake) holdPacket(path udpio.Path, packet []byte) bool {
	const bookkeepingBytes = 128
	if h.heldBytes+len(packet) > maxHeldBytes {
		return false
	}
	h.heldBytes += len(packet) + bookkeepingBytes
	h.heldPackets = append(h.heldPackets, heldPacket{path, bytes.Clone(packet)})
	return true
}

// sealCloseNotify closes the DTLS connection and returns its close_notify datagram, if any. The
// Peer may call it only after it has received the keys.
func (h *handshake) sealCloseNotify() (datagram []byte) {
	h.connMutex.Lock()
	defer h.connMutex.Unlock()
	_ = h.conn.Close() // Close fails only if the connection has already ended.
	for event := h.conn.NextEvent(); event.Kind != dtls.DetachedNoEvent; event = h.conn.NextEvent() {
		if count := len(event.Datagrams); count > 0 {
			datagram = event.Datagrams[count-1]
		}
	}
	return datagram
}
