// Package relaylink carries all shows that one relay pulls from another over one encrypted connection.
// docs/relay-links.md is the specification.
//
// The child's Client opens the connection, and adds a Subscription for each show. The parent's Server cuts the cached
// frames into fragments that fill its packets, and retransmits those that are not acknowledged. Control records are
// soft state: each side repeats them until it sees their effect. Both types are sans-I/O.
//
// Each connection takes its SRTP keys from its own key exchange, and gives each key to one srtp.Sender (P3).
package relaylink

import "time"

// Version is the version of the protocol. Nodes announce it, and it is part of each connection's key.
const Version = 1

const (
	// sendInterval is the mean time for which a parent collects frames for one send. See journal/relay-links.md.
	sendInterval    = 10 * time.Millisecond
	maxSendInterval = sendInterval * 3 / 2
	// shortInterval replaces sendInterval while frames wait for the pacer, or a viewer waits for a first frame.
	shortInterval = 2 * time.Millisecond
	// keepaliveInterval is the longest time between two packets of either side, and the time after which a control
	// record is repeated. idleKeepaliveInterval replaces it on a connection without subscriptions.
	keepaliveInterval     = 50 * time.Millisecond
	idleKeepaliveInterval = time.Second
	// silenceTimeout is the silence after which a child replaces a connection with subscriptions, and a parent stops
	// sending frames on it. It exceeds one round trip between any two regions, with a full queue.
	silenceTimeout = time.Second
	// connectionTimeout is the silence after which any connection closes. It survives two lost idle keepalives.
	connectionTimeout = 3*idleKeepaliveInterval + silenceTimeout/2
	// refreshInterval is the longest time between two records that a child sends about a subscription.
	refreshInterval = time.Second
	// subscriptionTimeout is the time without such a record after which a parent forgets the subscription.
	subscriptionTimeout = 10 * refreshInterval
)

func chooseKeepaliveInterval(subscriptionCount int) time.Duration {
	if subscriptionCount == 0 {
		return idleKeepaliveInterval
	}
	return keepaliveInterval
}
