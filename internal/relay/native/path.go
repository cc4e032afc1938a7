package native

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/media"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// pathSettleTime is how long feedback may still arrive from the previous address.
const pathSettleTime = time.Second

type pathState uint8

const (
	// pathUnproven gets only the budget that its datagrams earn.
	pathUnproven pathState = iota
	// pathProven has a matching address proof. The ledger is asked for a credit at each request that media follows.
	pathProven
	// pathCredited has a credit in its budget. See journal/address-proofs.md.
	pathCredited
	// pathValidated has echoed its challenge, and has no limit.
	pathValidated
)

// path is where a connection sends, and how much it may send there.
type path struct {
	state   pathState
	address udpio.Path
	budget  transport.AmplificationBudget
	// credit is nil unless the state is pathCredited.
	credit     *addressproof.Credit
	changeTime time.Time
	// connectionID is the scope of the challenges. It is 0 until the server flight exists.
	connectionID control.ConnectionID
	handler      *Handler
}

// computeChallenge returns a value that only a receiver at address learns. scope is a connection ID or a
// time interval.
func (h *Handler) computeChallenge(address udpio.Path, scope uint64) control.Challenge {
	ipAddress := address.Remote.Addr().As16()
	input := append(h.challengeBuffer[:0], ipAddress[:]...)
	input = binary.BigEndian.AppendUint16(input, address.Remote.Port())
	input = binary.BigEndian.AppendUint32(input, address.Link)
	input = binary.BigEndian.AppendUint64(input, scope)
	h.challengeMAC.Reset()
	h.challengeMAC.Write(input)
	return control.Challenge(h.challengeMAC.Sum(h.challengeBuffer[:0]))
}

func (p *path) challenge() control.Challenge {
	return p.handler.computeChallenge(p.address, uint64(p.connectionID))
}

// recordRequest moves the path to the request's source, and adds the request to the budget.
func (p *path) recordRequest(now time.Time, request inboundRequest) (hasMoved bool) {
	hasMoved = p.address != request.path
	if hasMoved {
		p.state = pathUnproven
		p.address, p.changeTime = request.path, now
		p.budget, p.credit = transport.AmplificationBudget{}, nil
		// A join's proofs matter only with a pass, so checkPass verifies them.
		if request.Kind != control.KindJoin {
			p.verifyProofs(request, addressproof.ResultAbsent)
		}
	}
	p.budget.RecordReceived(request.size)
	return hasMoved
}

// verifyProofs makes a new path proven, if a proof in request names its source. result is that of the request's pass.
func (p *path) verifyProofs(request inboundRequest, result addressproof.Result) {
	server := p.handler.server
	for _, proof := range request.AddressProofs {
		if result != addressproof.ResultMatch {
			result = addressproof.Verify(server.options.Keyring, proof, p.ipAddress(), server.group.GetWallTime())
		}
	}
	if result == addressproof.ResultMatch {
		p.state = pathProven
	}
	server.credits.proofResults[result].Inc()
}

// requestCredit adds a credit for stream to the budget of a proven path, unless the ledger is at a limit.
func (p *path) requestCredit(now time.Time, stream *media.Stream) {
	if p.state != pathProven {
		return
	}
	credits := p.handler.server.credits
	if p.credit = credits.ledger.GrantCredit(now, p.ipAddress()); p.credit != nil {
		p.state = pathCredited
		p.budget.Grant(computeCreditSize(stream))
		credits.grants.Inc()
	}
}

// checkSource returns nil if a check comes from the validated address, or there is none and it echoes the challenge of
// its own source.
func (p *path) checkSource(request inboundRequest) *control.Response {
	if p.state == pathValidated {
		if request.path != p.address {
			return &control.Response{Status: control.StatusPathChanged}
		}
		return nil
	}
	challenge := p.handler.computeChallenge(request.path, uint64(p.connectionID))
	if request.Challenge != challenge {
		return &control.Response{Status: control.StatusChallenge, Challenge: challenge}
	}
	return nil
}

// validate moves the path to source, which has echoed its challenge, and settles the credit of that address.
func (p *path) validate(now time.Time, source udpio.Path) (hasMoved bool) {
	if p.state == pathValidated {
		return false
	}
	hasMoved = source != p.address
	if hasMoved {
		p.credit = nil // Behind a shared IP address, the credit may have gone to someone else's port.
	}
	p.handler.server.credits.ledger.RecordValidation(now, source.Remote.Addr(), p.credit)
	p.state, p.address, p.credit = pathValidated, source, nil
	p.budget.Validate()
	return hasMoved
}

// issueProof returns a proof for the validated address.
func (p *path) issueProof() addressproof.Proof {
	server := p.handler.server
	return addressproof.Issue(server.options.Keyring, p.ipAddress(), server.group.GetWallTime())
}

func (p *path) ipAddress() netip.Addr { return p.address.Remote.Addr() }

// sendResponse drops a response that exceeds the budget. The viewer's retransmission adds to the budget.
func (p *path) sendResponse(key *control.Key, response *control.Response) {
	p.budget.Spend(p.handler.sendLimitedResponse(p.address, key, response, p.budget.RemainingSize()))
}
