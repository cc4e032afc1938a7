package relaylink

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/crypto/srtp"
	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// unusedTimeout is how long a connection outlasts its last subscription, so that the next needs no handshake.
	unusedTimeout = 2 * time.Minute
	// maxRequestsPerPoll keeps a burst of subscribe records, which need a packet each, within a socket's buffer.
	maxRequestsPerPoll = 32
)

// clientConnection is a child's side of a connection.
type clientConnection struct {
	client *Client
	path   udpio.Path
	key    connectionKey
	// handshake is replaced by channel when the server flight arrives.
	handshake *dtls13.Client
	hello     requestTimer
	channel   *channel
	received  receivedPackets

	subscriptions map[subscriptionID]*Subscription
	lastID        subscriptionID
	// closedIDs belong to subscriptions that the parent may still hold.
	closedIDs map[subscriptionID]struct{}

	// deadline is the time of the next poll, and expiry that at which the parent's silence closes the connection in a timely network.
	deadline, expiry time.Time
	// lastUseTime is when the connection last had a subscription, and keepaliveTime when they last got a keepalive.
	lastUseTime, keepaliveTime time.Time
	acknowledgementBuffer      []byte
}

func newClientConnection(now time.Time, client *Client, parent netip.AddrPort) *clientConnection {
	id := connectionID(rand.Uint64())
	psk := derivePSKs(client.options.Keyring, id)[0]
	return &clientConnection{
		client:        client,
		path:          udpio.Path{Remote: parent},
		key:           connectionKey{id: id, psk: psk},
		handshake:     dtls13.NewClient(psk),
		subscriptions: map[subscriptionID]*Subscription{},
		closedIDs:     map[subscriptionID]struct{}{},
		expiry:        now.Add(silenceTimeout),
	}
}

func (c *clientConnection) addSubscription(now time.Time, subscription *Subscription) {
	c.lastID++
	subscription.id = c.lastID
	subscription.requestTimer = requestTimer{}
	c.subscriptions[subscription.id] = subscription
	c.expiry = transport.PickEarlier(c.expiry, now.Add(silenceTimeout))
	c.lastUseTime = now
	c.deadline = now
}

func (c *clientConnection) handleServerFlight(now time.Time, datagram []byte) {
	if c.handshake == nil {
		return
	}
	dtls, err := c.handshake.HandleFlight(datagram[srtp.RTPHeaderSize:], nil)
	if err == nil {
		c.channel, err = newChannel(c.key.id, dtls, sideChild, c.client.options.Output, c.path)
	}
	if err != nil {
		return
	}
	c.handshake = nil
	c.deadline = now
	c.recordActivity(now)
}

func (c *clientConnection) recordActivity(now time.Time) {
	if len(c.subscriptions) == 0 {
		c.expiry = now.Add(connectionTimeout)
		return
	}
	c.expiry = now.Add(silenceTimeout)
	if now.Sub(c.keepaliveTime) >= keepaliveInterval/2 {
		c.keepaliveTime = now
		for _, subscription := range c.subscriptions {
			subscription.request.Subscriber.HandleKeepalive(now)
		}
	}
}

func (c *clientConnection) handlePacket(now, receiveTime time.Time, datagram []byte) {
	if c.channel == nil {
		return
	}
	payload, index, err := c.channel.openPacket(datagram)
	if err != nil {
		return
	}
	if isOutOfOrder := c.received.addPacket(receiveTime, index); isOutOfOrder && c.client.options.Delay.GetDelay(now) == 0 {
		c.deadline = now
	}
	for received := range parseRecords(payload) {
		if received.kind == recordClose {
			c.close(now)
			return
		}
		c.handleRecord(now, receiveTime, received)
	}
	c.recordActivity(now)
}

