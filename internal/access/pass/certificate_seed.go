package pass

import (
	"crypto/hmac"
	"fmt"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/native/control"
)

// CertificatePeriod is the interval of issue times whose passes share a regional certificate.
const CertificatePeriod = 24 * time.Hour

// DeriveCertificateSeed returns the seed of the regional certificate that relays present to the browser with this
// pass. It depends only on the key that sealed the pass and on its issue time, so gateways and relays agree on it
// during a key rotation and whatever their clocks say. sealed and secret must come from Seal or Open.
func DeriveCertificateSeed(keyring *auth.Keyring, sealed []byte, secret control.Key) (control.Key, error) {
	for _, key := range keyring.DerivedKeys(auth.PurposePass) {
		if candidate := deriveKey(key, sealed); hmac.Equal(candidate[:], secret[:]) {
			periodStart := parseTime(sealed[1:]).Truncate(CertificatePeriod)
			// The label is shorter than Size, so the seed is not the secret of any pass.
			return deriveKey(key, fmt.Appendf(nil, "certificate %d", periodStart.Unix())), nil
		}
	}
	return control.Key{}, ErrInvalid
}
