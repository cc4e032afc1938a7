package node

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
)

// defaultRootDirectories are those that crypto/x509 reads on Linux. The distributions' bundles are in them too.
const defaultRootDirectories = "/etc/ssl/certs:/etc/pki/tls/certs"

// readHostRoots returns those of the host's present root certificates that may have issued one of certificates.
// crypto/x509 reads the roots only once per process, so its own pool lacks any that was added since.
func readHostRoots(certificates []*x509.Certificate) *x509.CertPool {
	paths := []string{os.Getenv("SSL_CERT_FILE")}
	for _, directory := range filepath.SplitList(cmp.Or(os.Getenv("SSL_CERT_DIR"), defaultRootDirectories)) {
		entries, _ := os.ReadDir(directory) // An unreadable directory or file has no roots.
		for _, entry := range entries {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	roots := x509.NewCertPool()
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
			if slices.ContainsFunc(certificates, func(c *x509.Certificate) bool { return bytes.Contains(block.Bytes, c.RawIssuer) }) {
				roots.AppendCertsFromPEM(pem.EncodeToMemory(block))
			}
		}
	}
	return roots
}
