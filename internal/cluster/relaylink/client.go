package relaylink

import (
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// ClientOptions configures a Client.
type ClientOptions struct {
	Keyring *auth.Keyring
	Output  udpio.Output
	// Wake makes the Client's goroutine call Poll.
	Wake func()
	// Delay, if set, extends the timeouts and the intervals of repeated requests.
	Delay  *netdelay.Meter
	Logger *slog.Logger
}

// Client holds a child relay's connections to its parents. One goroutine calls all methods but Subscribe and
// KeepConnection.
type Client struct {
	options     ClientOptions
	connections map[connectionID]*clientConnection
	// latestConnections holds the connection that takes each parent's new subscriptions.
	latestConnections map[netip.AddrPort]*clientConnection

	mutex sync.Mutex
	// unassigned subscriptions and keptParents get their connection in the next Poll.
	unassigned  []*Subscription
	keptParents []netip.AddrPort
}

// NewClient returns a Client without connections.
func NewClient(options ClientOptions) *Client {
	return &Client{
		options:           options,
		connections:       map[connectionID]*clientConnection{},
		latestConnections: map[netip.AddrPort]*clientConnection{},
	}
}

// Subscribe starts to pull a show. That takes one round trip, or two if there is no connection to the parent yet.
func (c *Client) Subscribe(request Request) *Subscription {
	subscription := &Subscription{request: request}
	c.enqueueSubscription(subscription)
	return subscription
}

// KeepConnection opens a connection to parent if there is none. It then lasts as if a subscription had just ended.
func (c *Client) KeepConnection(parent netip.AddrPort) {
	c.mutex.Lock()
	c.keptParents = append(c.keptParents, parent)
	c.mutex.Unlock()
	c.options.Wake()
}

func (c *Client) enqueueSubscription(subscription *Subscription) {
	c.mutex.Lock()
	c.unassigned = append(c.unassigned, subscription)
	c.mutex.Unlock()
	c.options.Wake()
}

// HandleDatagram may modify datagram, and does not retain it. receiveTime is the kernel's, so that the time in the
// socket's buffer does not look like a queue on the path.
func (c *Client) HandleDatagram(now, receiveTime time.Time, datagram []byte) {
	if !IsDatagram(datagram) {
		return
	}
	payloadType, id := parseHeader(datagram)
	switch connection := c.connections[id]; {
	case connection == nil:
	case payloadType == typeHandshake:
		connection.handleServerFlight(now, datagram)
	default:
		connection.handlePacket(now, receiveTime, datagram)
	}
}

// Poll sends what is due, and returns the next deadline or the zero time.
func (c *Client) Poll(now time.Time) (deadline time.Time) {
	c.mutex.Lock()
	unassigned, keptParents := c.unassigned, c.keptParents
	c.unassigned, c.keptParents = nil, nil
	c.mutex.Unlock()
	for _, parent := range keptParents {
		c.findOrOpenConnection(now, parent).lastUseTime = now
	}
	for _, subscription := range unassigned {
		c.findOrOpenConnection(now, subscription.request.Parent).addSubscription(now, subscription)
	}
	for _, connection := range c.connections {
		if !now.Before(connection.deadline) {
			connection.poll(now)
		}
		deadline = transport.PickEarlier(deadline, connection.deadline)
	}
	return deadline
}

// findOrOpenConnection leaves a connection under an earlier key to the subscriptions that it has.
func (c *Client) findOrOpenConnection(now time.Time, parent netip.AddrPort) *clientConnection {
	connection := c.latestConnections[parent]
	if connection == nil || connection.key.checkState(c.options.Keyring) != keyCurrent {
		connection = newClientConnection(now, c, parent)
		c.connections[connection.key.id] = connection
		c.latestConnections[parent] = connection
	}
	return connection
}

func (c *Client) removeConnection(connection *clientConnection) {
	delete(c.connections, connection.key.id)
	if c.latestConnections[connection.path.Remote] == connection {
		delete(c.latestConnections, connection.path.Remote)
	}
}

// Close ends all connections, and tells the parents.
func (c *Client) Close(now time.Time) {
	for _, connection := range c.connections {
		connection.close(now)
	}
}
