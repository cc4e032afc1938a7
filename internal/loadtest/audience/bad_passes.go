package audience

import (
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/loadtest/forge"
	"github.com/liverelay/liverelay/internal/loadtest/record"
	sdk "github.com/liverelay/liverelay/internal/native/viewer"
)

// RevokedSubject must be revoked before a scenario with bad_pass begins.
const RevokedSubject = "revoked"

// sendJoin sends datagram from a new address to a random relay.
func (p *sdkPlayer) sendJoin(now time.Time, current *badCase, datagram []byte) {
	state, _ := p.engine.ExportSession()
	p.beginCase(now, current, p.record.ID, sdk.Ticket{Session: state.Session, Epoch: state.Epoch})
	current.result.Requests = make([]record.BadRequest, 1)
	relay := p.pickRelays(1, 1, current.random)[0]
	p.sendBadRequest(now, current, &current.result.Requests[0], record.AttemptJoin, relay.Address, datagram)
}

// sendBadPass presents a pass with each flaw in turn.
func (p *sdkPlayer) sendBadPass(now time.Time, current *badCase) {
	content := pass.Pass{Show: p.ShowNames[p.show-1], IssueTime: now, Expiry: now.Add(time.Minute)}
	content.Identity, _ = auth.ParseIdentity(p.token) // A relay has admitted this token.
	flaw := forge.PassFlaws[current.number%len(forge.PassFlaws)]
	if flaw == forge.PassRevoked {
		content.Identity = auth.Identity{SubjectHash: auth.HashClaim(RevokedSubject)}
	}
	p.sendJoin(now, current, forge.BuildPassJoin(p.Keyrings[0], content, flaw, current.random).Datagram)
	current.result.PassFlaw = string(flaw)
}

// replayPass repeats the player's first request, or returns false if that had no pass.
func (p *sdkPlayer) replayPass(now time.Time, current *badCase) bool {
	first := p.attempts[0].exchange
	if p.pass == nil || first == nil {
		return false
	}
	p.sendJoin(now, current, first.request.Data)
	return true
}
