package doctor

import (
	"syscall"
	"time"

	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
)

const (
	certificateWarningPeriod = 30 * 24 * time.Hour
	// ACME clients renew with a third of the lifetime left: 15 days of a 45-day certificate.
	gatewayCertificateWarningPeriod = 14 * 24 * time.Hour
)

func (l *checklist) addHostChecks() {
	l.addResult("region certificate", checkExpiry(l.keyring.GetCertificate().Leaf.NotAfter))
	if l.role == config.RoleRelay {
		l.addResult("UDP buffers", checkSocketBuffers())
		l.addResult("UDP GSO", checkGSO(l.config.Relay.GSO))
		l.addResult("open file limit", checkFileLimit(l.config.Relay.Capacity))
	}
}

func (l *checklist) addGatewayCertificateCheck(credentials *node.Credentials) {
	expiry, err := credentials.CheckGatewayCertificate(time.Now())
	if err == nil && expiry.IsZero() {
		return
	}
	if err == nil && time.Until(expiry) < gatewayCertificateWarningPeriod {
		err = newWarning("gateway.tls_certificate_file expires on %s", expiry.Format(time.DateOnly))
	}
	l.addResult("HTTPS certificate", err)
}

func checkExpiry(expiry time.Time) error {
	if time.Until(expiry) < certificateWarningPeriod {
		return newWarning("expires on %s: renew it with `liverelay keys rotate`", expiry.Format(time.DateOnly))
	}
	return nil
}

func checkGSO(isEnabled bool) error {
	if !isEnabled {
		return newWarning("relay.gso is false, which increases the CPU time per viewer")
	}
	if err := probeGSO(); err != nil {
		return newWarning("unavailable, which increases the CPU time per viewer; it needs Linux 4.18 or later: %w", err)
	}
	return nil
}

func checkFileLimit(capacity int) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	if limit.Cur < uint64(capacity) {
		return newWarning("%d is below relay.capacity (%d), and each ICE-TCP viewer needs one descriptor", limit.Cur, capacity)
	}
	return nil
}
