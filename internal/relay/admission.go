package relay

import (
	"encoding/binary"
	"time"

	"github.com/liverelay/liverelay/internal/native/control"
)

const (
	// redirectQueueDelay is the join queue delay from which a first attempt goes to another relay.
	redirectQueueDelay = 40 * time.Millisecond
	// A request is refused on arrival if its queue's delay exceeds this limit, and in the queue once it
	// has waited twice as long.
	maxJoinQueueDelay   = 80 * time.Millisecond
	maxResumeQueueDelay = 250 * time.Millisecond
	// maxQueueLength is about 0.5 s of handshakes.
	maxQueueLength = 4096
	// handshakeBatchSize keeps a step of the shard near a millisecond.
	handshakeBatchSize = 4

	// A retry-after is uniform in [minRetryAfter, 3*minRetryAfter).
	minRetryAfter = 500 * time.Millisecond
	// While joins are refused for lack of CPU time, the retry-after grows with the refusals per handshake, up to
	// this factor. Otherwise the retries of a growing crowd displace the handshakes.
	maxRetryFactor = 10
	// overloadDecay is applied at each maintenance, so the counts cover about a second.
	overloadDecay = 0.9
)

// overloadMeter holds decaying counts of a shard's handshakes, and of the joins that found their queue full.
type overloadMeter struct{ handshakeCount, refusalCount float64 }

func (m *overloadMeter) decayCounts() {
	m.handshakeCount, m.refusalCount = m.handshakeCount*overloadDecay, m.refusalCount*overloadDecay
}

// getMaxJoinDelay shortens the queue in a lasting overload, where a long one adds delay and no throughput.
func (m *overloadMeter) getMaxJoinDelay() time.Duration {
	if m.refusalCount > m.handshakeCount+100 {
		return maxJoinQueueDelay / 4
	}
	return maxJoinQueueDelay
}

// recordRefusal extends the retryAfter of a join that found its queue full.
func (m *overloadMeter) recordRefusal(retryAfter time.Duration) time.Duration {
	m.refusalCount++
	ratio := m.refusalCount / (m.handshakeCount + 100)
	return time.Duration(float64(retryAfter) * min(1+ratio*ratio, maxRetryFactor))
}

// handshakeQueue holds the connections that wait for public-key work, oldest first.
type handshakeQueue []*connection

func (q *handshakeQueue) getDelay(now time.Time) time.Duration {
	if len(*q) == 0 {
		return 0
	}
	return now.Sub((*q)[0].attempt.arrivalTime)
}

func (q *handshakeQueue) hasRoom(now time.Time, maxDelay time.Duration) bool {
	return len(*q) < maxQueueLength && q.getDelay(now) <= maxDelay
}

func (q *handshakeQueue) popConnection() *connection {
	connection := (*q)[0]
	(*q)[0], *q = nil, (*q)[1:]
	return connection
}

// runHandshakes serves resumes before joins, and reports whether it did any work.
func (s *shard) runHandshakes(now time.Time) bool {
	for count := range handshakeBatchSize {
		queue := &s.resumeQueue
		if len(*queue) == 0 {
			queue = &s.joinQueue
		}
		if len(*queue) == 0 {
			return count > 0
		}
		s.overload.handshakeCount++
		s.relay.metrics.queueDelay.Observe(queue.getDelay(now).Seconds())
		if connection := queue.popConnection(); connection.epoch > 0 {
			connection.acceptResume(now)
		} else {
			connection.acceptJoin(now)
		}
	}
	return true
}

// refuseOverdueHandshakes answers queued requests even while media takes all of the shard's time.
func (s *shard) refuseOverdueHandshakes(now time.Time) {
	for s.resumeQueue.getDelay(now) > 2*maxResumeQueueDelay {
		s.resumeQueue.popConnection().refuseAttempt(now)
	}
	for s.joinQueue.getDelay(now) > 2*s.overload.getMaxJoinDelay() {
		s.joinQueue.popConnection().refuseAttempt(now)
	}
}

func (r *Relay) isAdmitting() bool { return !r.isDraining.Load() && r.options.CanCheckAccess() }

// hasViewerRoom reports whether the relay takes new viewers of show.
func (r *Relay) hasViewerRoom(show string) bool {
	return !r.self.OriginOnly && r.isAdmitting() && r.viewerCount.Load() < int64(r.self.Capacity) && r.options.Cascade.HasRoomForShow(show)
}

func (s *shard) canAdmitResume(now time.Time, show string) bool {
	return s.relay.hasViewerRoom(show) && s.resumeQueue.hasRoom(now, maxResumeQueueDelay)
}

// checkJoinAdmission returns the refusal or redirect for a viewer's join, or nil to admit it.
func (s *shard) checkJoinAdmission(now time.Time, request inboundRequest) *control.Response {
	relay := s.relay
	isFirstRelay := request.RedirectCount == 0
	hasRoom := relay.hasViewerRoom(request.Show) && s.joinQueue.hasRoom(now, s.overload.getMaxJoinDelay()) && s.unfinishedJoinCount < maxUnfinishedJoins
	if !hasRoom || isFirstRelay && s.joinQueue.getDelay(now) > redirectQueueDelay {
		response := relay.buildRefusal(request.Show, request.Transaction)
		if isFirstRelay && len(response.Alternates) > 0 {
			response.Status = control.StatusRedirect
		} else if hasRoom {
			return nil
		} else if !s.joinQueue.hasRoom(now, s.overload.getMaxJoinDelay()) {
			response.RetryAfter = s.overload.recordRefusal(response.RetryAfter)
		}
		return response
	}
	if !isFirstRelay {
		return nil
	}
	target, shouldRedirect := relay.options.Cascade.PlaceViewer(request.Show, getPlacementSeed(request.Transaction[:]))
	if !shouldRedirect {
		return nil
	}
	return &control.Response{Transaction: request.Transaction, Status: control.StatusRedirect, RetryAfter: deriveRetryAfter(request.Transaction), Alternates: []control.Relay{target}}
}

func (r *Relay) buildRefusal(show string, transaction control.TransactionID) *control.Response {
	return &control.Response{
		Transaction: transaction, Status: control.StatusRetryAfter, RetryAfter: deriveRetryAfter(transaction), Alternates: r.pickAlternates(show, transaction[:]),
	}
}

// pickAlternates gives each randomID, a session or transaction ID, its own order of relays.
func (r *Relay) pickAlternates(show string, randomID []byte) []control.Relay {
	return r.options.Cascade.PickAlternates(show, getPlacementSeed(randomID), control.MaxAlternates)
}

// getPlacementSeed skips the first byte, which may be a shard selector.
func getPlacementSeed(randomID []byte) uint64 { return binary.BigEndian.Uint64(randomID[1:]) }

// deriveRetryAfter takes its jitter from the random transaction ID, so all copies get the same answer.
func deriveRetryAfter(transaction control.TransactionID) time.Duration {
	return minRetryAfter + time.Duration(getPlacementSeed(transaction[:])%uint64(2*minRetryAfter))
}
