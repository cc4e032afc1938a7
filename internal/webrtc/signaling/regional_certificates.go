package signaling

import (
	"crypto/tls"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/native/control"
	"github.com/liverelay/liverelay/internal/support/expiring"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
)

// RegionalCertificates caches the DTLS certificates of joins with a pass. It is safe for concurrent use, and its zero
// value is empty.
type RegionalCertificates struct {
	bySeed expiring.Table[*tls.Certificate]
}

// FindCertificate returns the certificate for a pass that keyring has sealed or opened.
func (r *RegionalCertificates) FindCertificate(
	keyring *auth.Keyring, sealed []byte, secret control.Key,
) (*tls.Certificate, error) {
	seed, err := pass.DeriveCertificateSeed(keyring, sealed, secret)
	if err != nil {
		return nil, err
	}
	if certificate := r.bySeed.Lookup(string(seed[:])); certificate != nil {
		return certificate, nil
	}
	certificate, err := peer.DeriveCertificate(seed)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	r.bySeed.Add(now, string(seed[:]), certificate, now.Add(pass.CertificatePeriod))
	return certificate, nil
}
