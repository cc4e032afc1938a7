package auth

import "errors"

const secretFingerprintLabel = "liverelay secret fingerprint v1"

// SecretFingerprints identifies the secrets that a node accepts, and reveals none. The current one is first.
type SecretFingerprints struct {
	Region        string   `json:"region"`
	NodeSecrets   [][]byte `json:"node_secrets"`
	RegionSecrets [][]byte `json:"region_secrets"`
}

// ComputeSecretFingerprints returns the fingerprints of the loaded key file.
func (k *Keyring) ComputeSecretFingerprints() SecretFingerprints {
	keys := &k.snapshot.Load().source
	hashSecrets := func(key *rotatingKey[[]byte]) (fingerprints [][]byte) {
		for _, secret := range key.listAccepted() {
			fingerprints = append(fingerprints, computeHMAC([]byte(secretFingerprintLabel), secret))
		}
		return fingerprints
	}
	return SecretFingerprints{keys.Region, hashSecrets(&keys.NodeSecret), hashSecrets(&keys.RegionSecret)}
}

// CompareSecrets returns an error unless a node with peer's secrets and one with these keys accept each other.
func (k *Keyring) CompareSecrets(peer SecretFingerprints) error {
	switch own := k.ComputeSecretFingerprints(); {
	case !areInteroperable(own.NodeSecrets, peer.NodeSecrets):
		return errors.New("its node secret differs from that in node.key_file, so their relays exchange no video")
	case own.Region == peer.Region && !areInteroperable(own.RegionSecrets, peer.RegionSecrets):
		return errors.New("its region secret differs from that in node.key_file, so gossip and tickets fail between them")
	default:
		return nil
	}
}
