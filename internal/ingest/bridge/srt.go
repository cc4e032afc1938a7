package bridge

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/time/rate"
)

var srtRejections = map[refusalKind]srt.RejectionReason{
	refusalBadKey:      srt.REJX_BAD_REQUEST,
	refusalForbidden:   srt.REJX_UNAUTHORIZED,
	refusalFull:        srt.REJX_OVERLOAD,
	refusalUnavailable: srt.REJX_DOWN,
}

// ValidateSRTPassphrase returns an error for a passphrase that no encoder could use.
func ValidateSRTPassphrase(passphrase string) error {
	if size := len(passphrase); size > 0 && size < srt.MIN_PASSPHRASE_SIZE || size > srt.MAX_PASSPHRASE_SIZE {
		return fmt.Errorf("the SRT passphrase has %d bytes, expected %d to %d",
			size, srt.MIN_PASSPHRASE_SIZE, srt.MAX_PASSPHRASE_SIZE)
	}
	return nil
}

// ServeSRT serves hosts at a UDP address until ctx ends. Unless passphrase is empty, they must encrypt with it.
func (s *Server) ServeSRT(ctx context.Context, address, passphrase string) error {
	config := srt.DefaultConfig()
	config.PeerIdleTimeout = hostTimeout
	config.Logger = &srtLogger{logger: s.options.Logger, limiter: rate.Sometimes{First: 10, Interval: time.Second}}
	listener, err := srt.Listen("srt", address, config)
	if err != nil {
		return fmt.Errorf("listen for SRT on %s: %w", address, err)
	}
	context.AfterFunc(ctx, listener.Close)
	err = acceptConnections(ctx, listener.Accept2, func(ctx context.Context, request srt.ConnRequest, end func()) {
		s.serveSRTRequest(ctx, srtHost{request}, passphrase, end)
	})
	if err != nil {
		return fmt.Errorf("accept an SRT connection: %w", err)
	}
	return nil
}

func (s *Server) serveSRTRequest(ctx context.Context, host srtHost, passphrase string, endHandshake func()) {
	isEncrypted := host.request.IsEncrypted()
	if isEncrypted != (passphrase != "") || isEncrypted && host.request.SetPassphrase(passphrase) != nil {
		s.refusals.WithLabelValues(string(refusalForbidden)).Inc()
		s.options.Logger.Warn("refused a host whose SRT passphrase differs", "remote_address", host.request.RemoteAddr())
		host.request.Reject(srt.REJ_BADSECRET)
		return
	}
	streamKey, err := parseStreamID(host.request.StreamId())
	if err != nil {
		s.refuseHost(host, s.options.Logger, err)
		return
	}
	s.serveHost(ctx, streamKey, host, endHandshake)
}

type srtHost struct{ request srt.ConnRequest }

func (h srtHost) refuse(reason error) {
	kind, _ := classifyRefusal(reason)
	h.request.Reject(srtRejections[kind])
}

func (h srtHost) readMedia(ctx context.Context, onPacket func(packet) error, _ func(error)) error {
	conn, err := h.request.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return readTransportStream(conn, onPacket)
}

// srtLogger is an srt.Logger for the handshakes that gosrt refuses by itself.
type srtLogger struct {
	logger  *slog.Logger
	limiter rate.Sometimes
}

func (*srtLogger) HasTopic(topic string) bool { return topic == "handshake:recv:error" }

func (l *srtLogger) Print(topic string, _ uint32, _ int, getMessage func() string) {
	if l.HasTopic(topic) {
		l.limiter.Do(func() { l.logger.Warn("refused an SRT handshake", "error", getMessage()) })
	}
}

func (*srtLogger) Listen() <-chan srt.Log { return nil }

func (*srtLogger) Close() {}
