package bridge

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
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
	host := newRTMPHost(conn)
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
	// chunks is read by session only until the host has been accepted.
	chunks *chunkReader
}

func newRTMPHost(conn net.Conn) rtmpHost {
	chunks := newChunkReader(conn)
	stream := struct {
		io.Reader
		io.Writer
	}{&commandFilter{chunks: chunks}, conn}
	return rtmpHost{conn, &gortmplib.ServerConn{RW: stream}, chunks}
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
	for acknowledgedCount := uint32(0); err == nil; {
		var received rtmpMessage
		if received, err = h.chunks.readMessage(); err == nil {
			err = cmp.Or(h.answerControl(received, &acknowledgedCount), demuxer.handleMessage(received))
		}
	}
	return err
}

// answerControl answers a ping, and acknowledges each window of bytes.
func (h rtmpHost) answerControl(received rtmpMessage, acknowledgedCount *uint32) error {
	if body := received.body; received.kind == message.TypeUserControl && len(body) >= 6 &&
		message.UserControlType(binary.BigEndian.Uint16(body)) == message.UserControlTypePingRequest {
		return h.session.Write(&message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(body[2:])})
	}
	if h.chunks.windowSize == 0 || h.chunks.byteCount-*acknowledgedCount < h.chunks.windowSize {
		return nil
	}
	*acknowledgedCount = h.chunks.byteCount
	return h.session.Write(&message.Acknowledge{Value: h.chunks.byteCount})
}
