package relay

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// amplificationFactor limits the bytes to an address that has not echoed its challenge (RFC 9147 5.1).
	amplificationFactor = 3
	// minRewindInterval exceeds the round trip of a slow link, so that a retransmission that crossed the
	// first packets does not cause them to be sent again.
	minRewindInterval = 300 * time.Millisecond
)

// computeChallenge returns a value that only a receiver at path learns. scope is a connection ID or a
// time interval. The input has a fixed length and the digest is truncated, so the hash is a PRF.
func (r *Relay) computeChallenge(path udpio.Path, scope uint64) control.Challenge {
	address := path.Remote.Addr().As16()
	input := append(make([]byte, 0, 64), r.challengeSecret[:]...)
	input = binary.BigEndian.AppendUint16(append(input, address[:]...), path.Remote.Port())
	input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(input, path.Link), scope)
	digest := sha256.Sum256(input)
	return control.Challenge(digest[:])
}

func (c *connection) getPath() udpio.Path { return c.path }

func (c *connection) isPathValidated() bool { return c.budget == math.MaxInt }

// creditPath moves the connection to the request's source and adds the request to that path's budget.
func (c *connection) creditPath(now time.Time, request inboundRequest) (hasMoved bool) {
	c.shard.shortenWakeInterval(now)
	if hasMoved = c.path != request.path; hasMoved {
		c.path, c.budget, c.pathChangeTime = request.path, 0, now
	}
	if !c.isPathValidated() {
		c.budget += amplificationFactor * request.size
	}
	return hasMoved
}

// validatePath returns nil if a check comes from the validated path, or validates its own.
func (c *connection) validatePath(request inboundRequest) *control.Response {
	if !c.isPathValidated() {
		challenge := c.shard.relay.computeChallenge(request.path, uint64(c.connectionID))
		if request.Challenge != challenge {
			return &control.Response{Status: control.StatusChallenge, Challenge: challenge}
		}
		c.path, c.budget = request.path, math.MaxInt
	} else if request.path != c.path {
		return &control.Response{Status: control.StatusPathChanged}
	}
	return nil
}

// sendOnPath drops a response that exceeds the budget. The viewer's retransmission adds to the budget.
func (c *connection) sendOnPath(key *control.Key, response *control.Response) {
	if size := c.shard.sendLimitedResponse(c.path, key, response, c.budget); !c.isPathValidated() {
		c.budget -= size
	}
}

func (c *connection) rewindMedia(now time.Time, continuation []byte, hasMoved bool) {
	if hasMoved || now.Sub(c.rewindTime) >= minRewindInterval {
		c.rewindTime = now
		c.sender.Restart(now, continuation)
	}
	c.pollMedia(now)
	c.requestPoll()
}

// handleRestart handles an authenticated restart. key belongs to request.Counter.
func (c *connection) handleRestart(now time.Time, request inboundRequest, key control.Key) {
	isCopy := request.Counter == c.counter
	if c.state != stateOpen || request.Counter == c.confirmedCounter || isCopy && request.path != c.path {
		c.shard.countDrop(dropReplay)
		return
	}
	relay := c.shard.relay
	if !c.recordInput(now) {
		c.shard.sendResponse(request.path, &key, relay.buildRefusal(c.show, request.Transaction))
		return
	}
	if !isCopy {
		c.counter, c.key, c.consentTime = request.Counter, key, now
	}
	hasMoved := c.creditPath(now, request)
	if hasMoved {
		relay.metrics.restarts.Inc()
	}
	c.sendOnPath(&key, &control.Response{
		Transaction: request.Transaction, Connection: c.connectionID, Challenge: relay.computeChallenge(c.path, uint64(c.connectionID)),
	})
	c.rewindMedia(now, request.Continuation, hasMoved)
}
