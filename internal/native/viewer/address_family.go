package viewer

import (
	"net/netip"
	"slices"
	"time"

	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// familySet is a set of address families.
type familySet uint8

const (
	familyIPv4 familySet = 1 << iota
	familyIPv6
)

func familyOf(address netip.AddrPort) familySet {
	if address.Addr().Is4() {
		return familyIPv4
	}
	return familyIPv6
}

func (s familySet) contains(address netip.AddrPort) bool { return s&familyOf(address) != 0 }

// interleaveFamilies returns addresses from index start on, in rotation, and alternating between IPv4 and IPv6
// while both remain (RFC 8305, section 4). A family that drops packets silently then costs one attempt.
func interleaveFamilies(addresses []netip.AddrPort, start int) []netip.AddrPort {
	var first, second []netip.AddrPort
	for index := range addresses {
		address := addresses[(start+index)%len(addresses)]
		if index == 0 || familyOf(address) == familyOf(first[0]) {
			first = append(first, address)
		} else {
			second = append(second, address)
		}
	}
	for index, address := range second {
		first = slices.Insert(first, min(2*index+1, len(first)), address)
	}
	return first
}

func (d *directory) recordSendError(address netip.AddrPort) { d.failedFamilies |= familyOf(address) }
func (d *directory) recordAnswer(address netip.AddrPort)    { d.failedFamilies &^= familyOf(address) }
func (d *directory) clearFailedFamilies()                   { d.failedFamilies = 0 }

// demoteFailedFamilies moves the targets of failed families to the end. They stay in the list, because a send
// error can be transient.
func (d *directory) demoteFailedFamilies(targets []target) []target {
	isFailed := func(t target) bool { return d.failedFamilies.contains(t.address) }
	var failed []target
	for _, t := range targets {
		if isFailed(t) {
			failed = append(failed, t)
		}
	}
	return append(slices.DeleteFunc(targets, isFailed), failed...)
}

// HandleSendError reports that the system has refused a UDP datagram for path. The Engine continues with the
// other address family at once, and prefers it until path's family answers.
func (e *Engine) HandleSendError(now time.Time, path udpio.Path) {
	if path.Link != e.network.link || e.directory.failedFamilies.contains(path.Remote) {
		return
	}
	e.directory.recordSendError(path.Remote)
	if e.join != nil {
		e.join.addEntries()
		e.join.rewindTargets(now)
	}
	if e.recovery != nil {
		e.recovery.rewindProbes(now)
	}
}

// pickRestartAddress returns the interrupted connection's address, unless only another of its relay's families works.
func (r *recovery) pickRestartAddress() netip.AddrPort {
	e := r.engine
	for _, address := range slices.Concat([]netip.AddrPort{r.relay.address}, e.current.relayAddresses) {
		if !e.directory.failedFamilies.contains(address) {
			return address
		}
	}
	return r.relay.address
}

// appendOwnRelay appends the addresses of the interrupted connection's relay that its restarts do not go to. A family
// can fail without a send error.
func (r *recovery) appendOwnRelay(targets []target) []target {
	if !r.needsRestart() {
		return targets
	}
	for _, address := range r.engine.current.relayAddresses {
		if familyOf(address) != familyOf(r.pickRestartAddress()) {
			targets = appendTarget(targets, target{address: address, region: r.relay.region})
		}
	}
	return targets
}

// followOwnRelay moves the restarts to the address of answered, if that is their relay's in the other family. It
// reports whether it is.
func (r *recovery) followOwnRelay(now time.Time, answered target) bool {
	if answered.id != r.relay.id || !r.needsRestart() || r.state.relay != relayServing || r.restart == nil ||
		familyOf(answered.address) == familyOf(r.restart.subject.Path.Remote) {
		return false
	}
	r.recordLinkAnswer(now)
	// The answer to a younger restart may still be on its way.
	if now.Sub(r.restart.subject.StartTime) > r.engine.network.rtt()+r.answerMargin() {
		r.relay.address, r.roundTime = answered.address, now
	}
	return true
}
