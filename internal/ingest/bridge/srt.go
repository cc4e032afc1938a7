package bridge

import (
	"context"
	"fmt"
	"io"

	srt "github.com/datarhei/gosrt"
)

var srtRejections = map[refusalKind]srt.RejectionReason{
	refusalBadKey:      srt.REJX_BAD_REQUEST,
	refusalForbidden:   srt.REJX_UNAUTHORIZED,
	refusalFull:        srt.REJX_OVERLOAD,
	refusalUnavailable: srt.REJX_DOWN,
}

// ServeSRT serves hosts at a UDP address until ctx ends. Unless passphrase is empty, they must encrypt with it.
func (s *Server) ServeSRT(ctx context.Context, address, passphrase string) error {
	config := srt.DefaultConfig()
	config.PeerIdleTimeout = hostTimeout
	listener, err := srt.Listen("srt", address, config)
	if err != nil {
		return fmt.Errorf("listen for SRT on %s: %w", address, err)
	}
	context.AfterFunc(ctx, listener.Close)
	err = acceptConnections(ctx, s.options.MaxShowCount, listener.Accept2,
		func(ctx context.Context, request srt.ConnRequest) {
			s.serveSRTRequest(ctx, srtHost{request}, passphrase)
		},
		func(request srt.ConnRequest) { s.refuseHost(srtHost{request}, s.options.Logger, errFull) })
	if err != nil {
		return fmt.Errorf("accept an SRT connection: %w", err)
	}
	return nil
}

func (s *Server) serveSRTRequest(ctx context.Context, host srtHost, passphrase string) {
	isEncrypted := host.request.IsEncrypted()
	if isEncrypted != (passphrase != "") || isEncrypted && host.request.SetPassphrase(passphrase) != nil {
		s.refusals.WithLabelValues(string(refusalForbidden)).Inc()
		s.options.Logger.Warn("refused a host whose SRT passphrase differs", "remote_address", host.request.RemoteAddr())
		host.request.Reject(srt.REJ_BADSECRET)
		return
	}
	s.serveHost(ctx, host.request.StreamId(), host)
}

type srtHost struct{ request srt.ConnRequest }

func (h srtHost) refuse(reason error) {
	kind, _ := classifyRefusal(reason)
	h.request.Reject(srtRejections[kind])
}

func (h srtHost) copyMedia(ctx context.Context, destination io.Writer) error {
	conn, err := h.request.Accept()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_, err = io.Copy(destination, conn)
	return err
}
