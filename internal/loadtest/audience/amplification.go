package audience

import (
	"slices"

	"github.com/liverelay/liverelay/internal/loadtest/record"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// amplificationMeter counts the bytes on each of an SDK client's paths, until the link has passed a check that
// echoes the path's challenge. It does not see a NAT rebinding, after which the relay validates again.
type amplificationMeter struct {
	// unvalidated is short, and is searched for every packet.
	unvalidated []meteredPath
	known       map[udpio.Path]bool
	// hasMatchingPass is set if the latest pass names the address of the client.
	hasMatchingPass bool
}

type meteredPath struct {
	*record.UnvalidatedPath
	path       udpio.Path
	challenges []control.Challenge
	proven     []transactionPrefix
}

func (m *amplificationMeter) find(path udpio.Path) *meteredPath {
	for index := range m.unvalidated {
		if metered := &m.unvalidated[index]; metered.path == path {
			return metered
		}
	}
	return nil
}

// recordRequest takes a request that the link has passed, before recordUplink.
func (m *amplificationMeter) recordRequest(log *record.Observation, path udpio.Path, request *control.Request) {
	if !m.known[path] {
		if m.known == nil {
			m.known = map[udpio.Path]bool{}
		}
		m.known[path] = true
		added := &record.UnvalidatedPath{}
		m.unvalidated = append(m.unvalidated, meteredPath{UnvalidatedPath: added, path: path})
		log.UnvalidatedPaths = append(log.UnvalidatedPaths, added)
	}
	metered := m.find(path)
	prefix := transactionPrefix(request.Transaction[:])
	switch {
	case metered == nil:
	case request.Kind == control.KindCheck && slices.Contains(metered.challenges, request.Challenge):
		m.unvalidated = slices.DeleteFunc(m.unvalidated, func(other meteredPath) bool { return other.path == path })
	case m.hasProof(request) && !slices.Contains(metered.proven, prefix):
		metered.proven = append(metered.proven, prefix)
		metered.ProofCount++
	}
}

func (m *amplificationMeter) hasProof(request *control.Request) bool {
	return len(request.AddressProofs) > 0 || request.Pass != nil && m.hasMatchingPass
}

func (m *amplificationMeter) recordChallenge(path udpio.Path, challenge control.Challenge) {
	if metered := m.find(path); metered != nil && !slices.Contains(metered.challenges, challenge) {
		metered.challenges = append(metered.challenges, challenge)
	}
}

func (m *amplificationMeter) recordUplink(path udpio.Path, size int) {
	if metered := m.find(path); metered != nil {
		metered.UplinkSize += size
	}
}

func (m *amplificationMeter) recordDownlink(path udpio.Path, size int) {
	if metered := m.find(path); metered != nil {
		metered.AddDownlink(size)
	}
}
