package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/addressproof"
	"github.com/liverelay/liverelay/internal/ids"
	"github.com/liverelay/liverelay/internal/loadtest/link"
	"github.com/liverelay/liverelay/internal/loadtest/scenario"
	"github.com/liverelay/liverelay/internal/native/control"
)

// pathRecord is the traffic between a relay and one source.
type pathRecord struct {
	receivedBytes, sentBytes int
	challenges               []control.Challenge
	isValidated              bool
	// provenRequests are the joins, restarts and resumes that had a proof for the source's IP address.
	provenRequests map[provenRequest]bool
	// creditProcess is the process that first exceeded the factor of 3, at creditTime.
	creditProcess *Relay
	creditTime    time.Time
}

type provenRequest struct {
	connection control.ConnectionID
	counter    uint32
	epoch      ids.Epoch
	join       control.TransactionID
}

func (a *audit) recordProofs(r viewerRoute, request *control.Request) {
	path, wallTime := a.paths[r], a.GetTime().Add(r.relay.clockOffset)
	hasProof := slices.ContainsFunc(request.AddressProofs, func(proof control.AddressProof) bool {
		result := addressproof.Verify(a.deployment.Keyring, proof, r.source.Remote.Addr(), wallTime)
		return result == addressproof.ResultMatch
	})
	key := provenRequest{connection: request.Connection, counter: request.Counter, epoch: request.Epoch}
	if request.Kind == control.KindJoin {
		content, isValid := a.findPass(r.relay, request)
		isMatch := content.VerifyAddress(r.source.Remote.Addr(), wallTime) == addressproof.ResultMatch
		hasProof = isValid && (hasProof || isMatch)
		key.join = request.Transaction
	}
	if hasProof && !path.isValidated {
		path.provenRequests[key] = true
	}
}

// checkAmplification allows an unvalidated path 3 times what it sent, and one credit for each proven request.
func (a *audit) checkAmplification(r viewerRoute, size int) {
	path := a.paths[r]
	path.sentBytes += size
	excess := path.sentBytes - 3*path.receivedBytes
	if path.isValidated || excess <= 0 {
		return
	}
	if creditSize := max(a.keyframeSize*4/3, 64_000); excess > len(path.provenRequests)*creditSize {
		a.reportViolation(errAmplification, "relay %d sent %d bytes for %d and %d proofs to %v",
			r.relay.index, path.sentBytes, path.receivedBytes, len(path.provenRequests), r.source)
	}
	if path.creditProcess == nil {
		a.counts["credits"]++
		path.creditProcess = r.relay.process
		path.creditTime = a.GetTime()
	}
}

// checkUnvalidatedCredits allows each IP address, per relay process and minute, 2 credits that are never validated,
// and one more for each of its validated paths.
func (a *audit) checkUnvalidatedCredits() {
	for first, credit := range a.paths {
		if credit.isValidated || credit.creditProcess == nil {
			continue
		}
		count, limit := 0, 2
		for other, path := range a.paths {
			delay := path.creditTime.Sub(credit.creditTime)
			switch {
			case other.relay != first.relay || other.source.Remote.Addr() != first.source.Remote.Addr():
			case path.isValidated:
				limit++
			case path.creditProcess == credit.creditProcess && delay >= 0 && delay < time.Minute:
				count++
			}
		}
		a.counts["unvalidated credits"]++
		if count > limit {
			a.reportViolation(errUnvalidatedCredits, "relay %d left %d with %v, expected at most %d",
				first.relay.index, count, first.source.Remote.Addr(), limit)
		}
	}
}

// A viewer that hears nothing and restarts from ever new ports looks like one who spoofs its neighbours behind a NAT.
func TestSpoofedPortsGetFewCredits(t *testing.T) {
	s := newSimulationFixture(t).startSimulation(scenario.NewRandom(1, 0), simulationOptions{
		capacity: 100, sessionLifetime: time.Hour, ticketLifetime: 10 * time.Minute,
		frameInterval: time.Second / 30, gopFrameCount: 60, keyframeSize: 60_000, deltaFrameSize: 7450,
	})
	s.addViewer(link.Parameters{RTT: 50 * time.Millisecond})
	s.AdvanceTime(3 * time.Second)
	v := s.viewers[0]
	for range 12 {
		v.port++
		v.extendFault(&v.outageEnds[link.Downlink], time.Second)
		s.AdvanceTime(time.Second)
	}
	s.awaitPlayback()
	s.finishRun()
	if err := s.getError(); err != nil || s.audit.counts["unvalidated credits"] == 0 {
		t.Fatalf("err = %v, expected none and some unvalidated credits in %v", err, s.audit.counts)
	}
}
