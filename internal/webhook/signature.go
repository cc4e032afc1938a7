package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"regexp"
	"strings"

	"github.com/liverelay/liverelay/internal/support/fileio"
)

// minSecretSize is that of the Standard Webhooks specification.
const minSecretSize = 24

const secretPrefix = "whsec_"

// fullLine matches a line that openssl or base64 has filled, with 64 or 76 characters. Its secret may continue.
var fullLine = regexp.MustCompile(`^(whsec_)?([A-Za-z0-9+/]{64}|[A-Za-z0-9+/]{76})$`)

// splitSecrets returns the base64 text of each secret, and joins the lines of a wrapped one.
func splitSecrets(text string) (secrets []string) {
	var previousLine string
	for line := range strings.FieldsSeq(text) {
		if encoded, hasPrefix := strings.CutPrefix(line, secretPrefix); hasPrefix || !fullLine.MatchString(previousLine) {
			secrets = append(secrets, encoded)
		} else {
			secrets[len(secrets)-1] += encoded
		}
		previousLine = line
	}
	return secrets
}

// Secrets are HMAC keys. Each signs every request, so that the backend can change its key without a gap.
type Secrets [][]byte

// LoadSecrets reads a file with one secret a line.
func LoadSecrets(path string) (secrets Secrets, err error) {
	text, err := fileio.ReadText(path)
	if err != nil {
		return nil, err
	}
	for index, encoded := range splitSecrets(string(text)) {
		secret, err := base64.StdEncoding.DecodeString(encoded)
		if err != nil || len(secret) < minSecretSize {
			return nil, fmt.Errorf("secret %d of %s is invalid, expected whsec_ and at least %d bytes in base64",
				index+1, path, minSecretSize)
		}
		secrets = append(secrets, secret)
	}
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%s is empty, expected one secret a line", path)
	}
	return secrets, nil
}

// signMessage returns the webhook-signature header of Standard Webhooks.
func (s Secrets) signMessage(id, timestamp string, body []byte) string {
	var signatures []string
	for _, secret := range s {
		mac := hmac.New(sha256.New, secret)
		mac.Write(fmt.Appendf(nil, "%s.%s.%s", id, timestamp, body))
		signatures = append(signatures, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	}
	return strings.Join(signatures, " ")
}
