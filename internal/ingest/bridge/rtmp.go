package bridge

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/bluenviron/gortmplib"
	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/liverelay/liverelay/internal/support/descriptors"
)

// ServeRTMP serves hosts until ctx ends, and closes listener. A TLS listener makes it RTMPS.
func (s *Server) ServeRTMP(ctx context.Context, listener net.Listener) error {
	context.AfterFunc(ctx, func() { listener.Close() })
	acceptConnection := descriptors.RetryingListener{Listener: listener, Logger: s.options.Logger}.Accept
	if err := acceptConnections(ctx, acceptConnection, s.serveRTMPConnection); err != nil {
		return fmt.Errorf("accept an RTMP connection: %w", err)
	}
	return nil
}

func (s *Server) serveRTMPConnection(ctx context.Context, conn net.Conn, endHandshake func()) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	host := rtmpHost{conn: conn, session: &gortmplib.ServerConn{RW: conn}}
	host.extendDeadline()
	if host.session.Initialize() != nil || host.session.AcceptConn() != nil {
		// The library's errors can quote the stream key.
		s.options.Logger.Debug("an RTMP handshake failed", "remote_address", conn.RemoteAddr())
		return
	}
	if !host.session.Publish {
		s.refuseHost(host, s.options.Logger, errNotPublisher)
		return
	}
	s.serveHost(ctx, host.session.URL.Path+"?"+host.session.URL.RawQuery, host, endHandshake)
}

type rtmpHost struct {
	conn    net.Conn
	session *gortmplib.ServerConn
}

func (h rtmpHost) extendDeadline() {
	_ = h.conn.SetDeadline(time.Now().Add(hostTimeout)) // The next read reports a closed connection.
}

func (h rtmpHost) refuse(reason error) {
	_, description := classifyRefusal(reason)
	h.extendDeadline()
	_ = h.session.Write(&message.CommandAMF0{ // The connection closes either way.
		ChunkStreamID:   5,
		MessageStreamID: 0x1000000, // Stream 1, which RTMP writes in little-endian order.
		Name:            "onStatus",
		Arguments: []any{nil, amf0.Object{
			{Key: "level", Value: "error"},
			{Key: "code", Value: "NetStream.Publish.Rejected"},
			{Key: "description", Value: description},
		}},
	})
}

func (h rtmpHost) readMedia(ctx context.Context, onPacket func(packet) error) error {
	defer context.AfterFunc(ctx, func() { h.conn.Close() })()
	_ = h.conn.SetDeadline(time.Time{}) // outputTimeout applies from here on.
	demuxer := rtmpDemuxer{onPacket: onPacket}
	err := h.session.AcceptAction()
	for err == nil {
		var received message.Message
		if received, err = h.session.Read(); err == nil {
			err = demuxer.handleMessage(received)
		} else if isEmptyMessageError(err) {
			err = nil
		}
	}
	return err
}

// isEmptyMessageError reports whether gortmplib has consumed a message without a payload. It exports no such error.
func isEmptyMessageError(err error) bool {
	return err.Error() == "not enough bytes" || err.Error() == "invalid body size"
}
