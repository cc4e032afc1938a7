package auth

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

const (
	keyFileVersion = 1
	kindRoot       = "liverelay-root-keys"
	kindRegion     = "liverelay-region-keys"
)

var regionNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,31}$`)

// ValidateRegionName checks a name that appears in file names and certificates.
func ValidateRegionName(name string) error {
	if !regionNamePattern.MatchString(name) {
		return fmt.Errorf("region name %q must be 1 to 32 lower-case letters, digits or hyphens, and must not start with a hyphen", name)
	}
	return nil
}

type keyFileHeader struct {
	Kind    string `json:"kind"`
	Version int    `json:"version"`
}

// RootKeys is the content of root.key. It issues region keys, and no node needs it.
type RootKeys struct {
	keyFileHeader
	Root       rotatingKey[keyPair] `json:"root"`
	NodeSecret rotatingKey[[]byte]  `json:"node_secret"`
	// RegionRevisions has the revision of each region's file when this file was written. A region that was added
	// later has a file of its own until the next write. All regions are absent if the writer did not know this member.
	RegionRevisions map[string]int `json:"region_revisions,omitempty"`
}

// RegionKeys is the content of the key file that all nodes of one region share.
type RegionKeys struct {
	keyFileHeader
	Region           string              `json:"region"`
	Revision         int                 `json:"revision"` // Incremented by each rotation phase.
	RootCertificates [][]byte            `json:"root_certificates"`
	Leaf             keyPair             `json:"leaf"`
	NodeSecret       rotatingKey[[]byte] `json:"node_secret"`   // Shared by all regions.
	RegionSecret     rotatingKey[[]byte] `json:"region_secret"` // Derives the ticket and gossip keys.
}

// GenerateRootKeys returns the keys of a new deployment.
func GenerateRootKeys() (*RootKeys, error) {
	keys := &RootKeys{keyFileHeader: keyFileHeader{kindRoot, keyFileVersion}}
	var rootErr, secretErr error
	keys.Root.Current, rootErr = generateRoot()
	keys.NodeSecret.Current, secretErr = generateSecret()
	return keys, errors.Join(rootErr, secretErr)
}

// IssueRegionKeys returns the keys of a new region.
func (r *RootKeys) IssueRegionKeys(region string) (*RegionKeys, error) {
	if err := ValidateRegionName(region); err != nil {
		return nil, err
	}
	keys := &RegionKeys{keyFileHeader: keyFileHeader{kindRegion, keyFileVersion}, Region: region}
	var secretErr, leafErr error
	keys.RegionSecret.Current, secretErr = generateSecret()
	keys.Leaf, leafErr = issueRegionCertificate(r.Root.Current, region)
	r.updateRegionKeys(keys)
	return keys, errors.Join(secretErr, leafErr)
}

// updateRegionKeys starts a new revision of keys with the deployment-wide keys of r.
func (r *RootKeys) updateRegionKeys(keys *RegionKeys) {
	keys.Revision++
	keys.NodeSecret = r.NodeSecret
	keys.RootCertificates = r.listCertificates()
}

func (r *RootKeys) listCertificates() (certificates [][]byte) {
	for _, root := range r.Root.listAccepted() {
		certificates = append(certificates, root.Certificate)
	}
	return certificates
}

func readKeyFile[T any](path, kind string) (*T, error) {
	text, err := fileio.ReadText(path)
	if err != nil {
		return nil, err
	}
	var header keyFileHeader
	if err := json.Unmarshal(text, &header); err != nil {
		return nil, fmt.Errorf("%s is not a JSON key file of kind %q: %w", path, kind, err)
	}
	if header != (keyFileHeader{kind, keyFileVersion}) {
		return nil, fmt.Errorf("%s has kind %q and version %d, expected kind %q and version %d",
			path, header.Kind, header.Version, kind, keyFileVersion)
	}
	keys := new(T)
	if err := json.Unmarshal(text, keys); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return keys, nil
}

func writeKeyFile(path string, keys any) error {
	text, err := json.MarshalIndent(keys, "", "  ")
	if err != nil {
		return err
	}
	return fileio.WriteAtomically(path, append(text, '\n'), 0o600)
}
