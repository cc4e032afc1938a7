package compatibility

import (
	"testing"
	"time"

	"github.com/liverelay/liverelay/internal/access/auth"
	"github.com/liverelay/liverelay/internal/access/pass"
	"github.com/liverelay/liverelay/internal/webrtc/peer"
	"github.com/liverelay/liverelay/internal/webrtc/signaling"
)

// A gateway and a relay of different versions must derive the same certificate.
func TestReleasedKeyFileYieldsTheRegionalCertificate(t *testing.T) {
	keyring := must(auth.LoadKeyring(releaseDirectory + "keys/region-eu.key"))
	sealed, secret := (&pass.Pass{IssueTime: time.Unix(1_800_000_000, 0)}).Seal(keyring)
	certificate := must(new(signaling.RegionalCertificates).FindCertificate(keyring, sealed, secret))
	requireEqual(t, peer.GetFingerprint(certificate),
		"")
}
