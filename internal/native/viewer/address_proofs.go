package viewer

import (
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/transport/udpio"
)

// proofSource is as much as a viewer knows of the public address that a proof names.
type proofSource struct {
	link   uint32
	isIPv4 bool
}

// addressProofs keeps the latest proof of each of the last sources. Requests carry them all: a phone that returns
// from Wi-Fi to its cellular network gets a new link, and cannot tell whether it has its earlier address.
type addressProofs struct {
	// list and sources are parallel, the latest first. Requests share list, so it is never modified.
	list    []control.AddressProof
	sources []proofSource
}

// record keeps proof, which a relay has granted on path.
func (p *addressProofs) record(proof control.AddressProof, path udpio.Path) {
	if proof == (control.AddressProof{}) {
		return
	}
	source := proofSource{link: path.Link, isIPv4: path.Remote.Addr().Is4()}
	updated := addressProofs{list: []control.AddressProof{proof}, sources: []proofSource{source}}
	for index, earlier := range p.sources {
		if earlier != source && len(updated.list) < control.MaxAddressProofs {
			updated.list = append(updated.list, p.list[index])
			updated.sources = append(updated.sources, earlier)
		}
	}
	*p = updated
}
