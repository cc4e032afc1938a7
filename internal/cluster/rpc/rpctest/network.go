// Package rpctest carries node RPC calls and streams in memory, for tests in virtual time.
package rpctest

import (
	"bufio"
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/rpc"
)

// retransmissionInterval is TCP's least retransmission timeout, after which data passes a link that was cut.
const retransmissionInterval = 200 * time.Millisecond

var errUnreachable = errors.New("rpctest: unreachable")

// Network connects Nodes. Its functions take their addresses, may be nil, and are called concurrently.
type Network struct {
	// GetDelay returns the one-way delay.
	GetDelay func(from, to string) time.Duration
	// IsCut reports whether packets in this direction are lost.
	IsCut func(from, to string) bool

	nodes sync.Map // An address to the latest *Node there.
}

// Node is one process. It dies silently when its context ends.
type Node struct {
	Mux    *http.ServeMux
	Client *rpc.Client
	// SentByteCount and SentMessageCount cover its streams.
	SentByteCount, SentMessageCount atomic.Int64

	network *Network
	ctx     context.Context
	address string
	// resumed is set during a pause, and closed at its end.
	resumed atomic.Pointer[chan struct{}]
}

// AddNode replaces any earlier node at address.
func (n *Network) AddNode(ctx context.Context, address string) *Node {
	node := &Node{Mux: http.NewServeMux(), network: n, ctx: ctx, address: address}
	node.Client = rpc.NewClientWithTransport(node)
	n.nodes.Store(address, node)
	return node
}

// Pause stops the node's reads and writes, which wait in its sockets.
func (n *Node) Pause() (resume func()) {
	resumed := make(chan struct{})
	n.resumed.Store(&resumed)
	return func() {
		n.resumed.Store(nil)
		close(resumed)
	}
}

// IsPaused reports whether a Pause lasts.
func (n *Node) IsPaused() bool { return n.resumed.Load() != nil }

// WaitWhilePaused returns once the node runs or has died, or ctx has ended.
func (n *Node) WaitWhilePaused(ctx context.Context) {
	if resumed := n.resumed.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-n.ctx.Done():
		case <-ctx.Done():
		}
	}
}

// isConnected requires both directions, as TCP does.
func (n *Node) isConnected(other *Node) bool {
	isCut := n.network.IsCut
	return n.ctx.Err() == nil && other.ctx.Err() == nil &&
		(isCut == nil || !isCut(n.address, other.address) && !isCut(other.address, n.address))
}

func (n *Node) getDelay(other *Node) time.Duration {
	if n.network.GetDelay == nil {
		return 0
	}
	return n.network.GetDelay(n.address, other.address)
}

// RoundTrip implements http.RoundTripper. A call to a dead or unreachable node waits for its context.
func (n *Node) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	n.WaitWhilePaused(ctx)
	value, _ := n.network.nodes.Load(request.URL.Host)
	var response *http.Response
	if callee, _ := value.(*Node); callee != nil && n.isConnected(callee) {
		if request.Header.Get("Upgrade") != "" {
			response = n.openStream(callee, request)
		} else {
			response = n.callNode(callee, request)
		}
	}
	if response == nil {
		select {
		case <-ctx.Done():
		case <-n.ctx.Done():
		}
		return nil, errUnreachable
	}
	return response, nil
}

func (n *Node) callNode(callee *Node, request *http.Request) *http.Response {
	ctx, recorder := request.Context(), httptest.NewRecorder()
	time.Sleep(n.getDelay(callee))
	if callee.WaitWhilePaused(ctx); ctx.Err() == nil && callee.ctx.Err() == nil {
		callee.Mux.ServeHTTP(recorder, request)
	}
	callee.WaitWhilePaused(ctx)
	time.Sleep(callee.getDelay(n))
	if n.WaitWhilePaused(n.ctx); ctx.Err() != nil || !n.isConnected(callee) {
		return nil
	}
	return recorder.Result()
}

// openStream takes a round trip each for TCP, TLS and the upgrade.
func (n *Node) openStream(callee *Node, request *http.Request) *http.Response {
	ctx := request.Context()
	time.Sleep(2 * (n.getDelay(callee) + callee.getDelay(n)))
	if callee.WaitWhilePaused(ctx); ctx.Err() != nil || !n.isConnected(callee) {
		return nil
	}
	local, remote := newConnPair(n, callee)
	go func() {
		time.Sleep(n.getDelay(callee))
		writer := &hijackableRecorder{ResponseRecorder: httptest.NewRecorder(), conn: remote}
		if callee.Mux.ServeHTTP(writer, request); !writer.isHijacked {
			_ = writer.Result().Write(remote)
			_ = remote.Close()
		}
	}()
	defer context.AfterFunc(ctx, func() { _ = local.Close() })()
	reader := bufio.NewReader(local)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return nil
	}
	response.Body = bufferedConn{local, reader}
	return response
}

type hijackableRecorder struct {
	*httptest.ResponseRecorder
	conn       net.Conn
	isHijacked bool
}

func (r *hijackableRecorder) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	r.isHijacked = true
	return r.conn, bufio.NewReadWriter(bufio.NewReaderSize(r.conn, 16), nil), nil
}

type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
