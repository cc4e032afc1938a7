package relay

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/loadtest/forge"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/relay/admission"
)

var (
	errUnauthorizedMedia = errors.New("media before the token, without a valid pass")
	errReplayAdmitted    = errors.New("replayed join takes a slot or opens a session")

	// Requests from replayAddress never finish their handshake.
	replayAddress  = netip.MustParseAddr("198.51.100.4")
	revokedSubject = auth.HashClaim("revoked")
)

// passFaults join again with a pass, or present a pass that must achieve nothing.
var passFaults = []simulatedFault{
	{"swipe", (*simulatedViewer).joinAgain},
	{"swipe_into_fault", func(v *simulatedViewer) {
		v.joinAgain()
		fault := pickRandom(v.random, interruptions...)
		v.ScheduleEvent(v.registerFault(v.drawMilliseconds(0, 200)), func() { fault.inject(v) })
	}},
	{"bad_pass", (*simulatedViewer).sendBadPass},
	{"replayed_pass", (*simulatedViewer).replayJoins},
}

func (s *simulation) getAccessStatus(identity auth.Identity, _ string) control.Status {
	if identity.SubjectHash == revokedSubject {
		return control.StatusRevoked
	}
	return control.StatusOK
}

// describePass returns what a gateway with the clock of relay would seal for the viewer.
func (v *simulatedViewer) describePass(relay *simulatedRelay, address netip.Addr) pass.Pass {
	wallTime := v.GetTime().Add(relay.clockOffset)
	return pass.Pass{
		Show: testShow, Identity: must(auth.ParseIdentity(v.tokens[v.index])),
		IssueTime: wallTime, Expiry: wallTime.Add(v.ticketLifetime), Address: address,
	}
}

// issuePass returns a valid pass for address, and tells the audit.
func (v *simulatedViewer) issuePass(address netip.Addr) *control.PassDocument {
	relay := v.pickRelay()
	content := v.describePass(relay, address)
	sealed, secret := content.Seal(v.deployment.Keyring)
	if v.defect == defectCreditsToAnyPassHolder {
		content.Address = netip.Addr{}
	}
	v.audit.passes[string(sealed)] = content
	return &control.PassDocument{
		Sealed: sealed, Secret: secret[:], Relays: []control.Relay{{ID: relay.member.ID, Addresses: relay.member.MediaAddresses}},
	}
}

// drawPass returns nil unless the fixture uses passes. A quarter of them name another address.
func (v *simulatedViewer) drawPass() *control.PassDocument {
	if !v.usesPasses {
		return nil
	}
	address := v.publicAddress(v.lastLink)
	return v.issuePass(pickRandom(v.random, address, address, address, replayAddress))
}

func (v *simulatedViewer) joinAgain() {
	v.registerFault(0)
	v.engine.Leave(v.GetTime(), &v.outbox)
	v.runStep()
	v.startEngine()
}

func (v *simulatedViewer) sendBadPass() {
	relay := v.pickRelay()
	content := v.describePass(relay, replayAddress)
	flaw := pickRandom(v.random, forge.PassFlaws...)
	switch {
	case v.defect == defectIgnoring(flaw):
		flaw = forge.PassIntact
	case flaw == forge.PassRevoked:
		content.Identity.SubjectHash = revokedSubject
	}
	v.audit.counts["bad passes"]++
	datagram := forge.BuildPassJoin(v.deployment.Keyring, content, flaw, v.random).Datagram
	if request := new(control.Request); flaw == forge.PassExpired && request.Parse(datagram) == nil {
		content.Expiry = content.IssueTime.Add(-time.Second)
		v.audit.passes[string(request.Pass)] = content
	}
	v.sendBadInput(relay, replayAddress, datagram)
}

// replayJoins delivers valid joins that an observer has recorded, more than all others can complete meanwhile.
func (v *simulatedViewer) replayJoins() {
	const replayCount = 8
	relay := v.pickRelay()
	process := relay.process
	if process == nil {
		return
	}
	slotCount, sessionCount := process.viewerCount(), process.group.SessionCount()
	document := v.issuePass(replayAddress)
	for range replayCount {
		join := forge.BuildJoin(testShow, document.Sealed, control.Key(document.Secret))
		v.sendBadInput(relay, replayAddress, join.Datagram)
		if v.defect == defectAdmitsReplays {
			process.group.Admission.Slots(admission.RoleViewer).Acquire()
		}
	}
	v.audit.counts["replayed passes"] += replayCount
	v.ScheduleEvent(v.registerFault(time.Millisecond), func() {
		if max(process.viewerCount()-slotCount, process.group.SessionCount()-sessionCount) >= replayCount {
			v.reportViolation(errReplayAdmitted, "relay %d", relay.index)
		}
	})
}

// findPass returns the content of the request's pass, if that was issued and has not expired at relay.
func (a *audit) findPass(relay *simulatedRelay, request *control.Request) (pass.Pass, bool) {
	content := a.passes[string(request.Pass)]
	return content, a.GetTime().Add(relay.clockOffset).Before(content.Expiry)
}

// recordPass judges a join's pass by the relay's clock at its arrival, and again at its approval. The clock can
// step while the datagram waits for a paused relay.
func (a *audit) recordPass(r viewerRoute, record *requestRecord, datagram []byte) {
	var request control.Request
	_ = request.Parse(datagram) // The caller has parsed it.
	record.reviewPass = func() {
		if _, isValid := a.findPass(r.relay, &request); isValid {
			record.hasValidPass = true
			a.recordProofs(r, &request)
		}
	}
	record.reviewPass()
}

// checkEarlyMedia runs at each packet. A join without a valid pass gets its first Grant before any media.
func (a *audit) checkEarlyMedia(relay *simulatedRelay, connection *connectionRecord) {
	if connection.epoch > 0 || !connection.grantTime.IsZero() {
		return
	}
	a.counts["early packets"]++
	if !connection.hasValidPass {
		a.reportViolation(errUnauthorizedMedia, "relay %d", relay.index)
	}
}

const (
	defectAdmitsReplays          defect = "gives a slot to an unfinished join"
	defectCreditsToAnyPassHolder defect = "ignores the address of a pass"
)

func defectIgnoring(flaw forge.PassFlaw) defect { return defect("accepts a pass that is " + flaw) }

func newPassFixture(t *testing.T) *simulationFixture {
	fixture := newSimulationFixture(t)
	fixture.usesPasses = true
	return fixture
}

func TestSimulationWithPasses(t *testing.T) {
	totals := map[string]int{}
	newPassFixture(t).runSeeds(func(counts map[string]int) {
		for _, name := range []string{"early packets", "bad passes", "replayed passes", "unvalidated credits"} {
			totals[name] += counts[name]
		}
	})
	t.Log(totals)
}

func TestSimulationDetectsEachPassDefect(t *testing.T) {
	violations := map[defect][]error{
		defectAdmitsReplays:          {errReplayAdmitted},
		defectCreditsToAnyPassHolder: {errAmplification},
	}
	for _, flaw := range forge.PassFlaws {
		violations[defectIgnoring(flaw)] = []error{errUnauthorizedMedia}
	}
	newPassFixture(t).requireDetection(violations)
}
