package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
)

// KeyPurpose selects one of the keys that derive from the region's secret.
type KeyPurpose int

// The purposes.
const (
	PurposeGossip KeyPurpose = iota
	PurposeAddressProof
	PurposePass
)

var keyLabels = [...]string{
	PurposeGossip:       "liverelay gossip v1",
	PurposeAddressProof: "liverelay address proof v1",
	PurposePass:         "liverelay pass v1",
}

// Keyring holds a region's keys and follows their rotation. It is safe for concurrent use, and
// readers take no lock. Returned slices are shared and must not be modified.
type Keyring struct {
	snapshot atomic.Pointer[keySnapshot]

	mutex       sync.Mutex // Serializes updates, and guards subscribers.
	subscribers map[*func()]struct{}
}

// keySnapshot is the parsed form of one revision. In each list the current key is first.
type keySnapshot struct {
	source      RegionKeys
	certificate *tls.Certificate
	roots       *x509.CertPool
	rootKeys    [][]byte
	nodeKeys    [][]byte
	derivedKeys [len(keyLabels)][][]byte
	ticketKeys  []ticketKey
	// connectedPeers is the set of DER certificates that have passed verification on an established connection.
	connectedPeers sync.Map
}

// NewKeyring returns a keyring for keys.
func NewKeyring(keys *RegionKeys) (*Keyring, error) {
	keyring := &Keyring{}
	if _, err := keyring.setKeys(keys); err != nil {
		return nil, err
	}
	return keyring, nil
}

// LoadKeyring reads a region's key file.
func LoadKeyring(path string) (*Keyring, error) {
	keyring := &Keyring{}
	if _, err := keyring.Reload(path); err != nil {
		return nil, err
	}
	return keyring, nil
}

// Reload reads the key file again. After an error the previous keys stay in use.
func (k *Keyring) Reload(path string) (changed bool, err error) {
	keys, err := readKeyFile[RegionKeys](path, kindRegion)
	if err != nil {
		return false, err
	}
	if changed, err = k.setKeys(keys); err != nil {
		return false, fmt.Errorf("%s: %w", path, err)
	}
	return changed, nil
}

func (k *Keyring) setKeys(keys *RegionKeys) (changed bool, err error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	current := k.snapshot.Load()
	if current != nil {
		if reflect.DeepEqual(&current.source, keys) {
			return false, nil
		}
		if keys.Region != current.source.Region {
			return false, fmt.Errorf("region is %q, expected %q", keys.Region, current.source.Region)
		}
	}
	snapshot, err := newKeySnapshot(keys)
	if err != nil {
		return false, err
	}
	// A file from an old backup, or one that was generated again, would cut the node off from the others.
	if current != nil && keys.Revision <= current.source.Revision && !keys.isInteroperable(&current.source) {
		return false, fmt.Errorf("revision %d has other keys than revision %d, which is in use, and is not its successor",
			keys.Revision, current.source.Revision)
	}
	k.snapshot.Store(snapshot)
	for notify := range k.subscribers {
		(*notify)()
	}
	return true, nil
}

func (k *RegionKeys) isInteroperable(other *RegionKeys) bool {
	return areInteroperable(k.NodeSecret.listAccepted(), other.NodeSecret.listAccepted()) &&
		areInteroperable(k.RegionSecret.listAccepted(), other.RegionSecret.listAccepted())
}

func newKeySnapshot(keys *RegionKeys) (*keySnapshot, error) {
	if keys.Revision < 1 {
		return nil, fmt.Errorf("revision is %d, expected at least 1", keys.Revision)
	}
	certificate, err := keys.Leaf.parse()
	if err != nil {
		return nil, fmt.Errorf("leaf: %w", err)
	}
	if name := certificate.Leaf.Subject.CommonName; name != keys.Region {
		return nil, fmt.Errorf("region is %q, but the certificate was issued for %q", keys.Region, name)
	}
	snapshot := &keySnapshot{source: *keys, certificate: certificate, roots: x509.NewCertPool(), nodeKeys: keys.NodeSecret.listAccepted()}
	for _, der := range keys.RootCertificates {
		root, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("root_certificates: %w", err)
		}
		snapshot.roots.AddCert(root)
		snapshot.rootKeys = append(snapshot.rootKeys, root.RawSubjectPublicKeyInfo)
	}
	if err := snapshot.verifyCertificate(certificate.Leaf); err != nil {
		return nil, fmt.Errorf("leaf: %w", err)
	}
	regionSecrets := keys.RegionSecret.listAccepted()
	for _, secret := range slices.Concat(regionSecrets, snapshot.nodeKeys) {
		if len(secret) != secretSize {
			return nil, fmt.Errorf("region_secret or node_secret has %d bytes, expected %d", len(secret), secretSize)
		}
	}
	for _, secret := range regionSecrets {
		ticketKey, err := newTicketKey(secret)
		if err != nil {
			return nil, err
		}
		snapshot.ticketKeys = append(snapshot.ticketKeys, ticketKey)
		for purpose, label := range keyLabels {
			snapshot.derivedKeys[purpose] = append(snapshot.derivedKeys[purpose], computeHMAC(secret, []byte(label)))
		}
	}
	return snapshot, nil
}

