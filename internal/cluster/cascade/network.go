package cascade

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/cluster/rpc"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// linkBatchSize needs 2 MB of buffers with GRO.
	linkBatchSize = 32
)

// NewManager opens the socket for the links to all parents, and returns a Manager that already answers other relays'
// messages. Call Run and RunLinks next.
func NewManager(options Options) (*Manager, error) {
	conn, err := udpio.Listen(udpio.Options{
		Address: netip.AddrPortFrom(options.LocalAddress, 0), BatchSize: linkBatchSize, ModerateWakeups: true,
		EnableGRO: true,
	})
	if err != nil {
		return nil, fmt.Errorf("open the socket for parent relays on %s: %w", options.LocalAddress, err)
	}
	client := relaylink.NewClient(relaylink.ClientOptions{
		Keyring: options.Keyring, Output: conn, Wake: conn.Wake, Logger: options.Logger,
	})
	return newManager(options, &socketNetwork{options, conn, client}), nil
}

// NewManagerWithoutParents returns a Manager without a socket, for a simulation in which each relay is the origin of
// its own shows.
func NewManagerWithoutParents(options Options) *Manager { return newManager(options, nil) }

// NewManagerWithLinks returns a Manager for a simulation, which drives links itself in place of RunLinks.
func NewManagerWithLinks(options Options, links *relaylink.Client) *Manager {
	return newManager(options, &socketNetwork{options: options, client: links})
}

// socketNetwork pulls all shows from all parents on one socket and goroutine. See journal/relay-links.md.
type socketNetwork struct {
	options Options
	conn    *udpio.Conn
	client  *relaylink.Client
}

func (n *socketNetwork) openSession(request relaylink.Request) parentSession {
	return n.client.Subscribe(request)
}

func (n *socketNetwork) runLinks(ctx context.Context) error {
	defer n.conn.Close()
	err := udpio.Drive(ctx, n.conn, n)
	n.client.Close(time.Now())
	n.conn.Flush()
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// HandleDatagram, Poll and Err implement udpio.Machine.
func (n *socketNetwork) HandleDatagram(receiveTime time.Time, _ udpio.Path, data []byte) {
	n.client.HandleDatagram(time.Now(), receiveTime, data)
}

func (n *socketNetwork) Poll(now time.Time, _ udpio.Output) time.Time { return n.client.Poll(now) }

func (*socketNetwork) Err() error { return nil }

func (n *socketNetwork) callAnnounce(ctx context.Context, address string, request announceRequest) (struct{}, error) {
	return rpc.Call[announceRequest, struct{}](ctx, n.options.RPCClient, address, announcePath, request)
}

func (n *socketNetwork) callTransit(ctx context.Context, address string, request transitRequest) (candidate, error) {
	return rpc.Call[transitRequest, candidate](ctx, n.options.RPCClient, address, transitPath, request)
}
