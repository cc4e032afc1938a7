package viewer

import (
	"errors"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/crypto/dtls13"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
)

const (
	// hedgeDelay exceeds the round trip of about 95% of links, so few joins cost a second handshake.
	hedgeDelay = 160 * time.Millisecond
	// After fastHedgeCount attempts without an answer, the link is probably down and hedging slows.
	fastHedgeCount = 6
	slowHedgeDelay = 500 * time.Millisecond
	// A join also tries TCP from its attempt number firstTCPAttempt, and other regions from number
	// firstOtherRegionAttempt. Both count from 0.
	firstTCPAttempt         = 2
	firstOtherRegionAttempt = 5
	// otherRegionDelay is how long the preferred region still has after another region first answers. A
	// link that has just returned reaches either one first.
	otherRegionDelay = 400 * time.Millisecond
	joinTimeout      = 3 * time.Second
	// maxImmediateRetries is how many refusals in a row are followed to an alternate without waiting.
	maxImmediateRetries = 2
	// maxUntrustedCount failed certificates stop a viewer that has never been admitted. One is not enough,
	// because a stale entry address may belong to another deployment.
	maxUntrustedCount = 8
)

// joinState is a series of join attempts, which ends when one is admitted.
type joinState struct {
	refusals
	// handshake is shared by the attempts until one gets its server flight.
	handshake *dtls13.Client
	// targets are tried in rotation.
	targets                       []target
	targetIndex, otherRegionIndex int
	attemptTime                   time.Time
	// silentCount counts the attempts since the latest answer, and retryCount the refusals since the
	// latest wait.
	silentCount, retryCount, attemptCount, untrustedCount int
	redirectCount                                         uint8
	// useTCP is set while only TCP has answered. hasUDPAnswer postpones TCP until hedging has slowed: silence
	// then means a busy relay, to which a connection costs far more than a datagram.
	useTCP, hasUDPAnswer bool
	// otherRegionTime is when a server flight from another region becomes acceptable.
	otherRegionTime time.Time
	// pending has its keys and waits for admission.
	pending     *connection
	awaitsToken bool
}

// startJoin begins a join at the relay first, or at the home region's entries if first is nil.
func (e *Engine) startJoin(now time.Time, first *target) {
	e.endJoin(now)
	j := &joinState{attemptTime: now, useTCP: e.useTCP}
	region := 0
	if first != nil {
		region, j.targets = first.region, []target{*first}
		if region == e.region {
			j.targets = appendRelays(j.targets, e.alternates, region, first.address)
		}
	}
	if e.config.SkipPlacement || (first != nil && region == e.region) {
		j.redirectCount = 1
	}
	j.targets = e.appendEntries(j.targets, region)
	e.join, e.activityTime = j, now
}

func (e *Engine) endJoin(now time.Time) {
	if e.join != nil {
		e.abandonPending(now)
		e.removeKind(now, control.KindJoin)
		e.join = nil
	}
}

func (e *Engine) abandonPending(now time.Time) {
	if c := e.join.pending; c != nil {
		e.join.pending = nil
		e.leaveConnection(now, c)
		e.emitEvent(now, EventAbandoned, c.subject)
	}
}

