package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/support/netdelay"
)

// streamProtocol is the Upgrade token (RFC 9110 7.8) of a Stream. Each stream's path has the version of its messages.
const streamProtocol = "liverelay-stream"

// MaxStreamMessageSize is the size limit of one message of a Stream, in bytes.
const MaxStreamMessageSize = 256 << 20

// Stream carries messages in both directions, in order, on a connection of its own. So its bulk data delays no call.
// One goroutine may receive, and any number may send.
type Stream struct {
	conn   io.ReadWriteCloser
	reader *bufio.Reader
	// input is the source of reader.
	input       *netdelay.IdleReader
	stopClosing func() bool

	// writeSemaphore has an item during a write. Waiting for a sync.Mutex would stop the clock of a simulation.
	writeSemaphore chan struct{}
}

// newStream returns a Stream that reads input, and closes conn when ctx ends.
func newStream(ctx context.Context, conn io.ReadWriteCloser, input io.Reader, delay *netdelay.Meter) *Stream {
	closeConn := func() { _ = conn.Close() }
	idleReader := delay.NewIdleReader(input, 0, closeConn)
	return &Stream{
		conn: conn, reader: bufio.NewReader(idleReader), input: idleReader, stopClosing: context.AfterFunc(ctx, closeConn),
		writeSemaphore: make(chan struct{}, 1),
	}
}

// OpenStream connects to the handler at path on the node at address. The stream closes when ctx ends.
func (c *Client) OpenStream(ctx context.Context, address, path string) (*Stream, error) {
	openContext, cancel := c.delay.WithTimeout(ctx, 2*connectTimeout, netdelay.ConnectionRoundTrips)
	defer cancel()
	request, err := http.NewRequestWithContext(openContext, http.MethodGet, "https://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {streamProtocol}}
	response, err := c.streamTransport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("open stream %s%s: %w", address, path, err)
	}
	conn, isUpgraded := response.Body.(io.ReadWriteCloser)
	if response.StatusCode != http.StatusSwitchingProtocols || !isUpgraded {
		_ = response.Body.Close()
		return nil, NewError(response.StatusCode, "open stream %s%s: %s", address, path, http.StatusText(response.StatusCode))
	}
	return newStream(ctx, conn, conn, c.delay), nil
}

type delayMeterKey struct{}

// SetDelayMeter makes the timeouts of the streams that server accepts follow delay. It must precede the server's start.
func SetDelayMeter(server *http.Server, delay *netdelay.Meter) {
	server.BaseContext = func(net.Listener) context.Context {
		return context.WithValue(context.Background(), delayMeterKey{}, delay)
	}
}

// HandleStream registers serve at path. The stream closes when serve returns. http.Server.Shutdown does not close it, so
// serve must also watch the lifetime of its own component.
func HandleStream(mux *http.ServeMux, path string, serve func(*Stream)) {
	mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
		conn, buffers, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			WriteJSON(writer, http.StatusUpgradeRequired, &Error{Message: err.Error()})
			return
		}
		delay, _ := request.Context().Value(delayMeterKey{}).(*netdelay.Meter)
		stream := newStream(context.Background(), conn, buffers.Reader, delay)
		defer stream.Close()
		if server, hasServer := request.Context().Value(http.ServerContextKey).(*http.Server); hasServer {
			ctx, stopWatch := context.WithCancel(context.Background())
			defer stopWatch()
			go auth.CloseWhenUntrusted(ctx, conn.(*tls.Conn), server.TLSConfig)
		}
		const response = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + streamProtocol + "\r\n\r\n"
		if _, err := io.WriteString(conn, response); err == nil {
			serve(stream)
		}
	})
}

// Send blocks until the kernel has taken messages in one write, or the stream is closed. It does not retain them.
func (s *Stream) Send(messages ...[]byte) error {
	var framed []byte
	for _, message := range messages {
		if len(message) > MaxStreamMessageSize {
			return fmt.Errorf("message has %d bytes, expected at most %d", len(message), MaxStreamMessageSize)
		}
		framed = append(binary.AppendUvarint(slices.Grow(framed, binary.MaxVarintLen32+len(message)), uint64(len(message))), message...)
	}
	s.writeSemaphore <- struct{}{}
	defer func() { <-s.writeSemaphore }()
	_, err := s.conn.Write(framed)
	return err
}

// Receive returns the next message, which the caller owns. It closes the stream if no byte arrives for idleTimeout, so a
// large message may take longer than that. The node's network delay extends idleTimeout.
func (s *Stream) Receive(idleTimeout time.Duration) ([]byte, error) {
	s.input.Timeout = idleTimeout
	size, err := binary.ReadUvarint(s.reader)
	if err != nil {
		return nil, err
	}
	if size > MaxStreamMessageSize {
		return nil, fmt.Errorf("message has %d bytes, expected at most %d", size, MaxStreamMessageSize)
	}
	message := make([]byte, size)
	_, err = io.ReadFull(s.reader, message)
	return message, err
}

// Close makes all present and later calls fail.
func (s *Stream) Close() {
	s.stopClosing()
	_ = s.conn.Close()
}
