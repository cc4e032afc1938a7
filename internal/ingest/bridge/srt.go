package bridge

import (
	"context"
	"fmt"
	"io"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/sync/errgroup"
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
	var connections errgroup.Group
	connections.SetLimit(s.options.MaxShowCount + maxHandshakeCount)
	context.AfterFunc(ctx, listener.Close)
	for {
		request, err := listener.Accept2()
		if ctx.Err() != nil {
			return connections.Wait()
		} else if err != nil {
			return fmt.Errorf("accept an SRT connection: %w", err)
		}
		hasStarted := connections.TryGo(func() error {
			s.serveSRTRequest(ctx, srtHost{request}, passphrase)
			return nil
		})
		if !hasStarted {
			s.refuseHost(srtHost{request}, s.options.Logger, errFull)
		}
	}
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