// pollJoin starts the next hedged attempts when the earlier ones have been silent for too long.
func (e *Engine) pollJoin(now time.Time) time.Time {
	j := e.join
	if j.awaitsToken {
		return time.Time{}
	}
	if !isDue(now, j.attemptTime) {
		return j.attemptTime
	}
	for range j.targets {
		j.targetIndex++
		if e.startJoinAttempt(now, j.targets[(j.targetIndex-1)%len(j.targets)], j.useTCP) {
			break
		}
	}
	if j.silentCount >= firstTCPAttempt && e.config.Node == nil && (!j.hasUDPAnswer || j.silentCount > fastHedgeCount) {
		e.startJoinAttempt(now, j.targets[(j.silentCount-firstTCPAttempt)%len(j.targets)], !j.useTCP)
	}
	if j.attemptCount >= firstOtherRegionAttempt {
		if entry, ok := e.pickOtherRegion(j.targets[0].region, j.otherRegionIndex); ok {
			e.startJoinAttempt(now, entry, j.useTCP)
			if j.silentCount > fastHedgeCount {
				e.startJoinAttempt(now, entry, !j.useTCP)
			}
		}
		j.otherRegionIndex++
	}
	j.silentCount++
	j.attemptCount++
	delay := hedgeDelay
	if e.isRTTCurrent {
		delay = e.rtt*3/2 + hedgeDelay/2
	}
	if j.silentCount > fastHedgeCount {
		delay = max(delay, slowHedgeDelay)
	}
	j.attemptTime = now.Add(e.stretchInterval(now, delay))
	return j.attemptTime
}

// startJoinAttempt starts or prolongs the attempt at relay, unless its retry-after is running.
func (e *Engine) startJoinAttempt(now time.Time, relay target, useTCP bool) bool {
	j, path := e.join, e.makePath(relay.address, useTCP)
	if j.isRefused(now, relay.address) {
		return false
	}
	if t := e.findTransaction(func(t *transaction) bool {
		return t.request.Kind == control.KindJoin && t.subject.Path == path && !t.isAnswered
	}); t != nil {
		t.expiry = now.Add(joinTimeout)
		return true
	}
	if j.handshake == nil {
		j.handshake = dtls13.NewClient(nil)
	}
	t := e.startTransaction(now, &transaction{
		request: control.Request{
			Kind: control.KindJoin, DTLS: j.handshake.GetHello(), Show: e.config.Show, ReplyKey: e.replyKey, RedirectCount: j.redirectCount,
		},
		key: e.replyKey, subject: Event{Path: path}, region: relay.region, handshake: j.handshake, copyCount: 2, expiry: now.Add(joinTimeout),
	})
	if node := e.config.Node; node != nil {
		proof := node.SignJoin(t.request.Transaction[:])
		t.request.NodeProof, t.interval = proof[:], minRetransmitInterval
	}
	return true
}

func (e *Engine) handleJoinResponse(now time.Time, t *transaction, response *control.Response) {
	j := e.join
	if t.region != j.targets[0].region {
		if j.otherRegionTime.IsZero() {
			j.otherRegionTime = now.Add(otherRegionDelay)
		}
		if now.Before(j.otherRegionTime) {
			return
		}
	}
	switch response.Status {
	case control.StatusOK:
		e.handleJoinFlight(now, t, response)
	case control.StatusChallenge:
		if t.request.Challenge != response.Challenge && !t.isAnswered {
			e.recordJoinAnswer(now, t)
			t.request.Challenge, t.copyCount, t.sendTime = response.Challenge, 2, now
			j.attemptTime = now.Add(e.getAdmissionTimeout())
			e.emitEvent(now, EventChallenged, t.subject)
		}
	default:
		e.recordJoinAnswer(now, t)
		e.handleJoinRefusal(now, t, response)
	}
}

// recordJoinAnswer notes that the link and the transport of t work.
func (e *Engine) recordJoinAnswer(now time.Time, t *transaction) {
	// Copies share their transaction ID, so the sample is an upper bound. After an outage it is useless.
	const maxSample = time.Second
	if sample := now.Sub(t.subject.StartTime); sample < maxSample && (!e.isRTTCurrent || sample < e.rtt) {
		if t.subject.Path.TCP {
			sample /= 2 // The TCP handshake took one round trip.
		}
		e.recordRTT(sample)
	}
	j := e.join
	j.hasUDPAnswer = j.hasUDPAnswer || !t.subject.Path.TCP
	j.silentCount, j.useTCP = 0, !j.hasUDPAnswer
}

func (e *Engine) getAdmissionTimeout() time.Duration { return 2*e.getRTT() + 2*hedgeDelay }

