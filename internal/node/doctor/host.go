package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"syscall"
	"time"

	"github.com/liverelay/liverelay/internal/node"
	"github.com/liverelay/liverelay/internal/node/config"
)

const (
	certificateWarningPeriod = 30 * 24 * time.Hour
	// ACME clients renew with a third of the lifetime left: 15 days of a 45-day certificate.
	gatewayCertificateWarningPeriod = 14 * 24 * time.Hour
	// certificateReloadTimeout exceeds the interval at which a gateway reads its files.
	certificateReloadTimeout = 1500 * time.Millisecond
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
	l.addCheck("HTTPS certificate", func(ctx context.Context) error {
		return cmp.Or(checkServedChain(ctx, l.config.Gateway.Listen.String(), credentials.HasGatewayChain), err)
	})
}

// checkServedChain returns an error if the gateway at address keeps serving a chain that isConfigured rejects.
func checkServedChain(ctx context.Context, address string, isConfigured func([]*x509.Certificate) bool) error {
	served := fetchServedChain(ctx, address)
	if len(served) > 0 && !isConfigured(served) {
		time.Sleep(certificateReloadTimeout)
		served = fetchServedChain(ctx, address)
	}
	if len(served) == 0 || isConfigured(served) {
		return nil
	}
	return fmt.Errorf("the gateway has not loaded gateway.tls_certificate_file, and serves a certificate that expires at %s; "+
		"its log has the reason", served[0].NotAfter.Format(time.RFC3339))
}

// fetchServedChain returns nil if no gateway answers. The check of rpc.listen reports that.
func fetchServedChain(ctx context.Context, address string) []*x509.Certificate {
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}} // The chain is only compared.
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil
	}
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates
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
