package peer

import (
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/stun"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

const (
	// maxPairCount limits a connection's paths: interfaces, times address families, times UDP and TCP.
	maxPairCount = 16
	// signalingCredit is the extra budget of a connection's first path, so that a ClientHello can
	// follow the first check. The remote has paid for it with an HTTP request of a larger size.
	signalingCredit = 1000
	// An unanswered check is repeated after firstCheckInterval, doubling up to maxCheckInterval.
	firstCheckInterval = 50 * time.Millisecond
	maxCheckInterval   = 400 * time.Millisecond
	// consentInterval is below RFC 7675's 5 s, which is also pion's disconnection timeout.
	consentInterval = 2500 * time.Millisecond
	// tcpCheckDelay is how long UDP has to succeed before a controlling agent also tries TCP.
	tcpCheckDelay = 500 * time.Millisecond
)

// PathState is what the remote has proved about a path.
type PathState uint8

const (
	// PathAuthenticated has carried a valid check, whose source address may be forged.
	PathAuthenticated PathState = iota
	// PathValidated has been shown to reach the remote.
	PathValidated
	// PathRemoved is no longer in use.
	PathRemoved
)

// candidatePair is a path that the remote has authenticated on, or that signaling has named.
type candidatePair struct {
	path udpio.Path
	// budget is validated once the remote has shown that it receives on the path: it answered a check with a
	// random transaction ID, or finished a handshake that used only this path. It limits only a lite agent.
	budget        transport.AmplificationBudget
	lastInputTime time.Time

	// transactionID names the unanswered check. nextCheckTime is zero if no check is scheduled.
	transactionID stun.TransactionID
	isNominating  bool
	nextCheckTime time.Time
	checkInterval time.Duration
	// firstRTT is the time from firstCheckTime to the first response, or 0. It includes retransmissions.
	// On a pinned path, the first DTLS flight takes the place of the check.
	firstCheckTime time.Time
	firstRTT       time.Duration
}

type credentialPair struct{ local, remote Credentials }

type pendingResponse struct {
	pair    *candidatePair
	message []byte
}

// agent is an ICE-lite agent, or a controlling agent without candidate gathering. Unlike the lite
// agent of RFC 8445, it answers a check from a new address with a check of its own, because the
// holder of the ICE password could otherwise direct media at a forged source address.
type agent struct {
	isControlling bool
	pinsPath      bool
	onPath        func(udpio.Path, PathState)
	current       credentialPair
	// previous stays valid after a restart until the remote nominates with the current credentials,
	// because the response to the restart may never reach the remote.
	previous *credentialPair

	pairs     []*candidatePair
	responses []pendingResponse
	// nominatedPair is the latest nomination. handshakePair carries DTLS, and follows the remote
	// until there is a nomination. mediaPair is the latest handshakePair that was validated.
	nominatedPair, handshakePair, mediaPair *candidatePair
	// firstFlightPair is where the first DTLS datagram went.
	firstFlightPair      *candidatePair
	hasSplitFlights      bool
	isHandshakeComplete  bool
	nextConsentCheckTime time.Time
}

func newAgent(now time.Time, config Config) agent {
	a := agent{
		isControlling: config.Controlling,
		pinsPath:      config.PinsPath,
		onPath:        config.OnPath,
		current:       credentialPair{config.Local, config.Remote},
	}
	if a.isControlling {
		for _, path := range config.RemoteCandidates[:min(len(config.RemoteCandidates), maxPairCount)] {
			a.ensurePair(now, path)
		}
		a.scheduleAllChecks(now)
	}
	return a
}

func (a *agent) restart(now time.Time, local, remote Credentials) {
	if a.previous == nil {
		a.previous = new(a.current)
	}
	a.current = credentialPair{local, remote}
	if a.isControlling {
		a.nominatedPair = nil
		a.scheduleAllChecks(now)
	}
}

// scheduleAllChecks starts a controlling agent's checks. The best pair's first check already
// nominates, which saves a round trip when that pair works.
func (a *agent) scheduleAllChecks(now time.Time) {
	for index, pair := range a.pairs {
		startTime := now
		if pair.path.TCP && !a.pairs[0].path.TCP {
			startTime = now.Add(tcpCheckDelay)
		}
		pair.scheduleCheck(startTime, index == 0)
	}
}

func (c *candidatePair) scheduleCheck(startTime time.Time, isNominating bool) {
	c.transactionID, c.isNominating = stun.NewTransactionID(), isNominating
	c.nextCheckTime, c.checkInterval = startTime, firstCheckInterval
}

func (a *agent) findPair(path udpio.Path) *candidatePair {
	for _, pair := range a.pairs {
		if pair.path == path {
			return pair
		}
	}
	return nil
}

// ensurePair returns the pair of path, and adds it if it is new.
func (a *agent) ensurePair(now time.Time, path udpio.Path) *candidatePair {
	if pair := a.findPair(path); pair != nil {
		return pair
	}
	if len(a.pairs) == maxPairCount {
		a.evictPair()
	}
	pair := &candidatePair{path: path, lastInputTime: now, transactionID: stun.NewTransactionID()}
	if len(a.pairs) == 0 && !a.pinsPath {
		pair.budget.Grant(signalingCredit)
	}
	a.pairs = append(a.pairs, pair)
	a.onPath(path, PathAuthenticated)
	return pair
}

// evictPair forgets the unselected pair that has been silent for longest.
func (a *agent) evictPair() {
	var oldest *candidatePair
	for _, pair := range a.pairs {
		if pair != a.handshakePair && pair != a.mediaPair && (oldest == nil || pair.lastInputTime.Before(oldest.lastInputTime)) {
			oldest = pair
		}
	}
	a.pairs = slices.DeleteFunc(a.pairs, func(pair *candidatePair) bool { return pair == oldest })
	a.onPath(oldest.path, PathRemoved)
}

// selectPairs updates handshakePair and mediaPair after input on pair.
func (a *agent) selectPairs(pair *candidatePair) {
	if a.nominatedPair != nil {
		a.handshakePair = a.nominatedPair
	} else if a.handshakePair == nil || (pair.budget.IsValidated() && !a.handshakePair.budget.IsValidated()) {
		a.handshakePair = pair
	}
	if a.handshakePair.budget.IsValidated() {
		a.mediaPair = a.handshakePair
	}
}

// recordDTLS accounts for a DTLS datagram of size bytes, which is not yet authenticated.
func (a *agent) recordDTLS(now time.Time, pair *candidatePair, size int) {
	pair.budget.RecordReceived(size)
	if a.pinsPath && pair.firstRTT == 0 && a.firstFlightPair != nil {
		pair.firstRTT = now.Sub(pair.firstCheckTime)
	}
	if !a.isHandshakeComplete {
		a.handshakePair = pair
		a.selectPairs(pair)
	}
}

func (a *agent) writeDTLS(now time.Time, output udpio.Output, datagram []byte) {
	if a.pinsPath && a.firstFlightPair == nil {
		a.handshakePair.firstCheckTime = now
	}
	if a.firstFlightPair == nil {
		a.firstFlightPair = a.handshakePair
	}
	a.hasSplitFlights = a.hasSplitFlights || a.firstFlightPair != a.handshakePair
	a.writeDatagram(output, a.handshakePair, datagram)
}

// completeHandshake validates the handshake's path: the remote's Finished covers random bytes that
// were sent nowhere else. Some encoders answer no checks, so this is their only proof.
func (a *agent) completeHandshake() {
	a.isHandshakeComplete = true
	if pair := a.firstFlightPair; slices.Contains(a.pairs, pair) && !a.hasSplitFlights {
		a.validatePair(pair)
		a.selectPairs(pair)
	}
}

func (a *agent) validatePair(pair *candidatePair) {
	if !pair.budget.IsValidated() {
		pair.budget.Validate()
		a.onPath(pair.path, PathValidated)
	}
}

// writeDatagram sends datagram, or returns false if the pair's budget forbids it.
func (a *agent) writeDatagram(output udpio.Output, pair *candidatePair, datagram []byte) bool {
	if !a.isControlling {
		if isWithinBudget := pair.budget.Spend(len(datagram)); !isWithinBudget {
			return false
		}
	}
	udpio.WriteDatagram(output, pair.path, datagram)
	return true
}

func (a *agent) writeResponses(output udpio.Output) {
	for _, response := range a.responses {
		a.writeDatagram(output, response.pair, response.message)
	}
	a.responses = nil
}

// writeChecks sends the checks that are due, and returns the time of the next one.
func (a *agent) writeChecks(now time.Time, output udpio.Output) (next time.Time) {
	for _, pair := range a.pairs {
		if !pair.nextCheckTime.IsZero() && !now.Before(pair.nextCheckTime) {
			pair.nextCheckTime = time.Time{}
			if (a.isControlling || !pair.budget.IsValidated()) && a.writeDatagram(output, pair, a.buildCheck(pair)) {
				pair.firstCheckTime = transport.PickEarlier(pair.firstCheckTime, now)
				pair.nextCheckTime = now.Add(pair.checkInterval)
				pair.checkInterval = min(2*pair.checkInterval, maxCheckInterval)
			}
		}
		next = transport.PickEarlier(next, pair.nextCheckTime)
	}
	return next
}
