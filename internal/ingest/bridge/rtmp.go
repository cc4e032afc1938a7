package bridge

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	rtmphandshake "github.com/bluenviron/gortmplib/pkg/handshake"
	"github.com/bluenviron/gortmplib/pkg/message"

	"github.com/liverelay/liverelay/internal/support/descriptors"
)

var errStreamKeyChanged = errors.New("the encoder published another stream key on the same connection")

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
	host, err := acceptRTMPHost(conn)
	switch {
	case err != nil:
		s.options.Logger.Debug("an RTMP handshake failed", "remote_address", conn.RemoteAddr(), "error", err)
	case host.request.name != "publish":
		s.refuseHost(host, s.options.Logger, errNotPublisher)
	default:
		s.serveHost(ctx, host.streamKey, host, endHandshake)
	}
}

type rtmpHost struct {
	conn   net.Conn
	chunks *chunkReader
	writer *message.Writer
	// acknowledgedCount is the byte count of the last acknowledgement.
	acknowledgedCount uint32
	application       string
	// request is the latest publish or play command, and streamKey the first one's key.
	request   rtmpCommand
	streamKey string
}

// acceptRTMPHost returns when the host has asked to publish or to play.
func acceptRTMPHost(conn net.Conn) (*rtmpHost, error) {
	output := bytecounter.NewWriter(conn)
	h := &rtmpHost{conn: conn, chunks: newChunkReader(conn), writer: message.NewWriter(output, output, false)}
	h.extendDeadline()
	_, _, err := rtmphandshake.DoServer(struct {
		io.Reader
		io.Writer
	}{h.chunks, conn}, false)
	for err == nil && !h.request.isStreamRequest() {
		_, h.request, err = h.readMessage()
	}
	h.streamKey = h.request.buildStreamKey(h.application)
	return h, err
}

func (h *rtmpHost) extendDeadline() {
	_ = h.conn.SetDeadline(time.Now().Add(hostTimeout)) // The next read reports a closed connection.
}

func (h *rtmpHost) refuse(reason error) {
	_, description := classifyRefusal(reason)
	h.extendDeadline()
	_ = h.writer.Write(h.request.buildStreamStatus("error", "NetStream.Publish.Rejected", description)) // The connection closes either way.
}

func (h *rtmpHost) readMedia(ctx context.Context, onPacket func(packet) error, onWarning func(error)) error {
	defer context.AfterFunc(ctx, func() { h.conn.Close() })()
	_ = h.conn.SetDeadline(time.Time{}) // outputTimeout applies from here on.
	demuxer := rtmpDemuxer{onPacket: onPacket, onWarning: onWarning}
	err := h.acceptRequest()
	for err == nil {
		var received rtmpMessage
		switch received, h.request, err = h.readMessage(); {
		case err != nil:
		case h.request.name == "publish": // Some encoders stop and start on one connection.
			err = h.acceptRequest()
		default:
			err = demuxer.handleMessage(received)
		}
	}
	return err
}

func (h *rtmpHost) acceptRequest() error {
	if h.request.buildStreamKey(h.application) != h.streamKey {
		return errStreamKeyChanged
	}
	return h.writer.Write(h.request.buildStreamStatus("status", "NetStream.Publish.Start", "publish start"))
}

// readMessage answers pings and all commands but publish and play, and acknowledges each window of bytes.
func (h *rtmpHost) readMessage() (received rtmpMessage, command rtmpCommand, err error) {
	if received, err = h.chunks.readMessage(); err != nil {
		return received, command, err
	}
	if command = parseCommand(received); command.name == "connect" {
		h.application = command.findApplication()
	}
	answers := command.buildAnswers()
	if body := received.body; received.kind == message.TypeUserControl && len(body) >= 6 &&
		message.UserControlType(binary.BigEndian.Uint16(body)) == message.UserControlTypePingRequest {
		answers = append(answers, &message.UserControlPingResponse{ServerTime: binary.BigEndian.Uint32(body[2:])})
	}
	if h.chunks.windowSize > 0 && h.chunks.byteCount-h.acknowledgedCount >= h.chunks.windowSize {
		h.acknowledgedCount = h.chunks.byteCount
		answers = append(answers, &message.Acknowledge{Value: h.chunks.byteCount})
	}
	for _, answer := range answers {
		err = cmp.Or(err, h.writer.Write(answer))
	}
	return received, command, err
}
