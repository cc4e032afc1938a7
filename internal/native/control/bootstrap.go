package control

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net"
)

// Bootstrap is the public document from which an SDK starts.
type Bootstrap struct {
	Version int `json:"version"`
	// RootKeys are ECDSA P-256 public keys in PKIX DER. A relay's certificate is signed by one of them.
	RootKeys [][]byte `json:"root_keys"`
	Regions  []Region `json:"regions"`
}

// Region lists a region's entry addresses as host:port, where host is a DNS name or an IP address.
type Region struct {
	Name    string   `json:"name"`
	Entries []string `json:"entries"`
}

// ParseBootstrap parses and validates a bootstrap document.
func ParseBootstrap(document []byte) (*Bootstrap, error) {
	var bootstrap Bootstrap
	if err := json.Unmarshal(bytes.TrimPrefix(document, []byte("\uFEFF")), &bootstrap); err != nil {
		return nil, fmt.Errorf("bootstrap document: %w", err)
	}
	if bootstrap.Version != Version {
		return nil, fmt.Errorf("bootstrap document has version %d, expected %d", bootstrap.Version, Version)
	}
	if len(bootstrap.RootKeys) == 0 || len(bootstrap.Regions) == 0 {
		return nil, errors.New("bootstrap document needs at least one item in root_keys and in regions")
	}
	for _, region := range bootstrap.Regions {
		if len(region.Entries) == 0 {
			return nil, fmt.Errorf("bootstrap document: region %q has no entries", region.Name)
		}
		for _, entry := range region.Entries {
			if _, _, err := net.SplitHostPort(entry); err != nil {
				return nil, fmt.Errorf("bootstrap document: region %q: %w", region.Name, err)
			}
		}
	}
	return &bootstrap, nil
}
