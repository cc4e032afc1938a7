package relaylink

import (
	"cmp"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/support/netdelay"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// meanPollsPerSend lets an overloaded link send every 6 ms on average, and rarely less often than maxBurstDuration.
const meanPollsPerSend = 3

// serverConnection is a parent's side of a connection.
type serverConnection struct {
	server *Server
	key    connectionKey
	// serverFlight is kept until the child's first packet proves that it has the keys, and receives at its address.
	serverFlight []byte
	packets      packetSender

	// subscriptions keeps each ID for subscriptionTimeout, so that a late request cannot start its frames again.
	subscriptions map[subscriptionID]*servedSubscription
	// active holds the subscriptions in stateActive, by descending priority.
	active []*servedSubscription
	// demandRate is the bytes per second of the active subscriptions, without suspended video. protectedRate is the
	// part of it that belongs to the largest audiences.
	demandRate, protectedRate float64
	// openCount counts the subscriptions that are not in stateClosed.
	openCount, suspendedCount int

	deadline, receiveTime, nextReviewTime time.Time
}

func (c *serverConnection) path() udpio.Path { return c.packets.channel.sender.Path }

func (c *serverConnection) sendServerFlight(helloSize int) {
	if c.serverFlight != nil && len(c.serverFlight) <= transport.AmplificationFactor*helloSize {
		udpio.WriteDatagram(c.server.options.Output, c.path(), c.serverFlight)
	}
}

func (c *serverConnection) handlePacket(now, receiveTime time.Time, datagram []byte) error {
	payload, _, err := c.packets.channel.openPacket(datagram)
	if err != nil {
		return err
	}
	c.serverFlight = nil
	c.receiveTime = now
	for received := range parseRecords(payload) {
		switch received.kind {
		case recordClose:
			c.close(now)
			return nil
		case recordAcknowledgement:
			if parsed, ok := parseAcknowledgement(received.body); ok {
				c.packets.handleAcknowledgement(receiveTime, &parsed)
			}
		case recordSubscribe, recordUpdate, recordUnsubscribe:
			c.handleSubscriptionRecord(now, received)
		default:
		}
	}
	return nil
}

func (c *serverConnection) handleSubscriptionRecord(now time.Time, received record) {
	subscription := c.subscriptions[received.id]
	if subscription == nil {
		subscription = &servedSubscription{id: received.id, state: stateEnded}
		c.subscriptions[received.id] = subscription
		if received.kind == recordSubscribe {
			c.admitSubscription(now, subscription, received.body)
		}
	}
	subscription.expiry = now.Add(subscriptionTimeout)
	switch received.kind {
	case recordSubscribe:
		subscription.needsAnswer = true
	case recordUnsubscribe:
		subscription.end(now)
		subscription.state = stateClosed
	default:
		subscription.handleUpdate(received.body)
		return
	}
	c.nextReviewTime = now
	c.deadline = now
}

func (c *serverConnection) admitSubscription(now time.Time, subscription *servedSubscription, body []byte) {
	request, ok := parseSubscribeRequest(body)
	if !ok {
		return
	}
	if source, err := c.server.options.OpenSource(c.path(), request.show, request.token); err == nil {
		subscription.activate(now, source, &request)
		c.active = append(c.active, subscription)
	}
}

func (c *serverConnection) poll(now time.Time) {
	silence := now.Sub(c.receiveTime)
	isKeyUsable := c.key.checkState(c.server.options.Keyring) != keyRetired && c.packets.channel.sender.Err() == nil
	timeout := c.server.options.Delay.Extend(now, connectionTimeout, netdelay.DatagramRoundTrips)
	if silence >= timeout || !isKeyUsable {
		c.close(now)
		return
	}
	c.deadline = c.receiveTime.Add(timeout)
	if c.serverFlight != nil {
		return
	}
	hadSubscriptions := c.openCount > 0
	c.packets.startPoll(now)
	if !now.Before(c.nextReviewTime) {
		c.nextReviewTime = now.Add(keepaliveInterval - maxSendInterval)
		c.reviewSubscriptions(now)
	}
	burstDuration := maxBurstDuration
	if c.server.isNetworkLate {
		burstDuration += keepaliveInterval
	}
	c.packets.pacer.advance(now, c.packets.congestion.chooseRate(c.demandRate, c.protectedRate), burstDuration)
	isUrgent := silence < silenceTimeout && (c.defersFrames() || c.writeFrames(now))
	// The child lengthens its timeout at the first packet after its last subscription.
	hasBecomeIdle := hadSubscriptions && c.openCount == 0
	keepaliveTimeout := chooseKeepaliveInterval(c.openCount) - maxSendInterval
	c.packets.finishPoll(hasBecomeIdle || now.Sub(c.packets.sendTime) >= keepaliveTimeout)
	switch {
	case isUrgent && !c.server.isNetworkLate:
		c.deadline = now.Add(shortInterval)
	case c.openCount > 0:
		c.deadline = c.server.nextSendTime
	default:
		c.deadline = c.packets.sendTime.Add(keepaliveTimeout)
	}
}

// reviewSubscriptions updates states and priorities, and writes the records that announce them.
func (c *serverConnection) reviewSubscriptions(now time.Time) {
	c.openCount = 0
	for id, subscription := range c.subscriptions {
		if !now.Before(subscription.expiry) {
			subscription.end(now)
			delete(c.subscriptions, id)
			continue
		}
		if subscription.state != stateClosed {
			c.openCount++
		}
		subscription.updateState(now, c.packets.congestion.minPriority)
		if kind, ok := subscription.takeNotice(); ok {
			c.packets.writeNotice(kind, id)
		}
		if c.isLate(now, subscription.hopDelay.takeMaximum()) {
			c.packets.writeNotice(recordLate, id)
		}
	}
	c.active = slices.DeleteFunc(c.active, func(s *servedSubscription) bool { return s.state != stateActive })
	slices.SortStableFunc(c.active, func(a, b *servedSubscription) int { return cmp.Compare(b.priority, a.priority) })
	c.demandRate, c.protectedRate = 0, 0
	suspendedCount := 0
	for _, subscription := range c.active {
		byteRate := subscription.byteRate()
		c.demandRate += byteRate
		if c.packets.congestion.isProtected(subscription.priority) {
			c.protectedRate += byteRate
		}
		if trackBits := subscription.renditions.encodeWithdrawnTracks(subscription.stream); trackBits != 0 {
			c.packets.writeNotice(recordWithdrawn, subscription.id, trackBits)
		}
		if subscription.isSuspended {
			suspendedCount++
		}
	}
	c.setSuspendedCount(suspendedCount)
}

// isLate is false on a full path, to which the child's search for another parent would add further copies.
func (c *serverConnection) isLate(now time.Time, hopDelay time.Duration) bool {
	return hopDelay > MaxHopDelay+c.packets.latestRTT && !c.packets.congestion.mayBeFull(now)
}

func (c *serverConnection) setSuspendedCount(count int) {
	c.server.options.Metrics.suspendedSubscriptions.Add(float64(count - c.suspendedCount))
	c.suspendedCount = count
}

// defersFrames makes an overloaded link skip polls at random. A relay's shards wake together and in a fixed order, so
// the first link would otherwise take all the free space of a full bottleneck, and the last lose nearly every packet.
func (c *serverConnection) defersFrames() bool {
	return c.packets.congestion.minPriority > 0 && !c.server.isNetworkLate && c.server.random.IntN(meanPollsPerSend) != 0
}

// writeFrames sends the audio of all shows, and then the video of one show after another, as far as the pacer allows.
// It reports whether the next poll should not wait for sendInterval.
func (c *serverConnection) writeFrames(now time.Time) (isUrgent bool) {
	var minVideoTime time.Time
	if c.packets.congestion.isCongested() {
		minVideoTime = now.Add(-maxCongestedLag)
	}
	for class := range trackClassCount {
		for _, subscription := range c.active {
			for class != classVideo || !subscription.isSuspended {
				queue := subscription.fillQueue(class, minVideoTime)
				if !queue.hasFragment() {
					break
				}
				if !c.packets.canSend() {
					return true
				}
				subscription.hopDelay.recordSend(now, queue.peekFragment().frame)
				c.packets.writeFragment(subscription.id, queue)
			}
			if class == classVideo {
				subscription.hopDelay.endBacklog(now)
				isUrgent = isUrgent || subscription.awaitsFirstVideo(now)
			}
		}
	}
	return isUrgent
}

func (c *serverConnection) close(now time.Time) {
	delete(c.server.connections, c.key.id)
	c.server.options.Metrics.connections.Dec()
	c.setSuspendedCount(0)
	c.deadline = time.Time{}
	for _, subscription := range c.subscriptions {
		subscription.end(now)
	}
	if c.serverFlight == nil {
		c.packets.channel.sendClose()
	}
}
