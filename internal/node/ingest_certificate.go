package node

import (
	"crypto/tls"
	"log/slog"
	"sync/atomic"
	"time"
)

// IngestCertificate is the certificate of an RTMPS listener. Each method reads the files again, so a renewal needs no
// restart, and keeps the previous pair if they are unusable. It is safe for concurrent use.
type IngestCertificate struct {
	files      certificateFiles
	logger     *slog.Logger
	chain      atomic.Pointer[certificateChain]
	hasFailure atomic.Bool
}

// LoadIngestCertificate reads the files for the first time.
func LoadIngestCertificate(chainPath, keyPath string, logger *slog.Logger) (*IngestCertificate, error) {
	c := &IngestCertificate{
		files: certificateFiles{chainPath, keyPath, "--tls-certificate-file", "--tls-key-file"}, logger: logger,
	}
	return c, c.files.loadChain(&c.chain)
}

func (c *IngestCertificate) reloadChain() *certificateChain {
	err := c.files.loadChain(&c.chain)
	if hadFailure := c.hasFailure.Swap(err != nil); err != nil && !hadFailure {
		c.logger.Warn("the previous certificate stays in use", "error", err)
	}
	return c.chain.Load()
}

// GetCertificate is for tls.Config.
func (c *IngestCertificate) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &c.reloadChain().Certificate, nil
}

// CheckValidity returns an error if encoders would refuse the certificate.
func (c *IngestCertificate) CheckValidity() error { return c.reloadChain().checkValidity(time.Now()) }

// GetExpiry returns Unix seconds.
func (c *IngestCertificate) GetExpiry() float64 { return float64(c.reloadChain().expiry.Unix()) }