func (s *keySnapshot) verifyCertificate(leaf *x509.Certificate) error {
	_, err := leaf.Verify(x509.VerifyOptions{Roots: s.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
	return err
}

func computeHMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

// Subscribe calls notify after each key change. notify must not call Subscribe, cancel or Reload.
func (k *Keyring) Subscribe(notify func()) (cancel func()) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.subscribers == nil {
		k.subscribers = map[*func()]struct{}{}
	}
	k.subscribers[&notify] = struct{}{}
	return func() {
		k.mutex.Lock()
		defer k.mutex.Unlock()
		delete(k.subscribers, &notify)
	}
}

// GetRegion returns the name of the region.
func (k *Keyring) GetRegion() string { return k.snapshot.Load().source.Region }

// GetRevision returns the revision of the loaded key file.
func (k *Keyring) GetRevision() int { return k.snapshot.Load().source.Revision }

// GetCertificate returns the region's ECDSA P-256 certificate, which a root key signed directly.
func (k *Keyring) GetCertificate() *tls.Certificate { return k.snapshot.Load().certificate }

// GetRootKeys returns the accepted root public keys in PKIX DER.
func (k *Keyring) GetRootKeys() [][]byte { return k.snapshot.Load().rootKeys }

// GetGossipKeys returns the accepted 32-byte gossip keys. The first is the encryption key.
func (k *Keyring) GetGossipKeys() [][]byte { return k.DerivedKeys(PurposeGossip) }

// DerivedKeys returns the region's accepted 32-byte keys for purpose. The first is the current key.
func (k *Keyring) DerivedKeys(purpose KeyPurpose) [][]byte {
	return k.snapshot.Load().derivedKeys[purpose]
}

// SignNodeMessage returns a tag that any node of the deployment can verify.
func (k *Keyring) SignNodeMessage(message []byte) [16]byte {
	return [16]byte(computeHMAC(k.snapshot.Load().nodeKeys[0], message))
}

// VerifyNodeMessage reports whether a node of the deployment computed tag for message.
func (k *Keyring) VerifyNodeMessage(message []byte, tag [16]byte) bool {
	return slices.ContainsFunc(k.snapshot.Load().nodeKeys, func(key []byte) bool {
		return hmac.Equal(computeHMAC(key, message)[:len(tag)], tag[:])
	})
}

// DeriveNodeKeys returns a 32-byte key for each accepted node secret, which all regions share. The first is the current
// key. Each label gives other keys, and no result of SignNodeMessage reveals any part of them.
func (k *Keyring) DeriveNodeKeys(label string) (keys [][]byte) {
	for _, secret := range k.snapshot.Load().nodeKeys {
		keys = append(keys, computeHMAC([]byte(label), secret)) // HKDF-Extract (RFC 5869) with label as the salt.
	}
	return keys
}

// GetServerTLSConfig returns a mutual TLS configuration that accepts any node of the deployment.
// Each handshake uses the keys that are current at that time.
func (k *Keyring) GetServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		ClientAuth:       tls.RequireAnyClientCert,
		GetCertificate:   func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return k.GetCertificate(), nil },
		VerifyConnection: k.verifyConnection,
	}
}

// GetClientTLSConfig returns the client counterpart of GetServerTLSConfig.
func (k *Keyring) GetClientTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection replaces the built-in check, which needs host names and a fixed root pool.
		InsecureSkipVerify:   true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return k.GetCertificate(), nil },
		VerifyConnection:     k.verifyConnection,
	}
}

func (k *Keyring) verifyConnection(state tls.ConnectionState) error {
	if len(state.PeerCertificates) == 0 {
		return errors.New("peer sent no certificate")
	}
	snapshot, leaf := k.snapshot.Load(), state.PeerCertificates[0]
	if !state.HandshakeComplete {
		return snapshot.verifyCertificate(leaf)
	}
	// CloseWhenUntrusted repeats this call, so a success is cached until the keys change.
	if _, isVerified := snapshot.connectedPeers.Load(string(leaf.Raw)); isVerified {
		return nil
	}
	err := snapshot.verifyCertificate(leaf)
	if err == nil {
		snapshot.connectedPeers.Store(string(leaf.Raw), struct{}{})
	}
	return err
}
