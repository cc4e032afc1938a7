package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
)

// PassDocument is a gateway's answer to POST /v1/shows/{show}/passes. It is a credential, like the token.
type PassDocument struct {
	Version int    `json:"version"`
	Show    string `json:"show"`
	Region  string `json:"region"`
	// Sealed is opaque to the viewer, and travels in clear text. Secret has the size of a Key.
	Sealed []byte `json:"pass"`
	Secret []byte `json:"secret"`
	// LifetimeSeconds counts from the issue, so that the holder needs no wall clock.
	LifetimeSeconds int `json:"lifetime_s"`
	// IPVersion is 4 or 6: the family of the address that the pass proves.
	IPVersion int `json:"ip_version"`
	// Fingerprint identifies the DTLS certificate that relays present to a browser with this pass, as in SDP.
	Fingerprint string `json:"fingerprint"`
	// Relays are in the order to try them. There are none while the region is full.
	Relays []Relay `json:"relays"`
}

// ListAddresses returns the addresses of the pass's relays. p may be nil.
func (p *PassDocument) ListAddresses() (addresses []netip.AddrPort) {
	if p != nil {
		for _, relay := range p.Relays {
			addresses = append(addresses, relay.Addresses...)
		}
	}
	return addresses
}

// ParsePassDocument parses and validates a pass document.
func ParsePassDocument(document []byte) (*PassDocument, error) {
	var pass PassDocument
	switch err := json.Unmarshal(document, &pass); {
	case err != nil:
		return nil, fmt.Errorf("pass document: %w", err)
	case pass.Version != Version:
		return nil, fmt.Errorf("pass document has version %d, expected %d", pass.Version, Version)
	case len(pass.Sealed) == 0 || len(pass.Sealed) > math.MaxUint8:
		return nil, fmt.Errorf("pass document: pass has %d bytes, expected 1 to %d", len(pass.Sealed), math.MaxUint8)
	case len(pass.Secret) != len(Key{}):
		return nil, fmt.Errorf("pass document: secret has %d bytes, expected %d", len(pass.Secret), len(Key{}))
	case slices.Contains(pass.ListAddresses(), netip.AddrPort{}):
		return nil, errors.New("pass document: a relay has an empty address")
	}
	return &pass, nil
}
