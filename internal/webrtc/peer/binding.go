package peer

import (
	"bytes"
	"cmp"
	"time"

	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/stun"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// maxPendingResponses limits the Binding responses that wait for the next Poll.
const maxPendingResponses = 32

var (
	// checkPriority is the priority of a peer-reflexive candidate of component 1 (RFC 8445 5.1.2.1).
	checkPriority = stun.AppendAttribute(nil, stun.AttributePriority, []byte{110, 0xff, 0xff, 0xff})
	// Signaling fixes the roles, so the tie-breakers are the values that keep them (RFC 8445 7.3.1.1).
	controllingRole = stun.AppendAttribute(nil, stun.AttributeControlling, bytes.Repeat([]byte{0xff}, 8))
	controlledRole  = stun.AppendAttribute(nil, stun.AttributeControlled, []byte{7: 1})
)

// handleSTUN returns false if datagram is malformed or fails authentication.
func (a *agent) handleSTUN(now time.Time, path udpio.Path, datagram []byte) bool {
	if check := ParseCheck(datagram); check != nil {
		return a.handleCheck(now, path, check)
	}
	message, _ := stun.Parse(datagram)
	if message.Type == stun.TypeSuccessResponse {
		return a.handleResponse(now, path, &message)
	}
	return message.Type == stun.TypeIndication // A keepalive (RFC 8445 11).
}

func (a *agent) handleCheck(now time.Time, path udpio.Path, check *Check) bool {
	request, local := &check.message, a.current.local
	if a.previous != nil && check.LocalUfrag == a.previous.local.Ufrag {
		local = a.previous.local
	}
	if check.LocalUfrag != local.Ufrag || len(a.responses) == maxPendingResponses || !check.VerifyIntegrity(local.Password) {
		return false
	}
	if a.pinsPath && len(a.pairs) > 0 && a.pairs[0].path != path {
		return true // Without a response, the remote never selects this path.
	}
	pair := a.ensurePair(now, path)
	if now.Sub(pair.lastInputTime) >= ConsentTimeout && !a.isControlling {
		pair.budget = transport.AmplificationBudget{} // The address may have a new owner.
		if a.mediaPair == pair {
			a.mediaPair = nil
		}
	}
	if !a.pinsPath {
		pair.lastInputTime = now
	}
	pair.budget.RecordReceived(request.Size)
	response := stun.AppendMappedAddress(stun.Begin(nil, stun.TypeSuccessResponse, request.TransactionID), path.Remote)
	a.responses = append(a.responses, pendingResponse{pair, stun.Sign(response, local.Password)})
	if a.isControlling {
		return true
	}
	if !pair.budget.IsValidated() && !a.pinsPath {
		pair.nextCheckTime, pair.checkInterval = now, 2*firstCheckInterval
	}
	if request.HasUseCandidate {
		a.nominatedPair = pair
		if local == a.current.local {
			a.previous = nil
		}
	}
	a.selectPairs(pair)
	return true
}

func (a *agent) handleResponse(now time.Time, path udpio.Path, response *stun.Message) bool {
	pair := a.findPair(path)
	if pair == nil || !response.VerifyIntegrity(a.current.remote.Password) {
		return false
	}
	if response.TransactionID != pair.transactionID {
		return true // The answer to a retransmission.
	}
	pair.firstRTT = cmp.Or(pair.firstRTT, now.Sub(pair.firstCheckTime))
	a.validatePair(pair)
	pair.lastInputTime = now
	pair.transactionID, pair.nextCheckTime = stun.NewTransactionID(), time.Time{}
	if a.isControlling {
		a.continueNomination(now, pair)
	}
	a.selectPairs(pair)
	return true
}

// continueNomination nominates the first pair that answers, and then keeps its consent fresh.
func (a *agent) continueNomination(now time.Time, pair *candidatePair) {
	if a.nominatedPair == nil {
		a.nominatedPair, a.previous = pair, nil
		for _, other := range a.pairs {
			other.nextCheckTime = time.Time{}
		}
	}
	switch {
	case pair != a.nominatedPair:
	case !pair.isNominating:
		pair.scheduleCheck(now, true)
	case !a.isHandshakeComplete:
		// Each check triggers a full agent's own check, which may have been lost.
		pair.scheduleCheck(now.Add(2*firstCheckInterval), true)
	default:
		pair.scheduleCheck(now.Add(consentInterval), true)
		pair.checkInterval = maxCheckInterval
	}
}

func (a *agent) buildCheck(pair *candidatePair) []byte {
	role := controlledRole
	if a.isControlling {
		role = controllingRole
	}
	check := stun.Begin(nil, stun.TypeRequest, pair.transactionID)
	check = stun.AppendAttribute(check, stun.AttributeUsername, []byte(a.current.remote.Ufrag+":"+a.current.local.Ufrag))
	check = append(append(check, role...), checkPriority...)
	if pair.isNominating {
		check = stun.AppendAttribute(check, stun.AttributeUseCandidate, nil)
	}
	return stun.Sign(check, a.current.remote.Password)
}
