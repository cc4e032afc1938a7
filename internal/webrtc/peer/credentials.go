package peer

import (
	"crypto/rand"
	"fmt"
	"strings"
)

// Credentials are one side's ICE username fragment and password.
type Credentials struct {
	Ufrag    string
	Password string
}

// GenerateCredentials returns a 40-bit ufrag and a 128-bit password (RFC 8445 5.3).
func GenerateCredentials() Credentials {
	return Credentials{Ufrag: rand.Text()[:8], Password: rand.Text()}
}

// Validate checks the lengths of RFC 8839 5.4. It accepts more characters than the RFC, because
// deployed clients use "-", "_" and "=".
func (c Credentials) Validate() error {
	if len(c.Ufrag) < 4 || len(c.Ufrag) > 256 {
		return fmt.Errorf("ice-ufrag has %d characters, expected 4 to 256", len(c.Ufrag))
	}
	if len(c.Password) < 22 || len(c.Password) > 256 {
		return fmt.Errorf("ice-pwd has %d characters, expected 22 to 256", len(c.Password))
	}
	if strings.ContainsFunc(c.Ufrag+c.Password, func(r rune) bool { return r <= ' ' || r > '~' || r == ':' }) {
		return fmt.Errorf("ice-ufrag %.40q or its ice-pwd contains a colon, a space or a non-printable character", c.Ufrag)
	}
	return nil
}
