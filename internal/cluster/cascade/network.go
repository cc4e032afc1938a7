package cascade

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/liverelay/liverelay/internal/cluster/relaylink"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// linkBatchSize needs 2 MB of buffers with GRO.
	linkBatchSize = 32
)

// NewManager opens the sockets for the links to all parents, and returns a Manager that already answers other relays'
// messages. Call Run and RunLinks next.
func NewManager(options Options) (*Manager, error) {
	local, err := openLinkSocket(options, options.LocalAddress)
	if err != nil {
		return nil, err
	}
	wildcard, err := openLinkSocket(options, netip.Addr{})
	if err != nil {
		return nil, errors.Join(err, local.conn.Close())
	}
	return newManager(options, &socketNetwork{options, local, wildcard}), nil
}

// NewManagerWithoutParents returns a Manager without a socket, for a simulation in which each relay is the origin of
// its own shows.
func NewManagerWithoutParents(options Options) *Manager { return newManager(options, nil) }

// NewManagerWithLinks returns a Manager for a simulation, which drives links itself in place of RunLinks.
func NewManagerWithLinks(options Options, links *relaylink.Client) *Manager {
	socket := &linkSocket{client: links}
	return newManager(options, &socketNetwork{options, socket, socket})
}

// socketNetwork pulls all shows from all parents of one address family on one socket and goroutine. See
// journal/relay-links.md.
type socketNetwork struct {
	options Options
	// local is bound to Options.LocalAddress, so wildcard takes the parents of the other family.
	local, wildcard *linkSocket
}

func (n *socketNetwork) openSession(request relaylink.Request) parentSession {
	return n.selectClient(request.Parent).Subscribe(request)
}

func (n *socketNetwork) keepLink(parent netip.AddrPort) {
	n.selectClient(parent).KeepConnection(parent)
}

func (n *socketNetwork) selectClient(parent netip.AddrPort) *relaylink.Client {
	if parent.Addr().Unmap().Is4() == n.options.LocalAddress.Unmap().Is4() {
		return n.local.client
	}
	return n.wildcard.client
}

func (n *socketNetwork) runLinks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, socket := range []*linkSocket{n.local, n.wildcard} {
		group.Go(func() error { return socket.runLinks(ctx) })
	}
	return group.Wait()
}

// linkSocket is the udpio.Machine of a relaylink.Client.
type linkSocket struct {
	conn   *udpio.Conn
	client *relaylink.Client
}

// openLinkSocket binds to all addresses if address is the zero value.
func openLinkSocket(options Options, address netip.Addr) (*linkSocket, error) {
	conn, err := udpio.Listen(udpio.Options{
		Address: netip.AddrPortFrom(address, 0), BatchSize: linkBatchSize, ModerateWakeups: true, EnableGRO: true,
	})
	if err != nil {
		return nil, fmt.Errorf("open a socket for parent relays: %w", err)
	}
	return &linkSocket{conn, relaylink.NewClient(relaylink.ClientOptions{
		Keyring: options.Keyring, Output: conn, Wake: conn.Wake, Delay: options.Delay, Logger: options.Logger,
	})}, nil
}

func (s *linkSocket) runLinks(ctx context.Context) error {
	defer s.conn.Close()
	err := udpio.Drive(ctx, s.conn, s)
	s.client.Close(time.Now())
	s.conn.Flush()
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// HandleDatagram, Poll and Err implement udpio.Machine.
func (s *linkSocket) HandleDatagram(receiveTime time.Time, _ udpio.Path, data []byte) {
	s.client.HandleDatagram(time.Now(), receiveTime, data)
}

func (s *linkSocket) Poll(now time.Time, _ udpio.Output) time.Time { return s.client.Poll(now) }

func (*linkSocket) Err() error { return nil }