func (c *clientConnection) handleRecord(now, receiveTime time.Time, received record) {
	subscription := c.subscriptions[received.id]
	if subscription == nil {
		c.closedIDs[received.id] = struct{}{}
		return
	}
	subscription.isAnswered = true
	switch received.kind {
	case recordFragment:
		subscription.handleFragment(now, receiveTime, received.body)
	case recordSuspended:
		subscription.request.Subscriber.HandleSuspension(now)
	case recordLate:
		subscription.request.Subscriber.HandleLateness(now)
	case recordWithdrawn:
		subscription.handleWithdrawal(now, received.body)
	case recordEnded:
		c.endSubscription(now, subscription)
	default:
	}
	if subscription.keyframeRequests.Load() != 0 {
		c.deadline = now
	}
}

func (c *clientConnection) endSubscription(now time.Time, subscription *Subscription) {
	delete(c.subscriptions, subscription.id)
	c.closedIDs[subscription.id] = struct{}{}
	subscription.request.Subscriber.HandleEnd(now)
}

func (c *clientConnection) poll(now time.Time) {
	for _, subscription := range c.subscriptions {
		c.lastUseTime = now
		if subscription.isClosed.Load() {
			c.endSubscription(now, subscription)
		}
	}
	delay := c.client.options.Delay
	expiry := c.expiry.Add(delay.Extend(now, 0, netdelay.DatagramRoundTrips))
	isUnused := now.Sub(c.lastUseTime) >= unusedTimeout
	if isUnused || !now.Before(expiry) || c.key.checkState(c.client.options.Keyring) == keyRetired {
		c.close(now)
		return
	}
	interval := chooseKeepaliveInterval(len(c.subscriptions) + len(c.closedIDs))
	c.deadline = transport.PickEarlier(now.Add(interval), expiry)
	if c.handshake != nil {
		if c.hello.takeTransmission(now, delay) {
			udpio.WriteDatagram(c.client.options.Output, c.path, buildHandshakeDatagram(c.key.id, c.handshake.GetHello()))
		}
		return
	}
	c.acknowledgementBuffer = c.received.appendAcknowledgement(c.acknowledgementBuffer[:0], now)
	c.writeRecord(record{kind: recordAcknowledgement, body: c.acknowledgementBuffer})
	c.writeSubscriptionRecords(now)
	c.channel.sendPacket()
}

func (c *clientConnection) writeSubscriptionRecords(now time.Time) {
	for id := range c.closedIDs {
		c.writeRecord(record{kind: recordUnsubscribe, id: id})
	}
	clear(c.closedIDs)
	requestCount := 0
	// IDs ascend, so the parent serves requests in the order of their Subscribe calls.
	for _, id := range slices.Sorted(maps.Keys(c.subscriptions)) {
		subscription := c.subscriptions[id]
		due, err := subscription.takeDueRecord(now, c.client.options.Delay)
		if err != nil {
			c.client.options.Logger.Error("show and node token do not fit a packet",
				"show", subscription.request.Show, "token_size", len(subscription.request.Token), "error", err)
			c.endSubscription(now, subscription)
			continue
		}
		if due.body != nil {
			c.writeRecord(due)
		}
		if due.kind == recordSubscribe {
			requestCount++
		}
		if requestCount == maxRequestsPerPoll {
			c.deadline = now.Add(shortInterval)
			return
		}
	}
}

func (c *clientConnection) writeRecord(written record) {
	if c.channel.freeSize() < recordHeaderSize+len(written.body) {
		c.channel.sendPacket()
	}
	c.channel.payload = appendRecordHeader(c.channel.payload, written.kind, written.id, len(written.body))
	c.channel.payload = append(c.channel.payload, written.body...)
}

// close ends the subscriptions. Those that the parent never answered on an established connection move to a new one,
// because the parent may have restarted.
func (c *clientConnection) close(now time.Time) {
	c.client.removeConnection(c)
	c.deadline = time.Time{}
	if c.channel != nil {
		c.channel.sendClose()
	}
	for _, subscription := range c.subscriptions {
		if c.channel != nil && !subscription.isAnswered {
			c.client.enqueueSubscription(subscription)
		} else {
			c.endSubscription(now, subscription)
		}
	}
}