func (e *Engine) handleJoinFlight(now time.Time, t *transaction, response *control.Response) {
	j := e.join
	c, err := e.openConnection(now, t, response)
	if err != nil {
		e.statistics.DroppedDatagramCount++
		if errors.Is(err, ErrUntrusted) {
			e.removeTransactions(now, func(other *transaction) bool { return other == t })
			if j.untrustedCount++; j.untrustedCount >= maxUntrustedCount && e.statistics.JoinCount == 0 {
				e.stop(err)
			}
		}
		return
	}
	e.recordJoinAnswer(now, t)
	e.abandonPending(now)
	e.removeKind(now, control.KindJoin)
	hello := control.Hello{Token: e.config.Token, RTT: e.rtt, Continuation: e.playout.AppendContinuation(now, nil)}
	c.helloParts, c.tokenHash = hello.EncodeParts(), control.HashToken(hello.Token)
	j.pending, j.handshake, j.attemptTime = c, nil, now.Add(e.getAdmissionTimeout())
	e.startCheck(now, c, true)
	e.emitEvent(now, EventHandshake, c.subject)
}

// handleJoinRefusal handles an error response to a join or to the check that carries its token.
func (e *Engine) handleJoinRefusal(now time.Time, t *transaction, response *control.Response) {
	if !e.recordAnswer(now, t, response) {
		return
	}
	j, address := e.join, t.subject.Path.Remote
	// Only the answer to a check comes from an authenticated relay, so only that can stop a viewer.
	isFinal := response.Status >= control.StatusUnauthorized && t.request.Kind == control.KindCheck
	if isFinal && response.Status == control.StatusTokenExpired && e.config.CanRefreshToken {
		j.attemptTime, j.targetIndex = now, 0
		if j.awaitsToken = t.connection.tokenHash == control.HashToken(e.config.Token); j.awaitsToken {
			e.emitEvent(now, EventTokenExpired, t.subject)
		}
		return
	}
	if isFinal || (e.config.Node != nil && response.Status != control.StatusPathChanged) {
		e.stop(StatusError{response.Status})
		return
	}

	// Full relays with stale gossip name each other, so the alternates are tried by the end of their
	// latest retry-after, and those without one first.
	slices.SortStableFunc(response.Alternates, func(a, b control.Relay) int { return j.getRetryTime(a).Compare(j.getRetryTime(b)) })
	// The refusing relay is known to be alive, so it precedes the untested entries.
	targets := appendTarget(appendRelays(nil, response.Alternates, t.region, address), target{address: address, region: t.region})
	j.targets, j.targetIndex, j.attemptTime = e.appendEntries(targets, t.region), 0, now
	j.redirectCount = min(j.redirectCount, 254) + 1
	j.retryCount++
	mustWait := j.retryCount > maxImmediateRetries || (response.Status == control.StatusRetryAfter && len(response.Alternates) == 0)
	if mustWait || response.Status == control.StatusRetryAfter {
		retryTime := j.recordRefusal(now, address, response)
		if mustWait {
			j.attemptTime, j.retryCount = retryTime, 0
		} else if next := j.targets[0].address; j.isRefused(now, next) {
			j.attemptTime, j.retryCount = transport.PickEarlier(retryTime, j.refusals[next]), 0
		}
	}
}

// finishJoin replaces the session with that of the admitted connection.
func (e *Engine) finishJoin(now time.Time) {
	c := e.join.pending
	e.join.pending, c.helloParts = nil, nil
	e.removeKind(now, control.KindResume)
	e.session, e.earlyPackets = session{tokenHash: c.tokenHash}, nil
	if e.config.Node == nil {
		e.session.refreshTime = now.Add(admissionTicketDelay)
		if e.statistics.FirstFrameTime > 0 {
			e.session.refreshTime = now
		}
	}
	if c.region != e.region {
		e.alternates = nil
	}
	e.statistics.JoinCount++
	e.adoptConnection(now, c)
}
