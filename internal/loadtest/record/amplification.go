package record

// AmplificationFactor is the documented limit on the bytes to an unvalidated address, per byte from it.
const AmplificationFactor = 3

// UnvalidatedPath is the traffic between an SDK client and a relay before the client echoed a challenge.
type UnvalidatedPath struct {
	// UplinkSize counts the bytes that the link passed, and DownlinkSize those that the relay sent.
	UplinkSize, DownlinkSize int
	// ExcessSize is the most by which DownlinkSize has exceeded AmplificationFactor times UplinkSize.
	ExcessSize int
	// ProofCount counts the requests with address proofs, without their copies.
	ProofCount int
}

// AddDownlink records a datagram of size bytes from the relay.
func (p *UnvalidatedPath) AddDownlink(size int) {
	p.DownlinkSize += size
	p.ExcessSize = max(p.ExcessSize, p.DownlinkSize-AmplificationFactor*p.UplinkSize)
}
